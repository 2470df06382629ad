//! A plan in words: what it reads, and above all what it will publish.

use crate::expr::Part;
use crate::{Analysis, Expr, Filter, Grouping, Measure, Plan, Regression, Scale, StandardErrors, Subquery, Table};

impl Plan {
    /// What the job does and publishes, a sentence a line.
    pub fn explain(&self) -> Vec<String> {
        match &self.analysis {
            Analysis::Table(table) => explain_table(table),
            Analysis::Regression(regression) => explain_regression(regression),
        }
    }
}

fn explain_table(table: &Table) -> Vec<String> {
    let mut lines = match &table.subquery {
        None => vec![selection(&table.filter)],
        Some(Subquery { filter, by_city, grouping, .. }) => {
            let keys = ["driver"].into_iter().chain(by_city.then_some("city"));
            let keys = Vec::from_iter(keys.chain(grouping.keys().iter().map(|key| key.name.as_str()))).join(" and ");
            vec![selection(filter), format!("Sums them by {keys}, in secret, and goes on with those sums as its rows.")]
        }
    };
    lines.push(match keys(&table.grouping).as_str() {
        "" => "Puts them in one cell.".to_owned(),
        keys => format!("Groups them by {keys}, into {} cells.", table.grouping.cells()),
    });
    lines.push("Publishes whether each cell has enough drivers, and nothing else about one that has not.".to_owned());
    if table.guards.iter().any(|guard| guard.weight != Expr::ONE) {
        lines.push(
            "A cell is also withheld if too few drivers feed one of its aggregates, or are marked out by a condition, \
             product or quotient inside them, or add to one what the conditions do not fix."
                .to_owned(),
        );
    }
    if table.measures.iter().any(|measure| matches!(measure, Measure::Quantile(_))) {
        lines.push("So is one with so few rows that a quantile would lie near its end.".to_owned());
    }
    lines.extend(table.opened.iter().flatten().map(|name| format!("Publishes for each other cell {name}.")));
    if table.opened.contains(&None) {
        lines.push("The aggregates that these are made of stay secret.".to_owned());
    }
    if table.offset > 0 || table.limit < usize::MAX || table.having != Filter::EVERYTHING {
        lines.push("HAVING, LIMIT and OFFSET shorten the answer, but every cell is published in the log.".to_owned());
    }
    lines
}

fn explain_regression(regression: &Regression) -> Vec<String> {
    let mut lines = vec![selection(&regression.filter), "Refuses if too few drivers have such trips.".to_owned()];
    if regression.groupings.len() + regression.tested.len() + regression.terms.len() > 1 {
        lines.push(
            "Publishes whether each level, each pair of levels, each case, product or quotient inside a term, and what the \
             conditions do not fix of a variable, is empty, has enough drivers, or has too few. Refuses if any has too few."
                .to_owned(),
        );
    }
    lines.push(format!(
        "Publishes the number of trips, and the sums and all sums of products of the response and {} numeric columns.",
        regression.numbers.len() - 1
    ));
    lines.extend(regression.groupings[1..].iter().map(|grouping| match regression.summed_by(grouping) {
        0 => format!("Publishes the number of trips by {}.", keys(grouping)),
        _ => format!("Publishes the number of trips, and those sums, by {}.", keys(grouping)),
    }));
    lines.extend(match regression.errors {
        StandardErrors::Classical => None,
        StandardErrors::Hc1 => Some("Then publishes the sums, and sums of products, of each residual times each column."),
        StandardErrors::Cluster => Some(
            "Then sums each residual times each column by driver, in secret, and publishes the number of drivers, and \
             the sums and sums of products of those sums.",
        ),
    }.map(str::to_owned));
    lines
}

fn keys(grouping: &Grouping) -> String {
    let names = grouping.keys().iter().map(|key| if key.name.is_empty() { "an interaction" } else { &key.name });
    Vec::from_iter(names).join(" and ")
}

fn selection(filter: &Filter) -> String {
    let mut columns = std::collections::BTreeSet::new();
    filter.visit(&mut |part| {
        columns.extend(match part {
            Part::Filter(Filter::Within(Scale::City, _)) => Some("city"),
            Part::Filter(Filter::Within(Scale::Clock, _)) => Some("started_at"),
            Part::Filter(Filter::Within(Scale::Attribute(attribute), _)) | Part::Expr(Expr::Column(attribute, _)) => {
                Some(attribute.column())
            }
            _ => None,
        });
        true
    });
    if *filter == Filter::EVERYTHING {
        "Takes every trip.".to_owned()
    } else if columns.is_empty() {
        "Tests a condition that is the same on every trip.".to_owned()
    } else {
        format!("Chooses trips in secret, by {}.", Vec::from_iter(columns).join(", "))
    }
}
