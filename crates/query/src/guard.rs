//! The rule of ten drivers, and the rule on a quantile's tails. A cell is withheld if it has too few drivers. Inside a cell
//! that has enough, an aggregate that too few of them feed is withheld alone. `docs/design/privacy.md` says what else protects a trip.

use std::collections::BTreeSet;

use crate::{Filter, Measure};

/// Over all cells. Each takes the home some 200 products, in one attempt, and has a place in what the log keeps of a round.
pub(crate) const MAX_TESTS: usize = 16_384;

/// The cities whose drivers count towards a cell's ten only in weekly editions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SmallCities {
    /// Their places among the cities.
    pub cities: Vec<usize>,
    /// In a weekly edition no upload of the week is old. Any other city's then count only if they were saved after this position.
    pub others_since: Option<u64>,
}

impl SmallCities {
    /// Those whose drivers do not count, if there are any.
    pub(crate) fn uncounted(&self) -> Option<&[usize]> {
        (!self.cities.is_empty() && self.others_since.is_none()).then_some(&self.cities)
    }
}

/// Given each measure with the rows that feed it: the rows by which a cell is tested; the measures, followed by their
/// tests; and for each of those, the tests that it needs.
pub(crate) fn guarded(fed: Vec<(Measure, Filter)>) -> (Filter, Vec<Measure>, Vec<Vec<usize>>) {
    // A cell with no aggregate to show is withheld, so if the same rows feed them all, one test does for both.
    let mut feeding = fed.iter().filter(|(measure, _)| !matches!(measure, Measure::Derived(_))).map(|(_, rows)| rows);
    let first = feeding.next().filter(|&first| feeding.all(|rows| rows == first));
    let guard = first.cloned().unwrap_or(Filter::EVERYTHING);
    let with_test = |(measure, rows)| (measure, Vec::from_iter((rows != guard).then_some(Measure::Enough(rows))));
    let (measures, needs) = tested(fed.into_iter().map(with_test).collect());
    (guard, measures, needs)
}

/// Given each measure with any tests of its drivers: the measures, followed by all their tests; and the tests that each needs.
pub(crate) fn tested(fed: Vec<(Measure, Vec<Measure>)>) -> (Vec<Measure>, Vec<Vec<usize>>) {
    let mut tests = Vec::<(Measure, Vec<usize>)>::new();
    let mut test = |test: Measure, needs: Vec<usize>| {
        let at = tests.iter().position(|(earlier, _)| *earlier == test).unwrap_or(tests.len());
        tests.extend((at == tests.len()).then_some((test, needs)));
        fed.len() + at
    };
    let mut needs = Vec::<Vec<usize>>::new();
    for (at, (measure, of_drivers)) in fed.iter().enumerate() {
        let own = match measure {
            Measure::Derived(of) => {
                Vec::from_iter(BTreeSet::from_iter(of.totals().into_iter().flat_map(|part| needs[part].clone())))
            }
            _ => {
                let mut own = Vec::from_iter(of_drivers.iter().map(|own| test(own.clone(), Vec::new())));
                // Enough drivers have rows enough for a median.
                if matches!(measure, Measure::Quantile(it) if 2 * it.numerator != it.denominator) {
                    own.push(test(Measure::Tails(at), own.clone()));
                }
                own
            }
        };
        needs.push(own);
    }
    fed.into_iter().map(|(measure, _)| measure).zip(needs).chain(tests).unzip()
}
