//! A question in words: what it asks, and above all what it will publish.

use crate::formula::Formula;
use crate::tree::{Named, Operator, Style, Tree, trip_columns};
use crate::{Analysis, Filter, Grouping, Key, Level, Links, Measure, Regression, StandardErrors, Table, Value};

/// What a query asks, a sentence a line.
pub(crate) fn query(tree: &Tree) -> Vec<String> {
    let operators = tree.printed(Style::Words);
    let mut groups_left = operators.iter().filter(|(it, _)| matches!(it, Operator::Group { .. })).count();
    let trips = match tree.days {
        crate::Days::ALL => "Takes every trip.".to_owned(),
        days => format!("Takes the trips that were saved {days}."),
    };
    let (mut lines, mut is_grouped, mut takes_all) = (vec![trips], false, tree.days == crate::Days::ALL);
    for (operator, columns) in operators {
        let listed = |items: &[Named], joint| {
            Vec::from_iter(items.iter().map(|item| item.scalar.print(&columns, Style::Words))).join(joint)
        };
        match operator {
            Operator::Filter(condition) => {
                let condition = condition.print(&columns, Style::Words);
                match is_grouped {
                    false if std::mem::take(&mut takes_all) => {
                        lines[0] = format!("Takes the trips, chosen in secret, where {condition}.");
                    }
                    false => lines.push(format!("Keeps those, chosen in secret, where {condition}.")),
                    true => lines.push(format!("Keeps the rows where {condition}.")),
                }
            }
            Operator::Group { keys, .. } => {
                (groups_left, is_grouped) = (groups_left - 1, true);
                lines.extend((!keys.is_empty()).then(|| match groups_left {
                    0 => format!("Groups them by {}.", listed(keys, " and ")),
                    _ => format!(
                        "Sums them by {}, in secret, and goes on with those sums as its rows.",
                        listed(keys, " and ")
                    ),
                }));
            }
            Operator::Project(items) if groups_left == 0 => lines.push(format!("Asks for {}.", listed(items, "; "))),
            _ => {}
        }
    }
    lines
}

/// What a regression asks.
pub(crate) fn formula(formula: &Formula) -> Vec<String> {
    let print = |variable: &crate::formula::Variable| variable.of.scalar.print(&trip_columns(), Style::Words);
    let terms = formula.printed_terms(" times ", Style::Words);
    let fits = format!(
        "Asks how {} depends on {}{}{}.",
        print(&formula.variables[0]),
        if terms.is_empty() { "a constant".to_owned() } else { terms.join("; ") },
        if formula.has_intercept { "" } else { ", with no intercept" },
        String::from_iter(
            formula.absorbed.iter().map(|key| format!(", with an intercept for {}", key.print(Style::Words)))
        ),
    );
    let unused = formula.unused().map(|it| format!("Leaves out the trips on which {} is NULL.", print(it)));
    query(&formula.selection).into_iter().chain(unused).chain([fits]).collect()
}

/// What a plan publishes.
pub(crate) fn outputs(analysis: &Analysis) -> Vec<String> {
    match analysis {
        Analysis::Table(table) => of_table(table),
        Analysis::Regression(regression) => of_regression(regression),
        Analysis::Study(_) => Vec::new(),
    }
}

fn of_table(table: &Table) -> Vec<String> {
    let mut lines = match (&table.audit, table.grouping.cells()) {
        (Some(audit), _) => audit.description(),
        (_, 1) => vec!["Publishes whether its one cell has enough drivers, and nothing else if it has not.".to_owned()],
        (_, cells) => vec![format!(
            "Publishes whether each of {cells} cells has enough drivers, and nothing else about one that has not."
        )],
    };
    if table.measures.iter().any(|measure| matches!(measure, Measure::Enough(_))) {
        lines.push(
            "Publishes whether enough of them feed each aggregate, and withholds one that too few do.".to_owned(),
        );
    }
    if table.measures.iter().any(|measure| matches!(measure, Measure::Tails(_))) {
        lines.push(
            "Publishes whether each quantile lies far enough from its cell's ends, and withholds one that does not."
                .to_owned(),
        );
    }
    lines.extend(table.opened.iter().flatten().map(|name| format!("Publishes for each other cell {name}.")));
    lines.dedup();
    if table.measures.iter().zip(&table.opened).any(|(measure, name)| name.is_none() && !measure.is_a_test()) {
        lines.push("The aggregates that these are made of stay secret.".to_owned());
    }
    let groupings = table.subquery.iter().map(|subquery| &subquery.grouping).chain([&table.grouping]);
    if let Some(key) = groupings.flat_map(Grouping::keys).find(|key| has_every_period(key)) {
        lines.push(format!(
            "{} has every period up to 2041. Bounding started_at on both sides would cost far less.",
            key.name
        ));
    }
    if table.offset > 0 || table.limit < usize::MAX || table.having.of != Filter::EVERYTHING {
        lines.push("HAVING, LIMIT and OFFSET shorten the answer, but every cell is published in the log.".to_owned());
    }
    lines
}

fn has_every_period(key: &Key) -> bool {
    matches!(key.levels.last(), Some(Level { label: Value::Date(start), .. }) if start.starts_with("2041"))
}

fn of_regression(regression: &Regression) -> Vec<String> {
    let mut lines = match &regression.audit {
        Some(audit) => audit.description(regression.drops_thin),
        None => vec!["Refuses if too few drivers have such trips.".to_owned()],
    };
    if regression.audit.is_none() && regression.groupings.len() > 1 {
        lines.push(
            "Publishes whether each level, and each pair of levels, is empty, has enough drivers, or has too few. Refuses \
             if any has too few."
                .to_owned(),
        );
    }
    lines.push(format!(
        "Publishes the number of trips, and the sums and all sums of products of the response and {} numeric columns.",
        regression.numbers.len() - regression.rests.len() - 1
    ));
    if !regression.rests.is_empty() {
        lines.push("A column with a logarithm is summed in two parts, its first digits and its last.".to_owned());
    }
    lines.extend(regression.groupings[1..].iter().map(|grouping| match regression.summed_by(grouping) {
        0 => format!("Publishes the number of trips by {}.", keys(grouping)),
        _ => format!("Publishes the number of trips, and those sums, by {}.", keys(grouping)),
    }));
    let of_links = if regression.absorbs_drivers { Links::OF_EFFECTS } else { Links::OF_CLUSTERS };
    lines.extend(regression.audit.iter().filter(|_| regression.pairs_trips()).map(|_| of_links.to_owned()));
    lines.extend(
        regression.audit.iter().filter(|it| !it.round_amounts.is_empty()).map(|_| Links::OF_ROUND_AMOUNTS.into()),
    );
    if regression.absorbs_drivers {
        lines.push("Finds each driver's means, in secret, and publishes the number of drivers and the sums of products within drivers, added over all.".to_owned());
    } else if regression.audit.is_none() && regression.between().is_some() {
        lines.push(
            "But if only levels of the absorbed factor have too few, it does not refuse. It then publishes no count or sum by that \
             factor, but the sums of products within its levels, added over all."
                .to_owned(),
        );
    }
    lines.extend(match regression.errors {
        StandardErrors::Classical => None,
        StandardErrors::Hc1 => Some("Then publishes the sums, and sums of products, of each residual times each column."),
        StandardErrors::City => Some("Then publishes each city's sum of each residual times each column."),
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
