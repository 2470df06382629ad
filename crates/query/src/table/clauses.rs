//! All of a table that bears on what partitions sum. A shortcut takes this apart with no `..`, so a new clause stops the build
//! until each has said what it does about that.

use super::{Measure, Subquery, Table};
use crate::{Filter, Grouping, SmallCities, TableAudit};

/// Each is the [table's](Table) field of that name.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "the table's fields have them")]
pub struct Clauses<'a> {
    pub subquery: Option<&'a Subquery>,
    pub filter: &'a Filter,
    pub grouping: &'a Grouping,
    pub guard: &'a Filter,
    pub small_cities: &'a SmallCities,
    pub audit: Option<&'a TableAudit>,
    pub measures: &'a [Measure],
}

impl Table {
    /// Those by which a shortcut tells whether it fits.
    pub fn clauses(&self) -> Clauses<'_> {
        let Self {
            subquery,
            filter,
            grouping,
            guard,
            small_cities,
            audit,
            measures,
            // The rest say what the home opens of the sums, and how that is shown.
            year: _,
            cities: _,
            needs: _,
            opened: _,
            columns: _,
            having: _,
            order: _,
            offset: _,
            limit: _,
            sizes: _,
        } = self;
        Clauses { subquery: subquery.as_ref(), filter, grouping, guard, small_cities, audit: audit.as_ref(), measures }
    }
}
