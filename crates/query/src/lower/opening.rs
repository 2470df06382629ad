//! Which of a cell's numbers are opened: those that the answer shows, and not what they are made of. Arithmetic on
//! measures that are opened anyway is left to the analyst's own machine. Any other is done in secret, by the home.

use std::collections::BTreeSet;

use super::cells::Cells;
use super::is_one;
use crate::ratio::Ratio;
use crate::shown::Shown;
use crate::table::Reading;
use crate::{Expr, Filter, Measure, Op, Ranges, Refusal, Value};

type Fed = (Measure, Filter);

pub(super) struct Opening {
    cells: Cells,
    opened: Vec<Option<String>>,
    /// Each expression that is worked out in secret, with the one that reads the result.
    derived: Vec<(Expr, Expr)>,
}

/// The sides of a ratio, each with its name.
fn sides<'r>(Ratio { above, below }: &'r Ratio, name: &str) -> Vec<(&'r Expr, String)> {
    crate::budget::spend(name.len() / 4);
    match below {
        Some(below) if below.as_integer().is_none() => {
            vec![(above, format!("the numerator of {name}")), (below, format!("the denominator of {name}"))]
        }
        _ => vec![(above, name.to_owned())],
    }
}

/// The measure that an expression gives away, being that with only constants added and multiplied in.
fn given_away(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Total(measure, _) => Some(*measure),
        Expr::Binary(Op::Add | Op::Subtract | Op::Multiply, sides) => match &**sides {
            [constant, other] | [other, constant] if constant.as_integer().is_some_and(|it| it != 0) => {
                given_away(other)
            }
            _ => None,
        },
        _ => None,
    }
}

/// What the exact values in a column are called.
fn leaf_name(column: &Shown, name: &str) -> String {
    match column {
        Shown::Exact(_) | Shown::List(_) => name.to_owned(),
        Shown::Round(of, _) if let Shown::Exact(_) = **of => format!("{name}, before it is rounded"),
        _ => format!("the counts, sums and sums of products that go into {name}"),
    }
}

impl Opening {
    pub fn new(cells: Cells, columns: &[(String, Reading<Shown>)]) -> Self {
        let mut opened = vec![None; cells.measures.len()];
        for (name, Reading { of: column, .. }) in columns {
            let name = leaf_name(column, name);
            for (side, name) in column.leaves().into_iter().flat_map(|leaf| sides(leaf, &name)) {
                given_away(side).map(|measure| opened[measure].get_or_insert(name));
            }
        }
        Self { cells, opened, derived: Vec::new() }
    }

    /// Opens a measure, whether or not any column gives it away.
    pub fn also(&mut self, measure: usize, name: &str) {
        self.opened[measure].get_or_insert_with(|| name.into());
    }

    fn is_open(&self, expr: &Expr) -> bool {
        expr.totals().into_iter().all(|measure| self.opened[measure].is_some())
    }

    pub fn column(&mut self, column: Shown, name: &str) -> Result<Shown, Refusal> {
        let name = leaf_name(&column, name);
        column.map(&mut |leaf| {
            let mut sides = sides(&leaf, &name).into_iter().map(|(side, name)| self.open(side, name));
            let (above, below) = (sides.next().expect("there is a numerator")?, sides.next().transpose()?);
            Ok(Ratio { above, below: below.or(leaf.below) })
        })
    }

    /// Of a HAVING, only whether it holds is opened.
    pub fn condition(&mut self, filter: Filter, text: &str) -> Result<Filter, Refusal> {
        let parts = if let Filter::All(parts) = filter { parts } else { vec![filter] };
        let (mut plain, mut secret) = (Vec::new(), Vec::new());
        for part in parts {
            match self.testable(&part) {
                Some(readable) => plain.push(readable),
                None => secret.push(part),
            }
        }
        let holds = self.open(&Expr::indicator(Filter::all(secret)), format!("whether {text}"))?;
        Ok(Filter::all(plain.into_iter().chain([is_one(&holds)])))
    }

