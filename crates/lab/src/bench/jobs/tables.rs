//! Checks a query's answer against the same table, worked out in the clear.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use dashu_ratio::RBig;
use serde::Serialize;
use serde_json::{Value, json};

/// The charter's default.
const MIN_DRIVERS: usize = 10;

/// A column of a table, as a function of a cell's values.
#[derive(Clone, Copy)]
pub(super) enum Aggregate {
    Count,
    Sum,
    Mean,
    Percentile(usize),
    /// How many are under a bound, as a sum of ones and zeros.
    Under(i64),
    /// How many are over zero, by `FILTER`. So only the drivers of those feed it.
    Positive,
}

impl Aggregate {
    /// Takes values in order, each with its driver. There is no result if it must be withheld.
    fn of(self, cell: &[(i64, usize)]) -> Option<Value> {
        let under = |bound| cell.partition_point(|row| row.0 < bound);
        let fed = if let Self::Positive = self { &cell[under(1)..] } else { cell };
        if BTreeSet::from_iter(fed.iter().map(|row| row.1)).len() < MIN_DRIVERS {
            return None;
        }
        let sum: i64 = fed.iter().map(|row| row.0).sum();
        match self {
            Self::Count | Self::Positive => Some(json!(fed.len())),
            Self::Sum => Some(json!(sum)),
            Self::Under(bound) => Some(json!(under(bound))),
            Self::Mean => {
                let mean = RBig::from(sum) / RBig::from(fed.len());
                Some(json!(format!("{}/{}", mean.numerator(), mean.denominator())))
            }
            Self::Percentile(percent) => {
                let below = (fed.len() * percent).div_ceil(100) - 1;
                let from_the_end = below.min(fed.len() - 1 - below);
                (from_the_end >= (MIN_DRIVERS - 1) / 2).then(|| json!(fed[below].0))
            }
        }
    }
}

/// An answer with only some of its columns.
pub(super) fn only(done: &Value, columns: &[usize]) -> Value {
    let rows = done["rows"].as_array().into_iter().flatten();
    json!({ "rows": Vec::from_iter(rows.map(|row| Vec::from_iter(columns.iter().map(|&at| &row[at])))) })
}

/// Each value comes with its driver, and with an array of its cell's keys.
pub(super) fn check_table<K: Ord + Serialize>(
    done: &Value,
    columns: &[Aggregate],
    values: impl Iterator<Item = (usize, K, i64)>,
) -> anyhow::Result<()> {
    let mut cells = BTreeMap::<K, Vec<_>>::new();
    values.for_each(|(driver, keys, value)| cells.entry(keys).or_default().push((value, driver)));
    let published = cells.into_iter().filter_map(|(keys, mut cell)| {
        cell.sort_unstable();
        let values = Vec::from_iter(columns.iter().map(|column| column.of(&cell)));
        let mut row = json!(keys).as_array()?.clone();
        row.extend(values.iter().map(|value| json!(value)));
        values.iter().any(Option::is_some).then(|| json!(row).to_string())
    });
    let mut expected = BTreeSet::from_iter(published);
    ensure!(!expected.is_empty(), "there are too few trips for any cell to be published");
    for row in done["rows"].as_array().context("there are no rows")? {
        ensure!(expected.remove(&row.to_string()), "it should not have the row {row}");
    }
    ensure!(expected.is_empty(), "it lacks the rows {expected:?}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::Aggregate::*;
    use super::*;

    #[test]
    fn only_the_exact_table_passes() {
        let check = |rows: Value| {
            let values = (0..15).map(|driver| (driver, [if driver < 12 { "oslo" } else { "lima" }], driver as i64 - 3));
            let columns = [Count, Sum, Mean, Percentile(50), Percentile(99), Under(0), Positive];
            check_table(&json!({ "rows": rows }), &columns, values).is_ok()
        };
        let right = json!(["oslo", 12, 30, "5/2", 2, null, 3, null]);
        assert!(check(json!([right])));
        assert!(!check(json!([])) && !check(json!([right, right])));
        for column in 0..8 {
            let mut wrong = right.clone();
            wrong[column] = json!(8);
            assert!(!check(json!([wrong])));
        }
    }
}
