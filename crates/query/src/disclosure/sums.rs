//! Sums: totals and regressions of plain columns, over whole pairs of a platform and a service.

use std::collections::BTreeSet;

use super::topic::{Topic, degree, topics};
use super::{Review, rates};
use crate::filter::conjuncts;
use crate::key::column;
use crate::{Attribute, Expr, Filter, Grouping, Key, Measure, Refusal, Regression, Schema, StandardErrors, Table};

/// Tips and bonuses are mostly round, so a sum gives an odd one away. A fare is known for some trips only.
const UNSUMMED: [Attribute; 3] = [Attribute::Tip, Attribute::Bonus, Attribute::RiderFare];

const NEAREST: &str = "SELECT platform, service, count(*), avg(base_pay_cents) FROM trips GROUP BY platform, service";

/// What a standard question sums. Whatever it opens follows from the sums of these columns, and perhaps of their products in
/// pairs, over each of the [cells](Self::cells) that its filter chooses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sums {
    /// Its WHERE, which takes each cell whole or not at all.
    pub filter: Filter,
    /// The numeric columns that it reads.
    pub columns: BTreeSet<Attribute>,
    /// Whether it may sum the products of two of those.
    pub has_products: bool,
}

impl Sums {
    /// How many of one driver's new trips count towards what a cell must gain.
    pub const TRIPS_A_DRIVER: u64 = 20;

    /// Each platform with each service. They are the same for every question, whose own cells are unions of them.
    pub fn cells(schema: &Schema) -> Grouping {
        let key = |name: &str| Key::new(name.into(), &column(schema, name)?).ok();
        Grouping::unchecked(["platform", "service"].map(|name| key(name).expect("a column of labels is a key")).into())
    }

    /// The refusal of a question some of whose cells have failed the sums test.
    pub fn refusal(schema: &Schema, short: &[u32]) -> Refusal {
        let cells = Self::cells(schema);
        let condition = |&cell: &u32| {
            let labels = cells.labels(cell as usize);
            format!("NOT (platform = '{}' AND service = '{}')", labels[0], labels[1])
        };
        Refusal::TooFewNewTrips(Vec::from_iter(short.iter().map(condition)).join(" AND "))
    }

    fn new(filter: &Filter, columns: BTreeSet<Attribute>, has_products: bool) -> Result<Self, Review> {
        match UNSUMMED.iter().find(|column| columns.contains(column)) {
            Some(column) => Err(Review::new(
                format!("it sums {}, in which one trip's can stand out", column.column()),
                format!("keep to base_pay_cents, distance_m, duration_s, wait_s and surge_pct, as in {NEAREST}"),
            )),
            None => Ok(Self { filter: filter.clone(), columns, has_products }),
        }
    }
}

fn review(reason: impl Into<String>) -> Review {
    Review::new(reason, format!("choose and group trips by platform and service alone, as in {NEAREST}"))
}

fn check_topics<'a>(conditions: impl IntoIterator<Item = &'a Filter>, grouping: &Grouping) -> Result<(), Review> {
    topics(conditions, grouping).map_err(review)?.into_iter().try_for_each(|topic| match topic {
        Topic::Nothing | Topic::Pair => Ok(()),
        Topic::City => Err(Review::new(
            "it opens sums or counts by city",
            format!("leave the city out, or ask {}", rates::NEAREST),
        )),
        Topic::LeastDuration => Err(review("it opens sums of trips chosen by duration")),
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
            format!("ask {}, or for sum(base_pay_cents) * 3600 / sum(duration_s)", rates::NEAREST),
        );
    }
    Review::new(
        "it sums something other than plain columns, such as a FILTER, a CASE, a quotient, a logarithm or a power",
        "use the columns as they are, or scaled as in distance_m / 1000, and put conditions on platform and service in WHERE, GROUP BY \
         or a factor",
    )
}

pub(super) fn of_table(table: &Table) -> Result<Sums, Review> {
    check_topics(conjuncts(&table.filter), &table.grouping)?;
    let (mut columns, mut has_products) = (BTreeSet::new(), false);
    for measure in &table.measures {
        let factors = match measure {
            Measure::Sum(of) => std::slice::from_ref(of),
            Measure::Products(both) => both,
            Measure::Drivers(_) => {
                return Err(Review::new("it counts drivers", format!("count trips, as in {NEAREST}")));
            }
            _ => continue,
        };
        let degrees: Option<usize> = factors.iter().map(degree).sum();
        let culprit = || factors.iter().find(|of| degree(of).is_none()).unwrap_or(&factors[0]);
        has_products |= degrees.filter(|&degree| degree <= 2).ok_or_else(|| not_plain(culprit()))? == 2;
        columns.extend(columns_of(factors));
    }
    // An aggregate that is fed by some rows only, as one with a FILTER is, opens whether those have enough drivers.
    let tested = table.measures.iter().filter_map(|it| if let Measure::Enough(rows) = it { Some(rows) } else { None });
    let sums = Sums::new(&table.filter, columns, has_products)?;
    check_topics(tested.chain([&table.guard]).flat_map(conjuncts), &Grouping::default()).map(|()| sums)
}

pub(super) fn of_regression(regression: &Regression) -> Result<Sums, Review> {
    let Regression { filter, groupings, shifts, errors, .. } = regression;
    let keys = Vec::from_iter(groupings.iter().filter(|it| it.keys().len() == 1).map(|it| &it.keys()[0]));
    // The levels of crossed factors are conjunctions.
    let levels = || keys.iter().flat_map(|key| &key.levels).map(|level| &level.rows);
    check_topics(conjuncts(filter).iter().chain(levels().flat_map(conjuncts)), &Grouping::default())?;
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
    } else if regression.drops_thin {
        return Err(Review::new("it leaves out whichever cells are thin", "leave `, thin = drop` out"));
    } else if *errors != StandardErrors::Classical {
        return Err(Review::new(
            "robust errors open sums of fourth powers, in which one outlying trip can stand out",
            "ask for classical errors",
        ));
    }
    Sums::new(filter, columns_of(shifts.iter().map(|number| &number.of)), true)
}
