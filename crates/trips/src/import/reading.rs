//! From an export's rows to its trips, and whether those may be sent.

use std::collections::HashMap;

use ledgerline_query::{Origin, Schema, Traits, Trip};

use super::row::{Fault, RowReader};
use super::times::Times;
use super::{
    Doubt, Export, ImportError, Imported, OddCell, Payments, Recipe, Skipped, copies, doubts, left_out, nights,
    plausible, rereadings, services, stacks, totals, uber, unsaid,
};

/// Trips that are yet to be vetted. The rows that are in doubt are among them, unless the driver has said otherwise.
pub struct Reading<'a> {
    export: &'a Export,
    /// The export's, with all that the driver's answers lead to.
    recipe: Recipe,
    pub imported: Imported,
    /// The index of each trip's row.
    used: Vec<usize>,
}

impl<'a> Reading<'a> {
    pub fn of(export: &'a Export, schema: &Schema) -> Result<Self, ImportError> {
        let table = &export.table;
        let mut recipe = export.recipe.implied(table);
        uber::check_list(&recipe)?;
        plausible::check_counts(table, &recipe)?;
        unsaid::check(table, &recipe)?;
        let questions = export.questions();
        if !questions.is_empty() {
            return Err(ImportError::Unused(questions));
        }
        totals::check_included(table, &recipe)?;
        totals::check_signs(table, &recipe)?;
        totals::check_columns(table, &recipe)?;
        recipe.is_overruled = totals::overrule(table, &recipe);
        recipe.finer_deliveries = services::finer_deliveries(table, &recipe);
        if recipe.answer("next_day") == Some(true) {
            recipe.next_day_rows = nights::past_midnight(table, &recipe).into_keys().collect();
        }
        let (imported, used) = read_rows(export, &recipe, schema)?;
        Ok(Self { export, recipe, imported, used })
    }

    /// Whether the trips may be sent. If so, those that were driven at once now share their time.
    pub fn vet(&mut self) -> Result<(), ImportError> {
        let Self { export, recipe, imported, used } = self;
        let table = &export.table;
        if let Some(why) = plausible::doubt(&imported.trips) {
            return Err(ImportError::Implausible(why));
        }
        if plausible::may_be_shifts(table, recipe, &imported.trips) {
            return Err(ImportError::MayBeShifts);
        }
        if imported.doubts.first().is_some_and(|it| doubts::is_real(recipe, it.row).is_none()) {
            return Err(ImportError::Doubts(imported.doubts.clone()));
        }
        let lost = left_out::unagreed(export, imported);
        if !lost.is_empty() {
            return Err(ImportError::LeftOut(lost));
        }
        // Uber's trips were joined so that none overlap, and Ledgerline's own columns state theirs as they are to be stored.
        if let (None, false, Origin::Export { traits }) = (&export.spans, recipe.own_columns, &mut imported.origin) {
            let times = |at: usize| Times(RowReader { table, row: &table.rows[used[at]], recipe });
            for (at, seconds) in stacks::shared(&imported.trips, |at, trip| times(at).clocked(trip)) {
                imported.trips[at].duration_s -= seconds;
                imported.shared_s += u64::from(seconds);
                traits[at].get_or_insert_default().shared_s = Some(seconds);
            }
        }
        Ok(())
    }
}

fn read_rows(export: &Export, recipe: &Recipe, schema: &Schema) -> Result<(Imported, Vec<usize>), ImportError> {
    let Export { table, skipped, payments, spans, .. } = export;
    let mut read = Vec::from_iter(table.rows.iter().map(|row| RowReader { table, row, recipe }.trip(schema)));
    copies::keep_latest(table, recipe, &mut read);
    let readable = table.rows.iter().zip(&read).filter_map(|(row, trip)| Some((row, trip.as_ref().ok()?)));
    let doubts = doubts::find(table, recipe, schema, &Vec::from_iter(readable));
    let mut imported = Imported { skipped: skipped.clone(), ..Imported::default() };
    let (mut used, mut seen) = (Vec::new(), HashMap::new());
    for (index, (row, trip)) in table.rows.iter().zip(read).enumerate() {
        let places = spans.as_ref().map_or_else(|| vec![row.place.clone()], |spans| spans[index].places.clone());
        if let (Some(reason), Ok(trip)) = (doubts.get(&row.place.row), &trip) {
            imported.doubts.push(Doubt { row: row.place.row, reason: reason.clone(), trip: trip.clone() });
        }
        let kept = |trip: Trip| {
            if doubts.contains_key(&row.place.row) && doubts::is_real(recipe, row.place.row) == Some(false) {
                return Err(left_out::DISOWNED.into());
            }
            let work = if recipe.own_columns { trip.clone() } else { copies::zoneless(&trip) };
            match *seen.entry(work).or_insert(index) {
                first if first == index => Ok(trip),
                first if recipe.guessed && table.rows[first].cells != row.cells => Err(left_out::TWIN.into()),
                _ => Err(left_out::REPEATED.into()),
            }
        };
        match trip.and_then(kept) {
            Ok(trip) => {
                totals::check_row(table, recipe, row, doubts::earned(&trip).into())?;
                imported.places.push(places);
                imported.trips.push(trip);
                used.push(index);
            }
            Err(Fault { reason, column }) => {
                let column = column.filter(|_| spans.is_none());
                let cell = column.map(|column| OddCell { text: table.cell(row, &column).into(), column });
                let skipped = |place| Skipped { place, reason: reason.clone(), cell: cell.clone() };
                imported.skipped.extend(places.into_iter().map(skipped));
            }
        }
    }
    let traits = |(&index, trip)| traits(export, recipe, schema, index, trip);
    imported.origin = Origin::Export { traits: used.iter().zip(&imported.trips).map(traits).collect() };
    imported.skipped.sort_by(|a, b| a.place.cmp(&b.place));
    imported.payments = payments
        .as_ref()
        .map(|(all, by_row)| Payments { all: *all, imported: used.iter().map(|&index| by_row[index]).sum() });
    Ok((imported, used))
}

/// A trip that rests on the driver's word may come again with another word, and so is known by its time, as an export's is.
fn traits(export: &Export, recipe: &Recipe, schema: &Schema, index: usize, trip: &Trip) -> Option<Traits> {
    let Export { table, spans, untold, .. } = export;
    let stated = RowReader { table, row: &table.rows[index], recipe: untold };
    let told = RowReader { recipe, ..stated };
    let span = spans.as_ref().map(|spans| &spans[index]);
    (!recipe.own_columns || stated.trip(schema).as_ref() != Ok(trip)).then(|| Traits {
        span_s: span.map_or(trip.duration_s, |it| it.seconds),
        shortest_leg_s: span.and_then(|it| it.shortest_leg_s),
        shared_s: None,
        is_platform_told: stated.platform(schema) != Some(&trip.platform),
        is_typed: recipe.guessed,
        other_starts: Times(told).other_starts(trip.started_at),
        rereadings: rereadings::rereadings(&told, trip.started_at.local()),
        is_day_told: recipe.day(table, told.row).is_empty(),
    })
}
