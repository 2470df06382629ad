//! The plan of a query: measures by cell, and how to show them.

use std::cmp::Ordering;

use dashu_ratio::RBig;

use crate::{Attribute, Filter, Fraction, Grouping, Refusal, Rows, Value};

/// A number that is opened for each published cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// The trips, or those on which a nullable attribute is known.
    Count(Option<Attribute>),
    /// The sum of an attribute.
    Sum(Attribute),
    /// A quantile of an indexed attribute.
    Quantile(Quantile),
}

/// Of `n` values, the one of rank `ceil(n * numerator / denominator)`, counted from 1. That is DuckDB's rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quantile {
    /// What is ranked.
    pub attribute: Attribute,
    /// Strictly between 0 and the denominator.
    pub numerator: u64,
    /// At most a million.
    pub denominator: u64,
}

/// Where a column of the answer comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Key(usize),
    Measure(usize),
    Average { sum: usize, count: usize },
}

/// The plan of a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    /// Which trips count.
    pub filter: Filter,
    /// The cells.
    pub grouping: Grouping,
    /// What is opened of each.
    pub measures: Vec<Measure>,
    pub(crate) columns: Vec<(String, Source)>,
    /// What to sort by, and whether downwards. Ties go by the keys.
    pub(crate) order: Vec<(Source, bool)>,
    pub(crate) offset: usize,
    pub(crate) limit: usize,
}

impl Table {
    /// The trips whose drivers are counted. An aggregate that skips NULLs is a smaller cell of its own, so a row stands
    /// or falls with the trips that feed all of its aggregates.
    pub fn feeding(&self) -> Filter {
        self.filter.with_known(self.measures.iter().filter_map(|measure| match *measure {
            Measure::Count(attribute) => attribute,
            Measure::Sum(attribute) | Measure::Quantile(Quantile { attribute, .. }) => Some(attribute),
        }))
    }

    pub(crate) fn finish(&self, cells: &[Option<Vec<u64>>]) -> Result<Rows, Refusal> {
        if cells.len() != self.grouping.cells() {
            return Err(Refusal::ForeignOutputs);
        }
        let mut cells: Vec<_> = cells.iter().enumerate().map(|(i, cell)| (self.grouping.labels(i), cell)).collect();
        cells.sort();
        let (mut published, mut withheld) = (Vec::new(), Vec::new());
        for (labels, measures) in cells {
            let Some(measures) = measures else {
                withheld.push(labels);
                continue;
            };
            let sort_by = read(self.order.iter().map(|(source, _)| source), &labels, measures)?;
            published.push((sort_by, read(self.columns.iter().map(|(_, source)| source), &labels, measures)?));
        }
        published.sort_by(|(a, _), (b, _)| {
            let by_column = a.iter().zip(b).zip(&self.order);
            by_column
                .fold(Ordering::Equal, |order, ((a, b), (_, down))| order.then(if *down { b.cmp(a) } else { a.cmp(b) }))
        });
        let rows = published.into_iter().skip(self.offset).take(self.limit).map(|(_, row)| row).collect();
        Ok(Rows { columns: self.columns.iter().map(|(name, _)| name.clone()).collect(), rows, withheld })
    }
}

fn read<'a>(
    sources: impl Iterator<Item = &'a Source>,
    labels: &[Value],
    measures: &[u64],
) -> Result<Vec<Value>, Refusal> {
    let value = |source: &Source| match *source {
        Source::Key(key) => Some(labels[key].clone()),
        Source::Measure(measure) => measures.get(measure).copied().map(Value::Integer),
        Source::Average { sum, count } => {
            let count = measures.get(count).filter(|&&count| count > 0)?;
            Some(Value::Fraction(Fraction(RBig::from(*measures.get(sum)?) / RBig::from(*count))))
        }
    };
    sources.map(value).collect::<Option<_>>().ok_or(Refusal::ForeignOutputs)
}
