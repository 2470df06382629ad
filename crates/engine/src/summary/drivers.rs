//! The tests for enough drivers, from the page of power sums.
//!
//! Where no row is old, those sums are over all of a cell's trips, and can be kept as counts are. Their points must then be the same
//! for every job. No choice of points lets a cell with too few drivers pass.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use ledgerline_query::{PageKind, SummaryPage};
use ledgerline_sharing::{Digest, Field, Fp};

use super::{Read, counts, moments, rates};
use crate::Round;
use crate::enough::{Drivers, Tests};
use crate::round::Home;

/// The [seed](crate::Terms::seed) of a summary's points. A job that is given it must have no old row.
pub static STANDING_SEED: LazyLock<Digest> = LazyLock::new(|| Digest::of("points of a summary", &()));

/// Some rows of the page, the weight that they have in one cell, and where its first power sum lies among the round's.
pub(super) type Part = (Vec<usize>, Fp, usize);

/// The page and its reads, if they give all the sums that are `tested`.
pub(super) fn reads(round: &Round, pages: &[SummaryPage], tested: &[usize]) -> Option<(usize, Vec<Read>)> {
    let (schema, powers) = (round.job.format.schema(), round.pass.tallies.powers);
    let page = pages.iter().position(|page| page.kind == PageKind::Drivers && powers <= page.width)?;
    (round.job.terms.seed == *STANDING_SEED && !tested.is_empty()).then_some(())?;
    let parts: Vec<Part> = match &round.home {
        Home::Table(table) if table.query.table.subquery.is_some() => rates::drivers(table, schema)?,
        Home::Table(table) if !table.searches.is_empty() => {
            let (Tests { drivers: Drivers::OfCells(of_cells, _), .. }, _) = table.first.as_ref()? else { return None };
            let cities = counts::cities_of_cells(&table.query.table, schema)?;
            cities.into_iter().zip(of_cells).map(|(cities, sums)| (cities, Fp::ONE, sums.start)).collect()
        }
        _ => moments::drivers(&round.pass, schema.places())?,
    };
    let given = BTreeSet::from_iter(parts.iter().flat_map(|part| part.2..part.2 + powers));
    given.iter().eq(tested).then_some(())?;
    let read = |(rows, weight, first): Part| {
        let weights = Arc::new((0..powers).map(|power| vec![(power, weight)]).collect());
        Read { rows, columns: 0..powers, unit: 1, weights, places: (first..first + powers).collect() }
    };
    Some((page, parts.into_iter().filter(|part| part.1 != Fp::ZERO).map(read).collect()))
}
