//! A revision is written by somebody who has seen the study's answers. The audit keeps any sum from resting on a few drivers, whatever
//! its author knows. But a quantile is one trip's value, so this refuses the questions that could be aimed at one, or aim one.

use std::collections::BTreeSet;

use super::figure::Figure;
use super::keys::{NULL, Subject, conditions};
use super::study::selection;
use crate::linear::Linear;
use crate::{Analysis, Attribute, Expr, Filter, MAX_DRIVER_ROWS, Measure, Ranges, Refusal, Scale, Table};

/// Checks one further question that has some figures. `earlier` has the study's questions, of which the `first` so many are its own
/// file's, and `known` the conditions of their figures.
pub(super) fn check(
    further: &Analysis,
    figures: &[&Figure],
    (earlier, first): (&[Analysis], usize),
    known: &[(Subject, Ranges)],
) -> Result<(), Refusal> {
    if let Analysis::Table(table) = further {
        if table.subquery.is_some() || table.measures.iter().any(|it| matches!(it, Measure::Drivers(_))) {
            return Err(Refusal::Study("a revision may have no new subquery or count of drivers"));
        }
        let has_a_first_where = earlier[..first].iter().any(|it| selection(it) == selection(further));
        let could_be_steered = !(has_a_first_where && ranks_plainly(table));
        if could_be_steered && !table.values(true).is_empty() {
            return Err(Refusal::Study(
                "a revision's quantile must be of a plain column, under a WHERE of the study's first file, and grouped only by \
                 whole columns, such as city or platform",
            ));
        }
    }
    let ranked = BTreeSet::from_iter(earlier.iter().flat_map(ranked_values).flat_map(columns_of_value));
    let own = selection(further);
    for condition in figures.iter().flat_map(|it| it.filters()).chain(&own).flat_map(conditions) {
        let (subject, set) = Subject::of(condition);
        let is_known = known.iter().any(|it| it.0 == subject && (it.1 == set || it.1 == set.complement()));
        if let Some(column) = columns_of_rows(condition).into_iter().find(|it| ranked.contains(it))
            && !is_known
            && !only_parts_the_least(&subject, &set)
        {
            return Err(Refusal::expression(
                format!("a revision's new condition or key on {column}, which went into an earlier quantile,"),
                "use it as a number, or only in the conditions that the study had",
            ));
        }
    }
    Ok(())
}

/// Otherwise known counts could steer a quantile onto a chosen trip.
fn ranks_plainly(table: &Table) -> bool {
    let is_of_a_column = |measure: &Measure| match measure {
        Measure::Quantile(it) => {
            matches!(it.of, Expr::Column(own, _) if Attribute::NUMBERS.contains(&own)) && it.among == it.of.known()
        }
        _ => true,
    };
    let is_one_value = |rows: &Filter| match rows {
        Filter::Within(Scale::City | Scale::Attribute(_), set) => {
            matches!(set.flips(), [start, end] if start + 1 == *end)
        }
        other => *other == Filter::EVERYTHING,
    };
    table.measures.iter().all(is_of_a_column)
        && table.grouping.keys().iter().flat_map(|key| &key.levels).all(|level| is_one_value(&level.rows))
}

/// A row of a subquery may be a single trip.
fn ranked_values(analysis: &Analysis) -> Vec<&Expr> {
    let Analysis::Table(table) = analysis else { return Vec::new() };
    let ranked = table.values(true);
    match &table.subquery {
        Some(subquery) => ranked.iter().flat_map(|of| of.totals()).map(|sum| &subquery.sums[sum]).collect(),
        None => ranked,
    }
}

/// Whether a condition sets apart only NULL, and the trips that have none of some amounts, as a logarithm or a product does.
fn only_parts_the_least(subject: &Subject, set: &Ranges) -> bool {
    let Subject::Number(of) = subject else { return false };
    let is_a_total = Linear::of(of).is_some_and(|sum| sum.weights.values().all(|&weight| weight > 0));
    let above = Ranges::position(of.bounds(MAX_DRIVER_ROWS).low + 1);
    is_a_total && set.flips().iter().all(|&flip| flip <= above || flip == NULL)
}

/// The amounts and the times that go into a value, by their columns.
fn columns_of_value(of: &Expr) -> Vec<&'static str> {
    use Attribute::{BasePay, Bonus, Duration, HourlyPay, Tip};
    match of {
        Expr::Column(HourlyPay, _) => [BasePay, Tip, Bonus, Duration].map(Attribute::column).into(),
        Expr::Column(Attribute::Platform | Attribute::Service, _) | Expr::Constant(_) | Expr::Total(..) => Vec::new(),
        Expr::Column(own, _) => vec![own.column()],
        Expr::Binary(_, sides) => sides.iter().flat_map(columns_of_value).collect(),
        Expr::Case(arms) => {
            arms.iter().flat_map(|(rows, arm)| [columns_of_rows(rows), columns_of_value(arm)].concat()).collect()
        }
        Expr::Log(inner) | Expr::LogRest(inner) | Expr::Bounded(inner, _) => columns_of_value(inner),
    }
}

fn columns_of_rows(rows: &Filter) -> Vec<&'static str> {
    let of_condition = |condition: &Filter| match condition {
        Filter::Among(of, ..) => columns_of_value(of),
        Filter::Within(Scale::Clock, _) => vec![Attribute::Year.column()],
        Filter::Within(Scale::Attribute(own), _) => columns_of_value(&Expr::Column(*own, 0)),
        _ => Vec::new(),
    };
    conditions(rows).into_iter().flat_map(of_condition).collect()
}
