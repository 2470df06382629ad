//! A plan in words: what it reads, and above all what it will publish.

use std::fmt;

use crate::{Analysis, Filter, Grouping, Measure, Plan, Quantile, Regression, Scale, Table};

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
    let mut lines = vec![
        selection(&table.filter),
        match keys(&table.grouping).as_str() {
            "" => "Puts them in one cell.".to_owned(),
            keys => format!("Groups them by {keys}, into {} cells.", table.grouping.cells()),
        },
        "Publishes whether each cell has enough drivers, and nothing else about one that has not.".to_owned(),
    ];
    if table.feeding() != table.filter {
        lines.push("A driver counts only through trips on which no aggregated column is NULL.".to_owned());
    }
    lines.extend(table.measures.iter().map(|measure| format!("Publishes for each other cell {measure}.")));
    if table.offset > 0 || table.limit < usize::MAX {
        lines.push("LIMIT and OFFSET shorten the answer, but every cell is published in the log.".to_owned());
    }
    lines
}

fn explain_regression(regression: &Regression) -> Vec<String> {
    let numbers = regression.numbers.iter().map(|number| number.column()).collect::<Vec<_>>().join(", ");
    let mut lines = vec![selection(&regression.filter), "Refuses if too few drivers have such trips.".to_owned()];
    if regression.groupings.len() > 1 {
        lines.push(
            "Publishes whether each level, and each pair of levels, is empty, has enough drivers, or has too few. \
             Refuses if any has too few."
                .to_owned(),
        );
    }
    lines.push(format!("Publishes the number of trips, and the sums and all sums of products of {numbers}."));
    lines.extend(regression.groupings[1..].iter().map(|grouping| match regression.summed_by(grouping) {
        [] => format!("Publishes the number of trips by {}.", keys(grouping)),
        _ => format!("Publishes the number of trips, and those sums, by {}.", keys(grouping)),
    }));
    lines
}

fn keys(grouping: &Grouping) -> String {
    grouping.keys().iter().map(|(key, _)| key.to_string()).collect::<Vec<_>>().join(" and ")
}

fn selection(filter: &Filter) -> String {
    let mut columns = tested(filter);
    columns.sort_unstable();
    columns.dedup();
    if *filter == Filter::EVERYTHING {
        "Takes every trip.".to_owned()
    } else if columns.is_empty() {
        "Tests a condition that is the same on every trip.".to_owned()
    } else {
        format!("Chooses trips in secret, by {}.", columns.join(", "))
    }
}

fn tested(filter: &Filter) -> Vec<&'static str> {
    match filter {
        Filter::All(parts) | Filter::Any(parts) => parts.iter().flat_map(tested).collect(),
        Filter::Within(Scale::City, _) => vec!["city"],
        Filter::Within(Scale::Clock, _) => vec!["started_at"],
        Filter::Within(Scale::Attribute(attribute), _) | Filter::Known(attribute, _) => vec![attribute.column()],
    }
}

impl fmt::Display for Measure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Count(None) => write!(f, "the number of trips"),
            Self::Count(Some(attribute)) => write!(f, "the number of trips with a {}", attribute.column()),
            Self::Sum(attribute) => write!(f, "the sum of {}", attribute.column()),
            Self::Quantile(Quantile { attribute, numerator, denominator }) => {
                write!(f, "the {} quantile of {}", *numerator as f64 / *denominator as f64, attribute.column())
            }
        }
    }
}