    /// Sorting is done in the clear, so it must not open more than was selected.
    pub fn already(&self, by: Shown, name: &str) -> Result<Shown, Refusal> {
        let side = |side: Expr| self.readable(&side).ok_or_else(|| Refusal::Unselected(name.to_owned()));
        by.map(&mut |Ratio { above, below }| Ok(Ratio { above: side(above)?, below: below.map(side).transpose()? }))
    }

    /// The same condition in terms of what is opened, if it compares nothing else.
    fn testable(&self, filter: &Filter) -> Option<Filter> {
        let each = |parts: &[Filter]| parts.iter().map(|part| self.testable(part)).collect::<Option<_>>();
        match filter {
            Filter::All(parts) => each(parts).map(Filter::All),
            Filter::Any(parts) => each(parts).map(Filter::Any),
            Filter::Within(..) => Some(filter.clone()),
            Filter::Among(of, set, inside) => Some(Filter::Among(self.readable(of)?, set.clone(), *inside)),
        }
    }

    fn readable(&self, expr: &Expr) -> Option<Expr> {
        let derived = self.derived.iter().find(|(secret, _)| secret == expr).map(|(_, read)| read);
        derived.or(self.is_open(expr).then_some(expr)).cloned()
    }

    /// The same value, in terms of what is opened.
    fn open(&mut self, expr: &Expr, name: String) -> Result<Expr, Refusal> {
        if let Some(readable) = self.readable(expr) {
            return Ok(readable);
        } else if expr
            .totals()
            .into_iter()
            .any(|measure| matches!(self.cells.measures[measure].0, Measure::Quantile(_)))
        {
            // A quantile is found by opening its digits.
            return Err(Refusal::Unselected(name));
        }
        let read = if expr.sample() == Value::Integer(0) || (expr.is_number() && expr.choices().is_none()) {
            let (known, value) = (expr.known(), self.derive(expr.clone(), name.clone()));
            let is_known = self.derive(Expr::indicator(known), format!("whether {name} is NULL"));
            value.when(is_one(&is_known), Expr::NULL)
        } else {
            let too_many = || Refusal::expression(&name, "text or a date may have at most 2048 possible values");
            let (labels, rows): (Vec<_>, Vec<_>) = expr.choices().ok_or_else(too_many)?.into_iter().unzip();
            let code = self.derive(Expr::case(rows.into_iter().zip((0..).map(Expr::integer))), name);
            Expr::case(
                labels
                    .into_iter()
                    .zip(0..)
                    .map(|(label, at)| (code.among(Ranges::integers(at, at)), Expr::Constant(label))),
            )
        };
        self.derived.push((expr.clone(), read.clone()));
        Ok(read)
    }

    fn derive(&mut self, expr: Expr, name: String) -> Expr {
        if expr.as_integer().is_some() {
            return expr;
        }
        let total = self.cells.total(Measure::Derived(expr), Filter::EVERYTHING);
        self.opened.resize(self.cells.measures.len(), Some(name));
        total
    }

    /// The measures with the rows that feed them, and the names of those that are opened.
    ///
    /// A dead branch can leave a measure that nothing reads. Its tests and its digits would still be published, unannounced.
    pub fn finish(self, if_null: &[usize]) -> Result<(Vec<Fed>, Vec<Option<String>>), Refusal> {
        let parts = BTreeSet::from_iter(self.derived.iter().flat_map(|(secret, _)| secret.totals()));
        let is_only_tested = |at| if_null.contains(&at) && !matches!(self.cells.measures[at].0, Measure::Quantile(_));
        let is_read = |at: usize| self.opened[at].is_some() || parts.contains(&at) || is_only_tested(at);
        (0..self.opened.len()).all(is_read).then_some((self.cells.measures, self.opened)).ok_or(Refusal::Unread)
    }
}
