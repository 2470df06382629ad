//! Checking: whether a [tree](crate::tree) is one that may be asked. Its types must agree, its one subquery must be over
//! drivers, and nothing that it shows may be about one driver. Whether it is small enough is for lowering to find.

mod types;

pub(crate) use self::types::{Input, Type};
use crate::tree::{Aggregate, Named, Operator, Statistic, Style, Tree};
use crate::{Refusal, Schema};

const MAX_DENOMINATOR: i128 = 1_000_000;

/// Slips are looked for only if there are `labels` to compare with.
pub(crate) fn tree(labels: Option<&Schema>, tree: &Tree) -> Result<(), Refusal> {
    let refuse = |what: &str| Err(Refusal::Clause(what.to_owned()));
    let operators = tree.printed(Style::Sql);
    let mut groups_left = operators.iter().filter(|(it, _)| matches!(it, Operator::Group { .. })).count();
    if groups_left > 2 {
        return refuse("a subquery of a subquery");
    }
    let mut types = Type::of_trips();
    for (operator, texts) in operators {
        groups_left -= usize::from(matches!(operator, Operator::Group { .. }));
        let (input, is_subquery) = (Input { labels, types: &types, texts: &texts }, groups_left > 0);
        match operator {
            Operator::Sort(_) | Operator::Limit { .. } if is_subquery => {
                return refuse("ORDER BY or LIMIT in a subquery");
            }
            Operator::Trips | Operator::Limit { .. } => {}
            Operator::Filter(condition) => input.condition(condition)?,
            Operator::Sort(order) => order.iter().try_for_each(|it| input.shown(&it.by.scalar).map(drop))?,
            Operator::Group { keys, aggregates } => types = input.group(keys, aggregates, is_subquery)?,
            Operator::Project(items) if is_subquery => {
                if (1..items.len()).any(|at| items[..at].iter().any(|it| it.name.eq_ignore_ascii_case(&items[at].name)))
                {
                    return refuse("a subquery with two columns of one name");
                }
                types = items.iter().map(|item| input.passed_on(&item.scalar)).collect::<Result<_, _>>()?;
            }
            Operator::Project(items) => items.iter().try_for_each(|item| input.shown(&item.scalar).map(drop))?,
        }
    }
    Ok(())
}

impl Input<'_> {
    /// The types of the cells' columns.
    fn group(&self, keys: &[Named], aggregates: &[Aggregate], is_subquery: bool) -> Result<Vec<Type>, Refusal> {
        let key = |Named { name, scalar }: &Named| match self.passed_on(scalar)? {
            Type::Driver if !is_subquery => Err(Refusal::SinglesOut(name.clone())),
            Type::Fraction => Err(Refusal::Key(name.clone())),
            other => Ok(other),
        };
        let mut types = keys.iter().map(key).collect::<Result<Vec<_>, _>>()?;
        if is_subquery && !types.contains(&Type::Driver) {
            return Err(Refusal::Clause("a subquery that is not grouped by driver_id".to_owned()));
        } else if aggregates.is_empty() && !keys.iter().any(|key| key.scalar.reads_a_column()) {
            return Err(Refusal::SinglesOut("a SELECT with no aggregate".to_owned()));
        }
        for aggregate in aggregates {
            types.push(self.aggregate(aggregate, is_subquery)?);
        }
        Ok(types)
    }

    fn aggregate(&self, aggregate: &Aggregate, is_subquery: bool) -> Result<Type, Refusal> {
        let (Aggregate { statistic, arguments, filter }, text) =
            (aggregate, || aggregate.print(self.texts, Style::Sql));
        filter.iter().try_for_each(|filter| self.condition(filter))?;
        let numbers = || arguments.iter().map(|argument| self.number(argument)).collect::<Result<Vec<_>, _>>();
        match *statistic {
            Statistic::Count => arguments.iter().try_for_each(|it| self.of(it).map(drop)).map(|()| Type::Integer),
            Statistic::CountIf => self.condition(&arguments[0]).map(|()| Type::Integer),
            Statistic::CountDistinct => match (self.passed_on(&arguments[0])?, is_subquery) {
                (Type::Driver, true) => Err(Refusal::aggregate(text(), "count the subquery's rows outside it")),
                (Type::Fraction, true) => Err(Refusal::Key(text())),
                (Type::Driver, false) | (_, true) => Ok(Type::Integer),
                _ => Err(Refusal::aggregate(text(), "group by it, or count it for each driver in a subquery")),
            },
            Statistic::Sum => Ok(numbers()?[0]),
            Statistic::Mean => numbers().map(|_| Type::Fraction),
            _ if is_subquery => {
                Err(Refusal::aggregate(text(), "a subquery has counts, sums and averages; take the rest outside it"))
            }
            Statistic::Quantile(above, below) if !(0..=below).contains(&above) || below > MAX_DENOMINATOR => {
                Err(Refusal::Constant {
                    found: text(),
                    expected: "a fraction between 0 and 1, of at most six decimals",
                })
            }
            Statistic::Quantile(above, below) if 100 * above.min(below - above) < below => {
                Err(Refusal::Extreme(text()))
            }
            Statistic::Quantile(..) => Ok(numbers()?[0]),
            Statistic::Variance(_) | Statistic::Deviation(_) | Statistic::Covariance(_) | Statistic::Correlation => {
                numbers().map(|_| Type::Finished)
            }
        }
    }
}
