//! Putting running figures together from the nodes' disks, and working them out again from the trips there.

use std::collections::BTreeMap;

use ledgerline_ledger::{Derived, Partition, Ranges, State};
use ledgerline_query::{Attribute, Format, PRESENT, Rate};
use ledgerline_sharing::{Field, Fp};

use super::Run;
use super::derived::sealed_rows;
use super::summary::cities;
use crate::world::promises::Violation;

/// A logbook's city, its net pay in thousandths of a cent, and its seconds online.
pub(super) type Logbook = (usize, i64, i64);

impl Run {
    /// Waits until the honest members of each partition hold the figures of every row group, and checks those.
    pub(super) fn check_figures(&self) -> Result<(), Violation> {
        (0..self.nodes.council.current().state.partitions().len()).try_for_each(|index| {
            self.demand(|run| {
                let current = run.nodes.council.current();
                current.state.partitions().nth(index).map_or(Ok(()), |it| run.check_figures_of(&current.state, it))
            })
        })
    }

    /// A figure must be that of its driver's logbooks on these disks, from some one on, so that none tells of an erased trip.
    /// Only a driver who has withdrawn may lack any.
    fn check_figures_of(&self, state: &State, partition: &Partition) -> Result<(), Violation> {
        let stuck = |why: &str| Violation::Stuck(format!("partition {} {why}", partition.id));
        let groups =
            Vec::from_iter(partition.row_groups().iter().map(|(it, own)| (Derived::figures(Rate::Net, it), own)));
        let (_scratch, stores) =
            self.honest_stores(partition, &Ranges::from_iter(groups.iter().map(|it| it.0.number())))?;
        let runs = self.runs_of(partition);
        let ungrouped: usize = partition.ungrouped().iter().flat_map(|it| &runs[it as usize]).map(|run| run.2).sum();
        if ungrouped as u64 >= self.nodes.network.parameters().row_group_rows() {
            return Err(stuck("never makes figures of its last rows"));
        }
        let (format, mut drivers) = (Format::new(&self.nodes.network.charter().schema), BTreeMap::<_, Vec<_>>::new());
        for (batch, sources) in groups {
            let mut figures =
                sealed_rows(&stores, batch.number()).ok_or_else(|| stuck("has no sealed figures"))?.into_iter();
            for number in sources.iter() {
                let found = sealed_rows(&stores, number).zip(cities(&stores, number));
                let (rows, cities) = found.ok_or_else(|| stuck(&format!("has no sealed sharing of batch {number}")))?;
                let mut rows = rows.into_iter();
                for (&(driver, _, len), city) in runs[number as usize].iter().zip(cities) {
                    let own = drivers.entry(driver).or_default();
                    own.push(logbook(&format, city, rows.by_ref().take(len)));
                    let (row, has_withdrawn) =
                        (figures.next(), state.exclusions().has_withdrawn(state.position(), &driver));
                    let found = row.map(|row| [0, 1].map(|side| spelt(&row[side * Rate::COLUMNS..][..Rate::COLUMNS])));
                    let from = |first: usize| [&own[first..], &own[first..own.len() - 1]].map(|it| net_rate(it, city));
                    let is_right = found == Some(from(0))
                        || (has_withdrawn
                            && (found == Some([None; 2]) || (1..own.len()).any(|it| found == Some(from(it)))));
                    is_right.then_some(()).ok_or(Violation::WrongDerivedBatch(batch))?;
                }
            }
        }
        Ok(())
    }
}

pub(super) fn logbook(format: &Format, city: usize, trips: impl Iterator<Item = Vec<Fp>>) -> Logbook {
    use Attribute::{BasePay, Bonus, Distance, Duration, Tip, Wait};
    trips.fold((city, 0, 0), |(city, pay, seconds), trip| {
        let value = |attribute| format.column(attribute).value.apply(&trip).value() as i64;
        let net = 1000 * (value(BasePay) + value(Tip) + value(Bonus)) - 42 * value(Distance);
        (city, pay + net, seconds + value(Duration) + value(Wait))
    })
}

/// Any under the span is 0, and any over it 16,385.
pub(super) fn net_rate(logbooks: &[Logbook], city: usize) -> Option<i64> {
    let (pay, seconds) = logbooks.iter().filter(|it| it.0 == city).fold((0, 0), |all, it| (all.0 + it.1, all.1 + it.2));
    Some((18 * pay).checked_div(5 * seconds)?.clamp(0, 16_385))
}

/// The same of a stored figure. One that is absent but not all zeros is no rate at all.
fn spelt(figure: &[Fp]) -> Option<i64> {
    let [under, one_hots, buckets] = [2..3, 3..24, 24..43].map(|columns| &figure[columns]);
    let digit = |one_hot: &[Fp]| (1..).zip(one_hot).map(|(value, is)| value * is.value() as i64).sum::<i64>();
    match figure[PRESENT] {
        Fp::ZERO => figure.iter().any(|&it| it != Fp::ZERO).then_some(-1),
        _ if under == [Fp::ONE] => Some(0),
        _ if !buckets.contains(&Fp::ONE) => Some(16_385),
        _ => Some(1 + one_hots.chunks(3).rev().fold(0, |high, low| 4 * high + digit(low))),
    }
}
