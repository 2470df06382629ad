//! Sums: totals and regressions of plain columns, over cells of platform, service and month.

use std::collections::BTreeSet;

use ledgerline_sharing::Digest;

use super::Review;
use super::rates::ROUNDED_COUNTS;
use super::topic::{Topic, conjuncts, degree, topics};
use crate::budget::spend;
use crate::{Attribute, Expr, Filter, Grouping, Key, Level, Measure, Regression, StandardErrors, Table};

/// The sets of trips over which a question opens sums. Whatever it opens follows from the sums of the plain columns,
/// and of their products in pairs, over these.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sums {
    /// Its WHERE. A regression's also leaves out the trips with no fare, if it reads that.
    pub filter: Filter,
    /// Every cell of each of these is one of the sets. A regression has one with no key, one for each factor, and one
    /// for each pair. A query has its GROUP BY, and whether the fare is known if it reads that.
    pub groupings: Vec<Grouping>,
    /// The numeric columns that it reads.
    pub columns: BTreeSet<Attribute>,
    /// Over what it may sum the products of two of those.
    pub products: Products,
}

/// Over what a question sums products of columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Products {
    /// It sums none.
    Nowhere,
    /// Over all that its WHERE chooses, as a regression without interactions does.
    Overall,
    /// Over each cell.
    ByCell,
}

impl Sums {
    /// How many of one driver's new trips count towards what a cell must gain.
    pub const TRIPS_A_DRIVER: u64 = 20;

    /// All its keys together. No two of these cells meet, and each of the question's own is a union of them.
    pub fn cells(&self) -> Grouping {
        // The levels of crossed factors are conjunctions of their parts'.
        let lies_in = |inner: &Level, outer: &Level| {
            spend(1);
            conjuncts(&outer.rows).iter().all(|part| conjuncts(&inner.rows).contains(part))
        };
        let refines = |finer: &Key, key: &Key| {
            finer.levels.iter().all(|inner| key.levels.iter().any(|outer| lies_in(inner, outer)))
        };
        let mut keys = Vec::<Key>::new();
        for key in self.groupings.iter().flat_map(Grouping::keys) {
            if !keys.iter().any(|kept| kept == key || refines(kept, key)) {
                keys.retain(|kept| !refines(key, kept));
                keys.push(key.clone());
            }
        }
        Grouping::unchecked(keys)
    }

    /// Is the same for two questions only if they have the same WHERE and the same cells, whatever they call those.
    pub fn digest(&self) -> Digest {
        let levels = |key: &Key| Vec::from_iter(key.levels.iter().map(|level| spelt(&level.rows)));
        let keys = |grouping: &Grouping| Vec::from_iter(grouping.keys().iter().map(levels));
        Digest::of("cells of sums", &(spelt(&self.filter), Vec::from_iter(self.groupings.iter().map(keys))))
    }
}

/// A standard filter as text, in which the order of its parts does not show.
fn spelt(filter: &Filter) -> String {
    let sorted = |parts: &[Filter]| Vec::from_iter(BTreeSet::from_iter(parts.iter().map(spelt))).join(",");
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

/// The numeric columns that some expressions read.
fn columns_of<'a>(numbers: impl IntoIterator<Item = &'a Expr>) -> BTreeSet<Attribute> {
    let mut columns = BTreeSet::new();
    for number in numbers {
        number.visit(&mut |part| {
            columns.extend(if let Expr::Column(column, _) = part { Some(*column) } else { None });
            true
        });
    }
    columns.retain(|column| Attribute::NUMBERS.contains(column));
    columns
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
    let (mut columns, mut products) = (BTreeSet::new(), Products::Nowhere);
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
        if degrees.filter(|&degree| degree <= 2).ok_or_else(|| not_plain(culprit()))? == 2 {
            products = Products::ByCell;
        }
        columns.extend(columns_of(factors));
        reads_fare |= factors.iter().any(|of| of.is_nullable() || degree(of).is_none());
    }
    let (mut keys, known) = (table.grouping.keys().to_vec(), Attribute::RiderFare.expr().known());
    if reads_fare && !conjuncts(&table.filter).contains(&known) {
        keys.extend(Key::new("rider_fare_cents IS NOT NULL".to_owned(), &Expr::indicator(known)));
    }
    Ok(Sums { filter: table.filter.clone(), groupings: vec![Grouping::unchecked(keys)], columns, products })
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
    let has_slopes_by_level = shifts.iter().any(|number| matches!(number.of, Expr::Case(_)));
    Ok(Sums {
        filter: filter.clone(),
        groupings: groupings.clone(),
        columns: columns_of(shifts.iter().map(|number| &number.of)),
        products: if has_slopes_by_level { Products::ByCell } else { Products::Overall },
    })
}
