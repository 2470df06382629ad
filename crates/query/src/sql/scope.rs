//! What the names in an expression mean, at some point of a query.

use super::cells::Cells;
use crate::ratio::Ratio;
use crate::{Refusal, Schema};

/// How deep expressions may nest.
const MAX_DEPTH: usize = 48;

/// The table that a query reads.
#[derive(Clone, Default)]
pub(crate) struct From {
    pub alias: Option<String>,
    /// Those of a subquery, where `None` is the driver. Without them it is `trips`.
    pub columns: Option<Vec<(String, Option<Ratio>)>>,
    /// In HAVING, the aliases of other things. A column of such a name is ambiguous outside an aggregate.
    pub shadowed: Vec<String>,
}

/// What the names in an expression mean.
pub(crate) struct Scope<'a> {
    pub(super) schema: &'a Schema,
    pub(super) from: From,
    /// Set in the clauses that come after grouping.
    pub(super) cells: Option<Cells<'a>>,
    pub(super) depth: usize,
    /// Whether logarithms are allowed. They are rounded, and SQL's are not.
    pub(super) is_formula: bool,
}

impl<'a> Scope<'a> {
    /// That of an expression about one trip.
    pub fn of_trips(schema: &'a Schema) -> Self {
        Self { schema, from: From::default(), cells: None, depth: 0, is_formula: false }
    }

    /// That of a term of a formula.
    pub fn of_terms(schema: &'a Schema) -> Self {
        Self { is_formula: true, ..Self::of_trips(schema) }
    }

    /// That of an expression about one row of the table.
    pub(super) fn of_rows(&self) -> Self {
        Self { from: self.from.clone(), cells: None, ..*self }
    }

    /// Whether expressions here are about one trip.
    pub(super) fn sees_trips(&self) -> bool {
        self.from.columns.is_none() && self.cells.is_none()
    }

    /// Reads something one level further in.
    pub(super) fn nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T, Refusal>) -> Result<T, Refusal> {
        Refusal::at_most(MAX_DEPTH, self.depth + 1, "levels of nesting")?;
        crate::budget::spend(32);
        self.depth += 1;
        let result = read(self);
        self.depth -= 1;
        result
    }
}
