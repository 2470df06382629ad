//! Sums: totals and regressions of plain columns, over cells of platform, service and month.

use ledgerline_sharing::Digest;

use super::Review;
use super::rates::ROUNDED_COUNTS;
use super::topic::{Topic, conjuncts, degree, topics};
use crate::{Attribute, Expr, Filter, Grouping, Key, Measure, Regression, StandardErrors, Table};

/// The sets of trips over which a question opens sums. Whatever it opens follows from the sums of the plain columns,
/// and of their products in pairs, over these.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sums {
    /// Its WHERE. A regression's also leaves out the trips with no fare, if it reads that.
    pub filter: Filter,
    /// Every cell of each of these is one of the sets. A regression has one with no key, one for each factor, and one
    /// for each pair. A query has its GROUP BY, and whether the fare is known if it reads that.
    pub groupings: Vec<Grouping>,
}

impl Sums {
    /// Is the same for two questions only if they have the same WHERE and the same cells, whatever they call those.
    pub fn digest(&self) -> Digest {
        let levels = |key: &Key| Vec::from_iter(key.levels.iter().map(|level| spelt(&level.rows)));
        let keys = |grouping: &Grouping| Vec::from_iter(grouping.keys().iter().map(levels));
        Digest::of("cells of sums", &(spelt(&self.filter), Vec::from_iter(self.groupings.iter().map(keys))))
    }
}

/// A standard filter as text, in which the order of its parts does not show.
fn spelt(filter: &Filter) -> String {
    let sorted =
        |parts: &[Filter]| Vec::from_iter(std::collections::BTreeSet::from_iter(parts.iter().map(spelt))).join(",");
    match filter {
        Filter::All(parts) => format!("all({})", sorted(parts)),
        Filter::Any(parts) => format!("any({})", sorted(parts)),
        Filter::Within(scale, set) => format!("{scale:?}{:?}", set.flips()),
        Filter::Among(.., is_known) => format!("fare {is_known}"),
    }
}

fn check_topics(found: Vec<Topic>) -> Result<(), Review> {
    found.into_iter().try_for_each(|topic| match topic {
        Topic::Nothing | Topic::Months | Topic::Platform | Topic::Service | Topic::Fare => Ok(()),
        Topic::City => Err(Review::new(
            "it opens sums or exact counts by city",
            format!("leave the city out; or by city ask for quantiles of hourly_pay, {ROUNDED_COUNTS}"),
        )),
        Topic::Days => Err(Review::new(
            "it opens sums over parts of months",
            "keep to whole months, as in started_at >= '2024-03-01' AND started_at < '2024-04-01'",
        )),
        Topic::LeastDuration => {
            Err(Review::new("it opens sums of trips chosen by duration", "leave that condition out"))
        }
    })
}

fn not_plain(of: &Expr) -> Review {
    if !of.visit(&mut |part| !matches!(part, Expr::Column(Attribute::HourlyPay, _))) {
        return Review::new(
            "it sums hourly_pay, which one very short trip can dominate",
            "ask for quantiles of hourly_pay, or for sum(base_pay_cents + tip_cents + bonus_cents) * 3600 / sum(duration_s)",
        );
    }
    Review::new(
        "it sums something other than plain columns, such as a FILTER, a CASE, a quotient, a logarithm or a power",
        "use the columns as they are, or scaled as in distance_m / 1000, and put conditions on platform, service or month in WHERE, GROUP BY \
         or a factor",
    )
}

pub(super) fn of_table(table: &Table) -> Result<Sums, Review> {
    check_topics(topics(conjuncts(&table.filter), &table.grouping)?)?;
    let mut reads_fare = false;
    for measure in &table.measures {
        let factors = match measure {
            Measure::Sum(of) => std::slice::from_ref(of),
            Measure::Products(both) => both,
            Measure::Drivers(_) => {
                return Err(Review::new(
                    "it counts drivers exactly, or beside sums",
                    "ask for round(count(DISTINCT driver_id), -1) alone, or beside quantiles of hourly_pay",
                ));
            }
            _ => continue,
        };
        let degrees: Option<usize> = factors.iter().map(degree_by_fare).sum();
        let culprit = || factors.iter().find(|of| degree_by_fare(of).is_none()).unwrap_or(&factors[0]);
        degrees.filter(|&degree| degree <= 2).ok_or_else(|| not_plain(culprit()))?;
        reads_fare |= factors.iter().any(|of| of.is_nullable() || degree(of).is_none());
    }
    let (mut keys, known) = (table.grouping.keys().to_vec(), Attribute::RiderFare.expr().known());
    if reads_fare && !conjuncts(&table.filter).contains(&known) {
        keys.extend(Key::new("rider_fare_cents IS NOT NULL".to_owned(), &Expr::indicator(known)));
    }
    Ok(Sums { filter: table.filter.clone(), groupings: vec![Grouping::unchecked(keys)] })
}

/// Its degree, if it is one polynomial where the fare is known and another where it is not.
fn degree_by_fare(of: &Expr) -> Option<usize> {
    let Expr::Case(arms) = of else { return degree(of) };
    arms.iter().try_fold(0, |most, (rows, arm)| {
        degree_by_fare(arm).filter(|_| Topic::of(rows) == Ok(Topic::Fare)).map(|it| it.max(most))
    })
}

pub(super) fn of_regression(regression: &Regression) -> Result<Sums, Review> {
    let Regression { filter, groupings, shifts, errors, .. } = regression;
    let keys = Vec::from_iter(groupings.iter().filter(|it| it.keys().len() == 1).map(|it| &it.keys()[0]));
    // The levels of crossed factors are conjunctions.
    let levels = || keys.iter().flat_map(|key| &key.levels).map(|level| &level.rows);
    check_topics(topics(conjuncts(filter).iter().chain(levels().flat_map(conjuncts)), &Grouping::default())?)?;
    for number in shifts {
        let plain = match &number.of {
            Expr::Case(arms) => match &arms[..] {
                [(level, inside), (_, outside)]
                    if outside.as_integer() == Some(0) && levels().any(|it| it == level) =>
                {
                    inside
                }
                _ => return Err(not_plain(&number.of)),
            },
            other => other,
        };
        degree(plain).filter(|&degree| degree <= 1).ok_or_else(|| not_plain(plain))?;
    }
    if regression.absorbs_drivers {
        return Err(Review::new("it compares each driver's own trips", "leave `| driver_id` out"));
    } else if *errors != StandardErrors::Classical {
        return Err(Review::new(
            "robust errors open sums of fourth powers, in which one outlying trip can stand out",
            "ask for classical errors",
        ));
    }
    Ok(Sums { filter: filter.clone(), groupings: groupings.clone() })
}
