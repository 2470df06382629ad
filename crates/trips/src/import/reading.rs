//! From an export's rows to its trips, and whether those may be sent.

use std::collections::{HashMap, HashSet};

use ledgerline_query::{Origin, Schema, Traits, Trip};

use super::consent::{Change, Inference, Proposal, Rows};
use super::row::{Fault, RowReader};
use super::table::Row;
use super::times::Times;
use super::{
    Doubt, Export, ImportError, Imported, Payments, Place, Read, Recipe, Skipped, copies, doubts, left_out, nights,
    plausible, rereadings, services, stacks, totals, uber, unsaid, zones,
};

/// The trips as they would be sent. Nothing changes them after this, so they are the ones that [`Self::vet`] checks.
/// Where the driver has yet to answer, they are as a yes would make them.
pub struct Reading<'a> {
    export: &'a Export,
    /// The export's, with all that the driver's answers lead to.
    recipe: Recipe,
    imported: Imported,
    proposals: Vec<Proposal>,
    /// The median trip is not judged by the time that the driver has yet to say it shared.
    implausibility: Option<String>,
}

impl<'a> Reading<'a> {
    pub fn of(export: &'a Export, schema: &Schema) -> Result<Self, ImportError> {
        let recipe = settled(export)?;
        let mut rows = Trips::read(export, &recipe, schema)?;
        let unshared = plausible::doubt(&rows.imported.trips);
        rows.share_time();
        let proposals = rows.proposals();
        let is_sharing_open = proposals.iter().any(|it| it.key == Inference::SharedTime.key());
        let implausibility = if is_sharing_open { unshared } else { plausible::doubt(&rows.imported.trips) };
        let imported = rows.imported;
        Ok(Self { export, recipe, imported, proposals, implausibility })
    }

    /// The rows that make no trip.
    pub fn skipped(&self) -> &[Skipped] {
        &self.imported.skipped
    }

    /// The rows that the driver is asked about, or has been, once nothing else can change them.
    pub fn doubts(&self) -> &[Doubt] {
        let comes_first = |it: &Proposal| it.key != Inference::SharedTime.key();
        if self.proposals.iter().any(comes_first) { &[] } else { &self.imported.doubts }
    }

    /// The only way to the trips.
    pub fn vet(self) -> Result<Imported, ImportError> {
        let has_doubts = !self.doubts().is_empty();
        let Self { export, recipe, imported, proposals, implausibility } = self;
        if let Some(why) = implausibility {
            return Err(ImportError::Implausible(why));
        }
        if plausible::may_be_shifts(&export.table, &recipe, &imported.trips) {
            return Err(ImportError::MayBeShifts);
        }
        if has_doubts && real_trips(&recipe).is_none() {
            return Err(ImportError::Doubts(imported.doubts));
        }
        if !proposals.is_empty() {
            return Err(ImportError::Proposals(proposals));
        }
        let lost = left_out::unagreed(export, &imported);
        if lost.is_empty() { Ok(imported) } else { Err(ImportError::LeftOut(lost)) }
    }
}

/// The recipe, once nothing about the whole table is open.
fn settled(export: &Export) -> Result<Recipe, ImportError> {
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
    recipe.has_several_zones = zones::are_several(table, &recipe);
    let start = |row| recipe.cell(table, row, recipe.timed());
    recipe.has_one_start = table.rows.windows(2).all(|it| start(&it[0]) == start(&it[1]));
    recipe.is_overruled = totals::overrule(table, &recipe);
    recipe.finer_deliveries = services::finer_deliveries(table, &recipe);
    if recipe.answer("next_day") == Some(true) {
        recipe.next_day_rows = nights::past_midnight(table, &recipe).into_keys().collect();
    }
    Ok(recipe)
}

fn real_trips(recipe: &Recipe) -> Option<Rows> {
    Rows::of(&recipe.said("real_trips")?)
}

/// The trips while they are being made.
struct Trips<'a> {
    export: &'a Export,
    recipe: &'a Recipe,
    imported: Imported,
    /// The index of each trip's first row.
    firsts: Vec<usize>,
    /// The index of each trip by its work, with the seconds by which the last order like it was delayed.
    by_work: HashMap<Trip, (usize, i64)>,
    /// That index by the number of its row, and of each copy of that.
    by_row: HashMap<usize, usize>,
}

impl<'a> Trips<'a> {
    fn read(export: &'a Export, recipe: &'a Recipe, schema: &Schema) -> Result<Self, ImportError> {
        let Export { table, skipped, payments, .. } = export;
        let mut read = Vec::from_iter(table.rows.iter().map(|row| RowReader { table, row, recipe }.trip(schema)));
        copies::keep_latest(table, recipe, &mut read);
        let readable = table.rows.iter().zip(&read).filter_map(|(row, trip)| Some((row, trip.as_ref().ok()?)));
        let mut doubts = doubts::find(table, recipe, schema, &Vec::from_iter(readable));
        let imported = Imported { skipped: skipped.clone(), ..Imported::default() };
        let (by_work, by_row) = Default::default();
        let (mut all, real) =
            (Self { export, recipe, imported, firsts: Vec::new(), by_work, by_row }, real_trips(recipe));
        for (index, mut trip) in read.into_iter().enumerate() {
            let row = table.rows[index].place.row;
            if let (Some(reason), Ok(doubtful)) = (doubts.remove(&row), &trip) {
                all.imported.doubts.push(Doubt { row, reason, trip: doubtful.clone() });
                if real.as_ref().is_some_and(|it| !it.has(row)) {
                    trip = Err(left_out::DISOWNED.into());
                }
            }
            match trip {
                Ok(trip) => all.take(index, trip)?,
                Err(fault) => all.skip(index, &fault),
            }
        }
        let Self { imported, firsts, .. } = &mut all;
        let traits = |(&index, trip)| traits(export, recipe, schema, index, trip);
        imported.origin = Origin::Export { traits: firsts.iter().zip(&imported.trips).map(traits).collect() };
        imported.skipped.sort_by(|a, b| a.place.cmp(&b.place));
        imported.payments = payments
            .as_ref()
            .map(|(all, by_row)| Payments { all: *all, imported: firsts.iter().map(|&index| by_row[index]).sum() });
        Ok(all)
    }

    fn places(&self, index: usize) -> Vec<Place> {
        let Export { table, spans, .. } = self.export;
        spans.as_ref().map_or_else(|| vec![table.rows[index].place.clone()], |spans| spans[index].places.clone())
    }

    /// Equal trips would be saved once, so a second order that is like the first begins a second later.
    fn take(&mut self, index: usize, mut trip: Trip) -> Result<(), ImportError> {
        let (table, recipe, places) = (&self.export.table, self.recipe, self.places(index));
        let row = &table.rows[index];
        let work = |trip: &Trip| if recipe.own_columns { trip.clone() } else { copies::zoneless(trip) };
        let (at, _) = *self.by_work.entry(work(&trip)).or_insert((self.firsts.len(), 0));
        self.by_row.insert(row.place.row, at);
        if let Some(&first) = self.firsts.get(at)
            && (copies::is_certain(table, recipe, &table.rows[first], row)
                || recipe.consent.allows(Inference::Copies, row.place.row))
        {
            self.skip(index, &left_out::REPEATED.into());
            return Ok(());
        }
        totals::check_row(table, recipe, row, doubts::earned(&trip).into())?;
        if at < self.firsts.len() {
            let written = trip.clone();
            while self.by_work.contains_key(&work(&trip)) {
                let Some((_, delay_s)) = self.by_work.get_mut(&work(&written)) else { break };
                *delay_s += 1;
                let Some(later) = copies::delayed(&written, *delay_s) else { break };
                trip = later;
            }
            self.by_work.insert(work(&trip), (self.firsts.len(), 0));
            self.by_row.insert(row.place.row, self.firsts.len());
        }
        self.imported.trips.push(trip);
        self.imported.places.push(places);
        self.firsts.push(index);
        Ok(())
    }

    fn skip(&mut self, index: usize, Fault { reason, column }: &Fault) {
        let Export { table, spans, .. } = self.export;
        let cell = column.as_ref().filter(|_| spans.is_none()).map(|it| table.odd_cell(&table.rows[index], it));
        let skipped = |place| Skipped { place, reason: reason.clone(), cell: cell.clone() };
        self.imported.skipped.extend(self.places(index).into_iter().map(skipped));
    }

    /// Uber's trips were joined so that none overlap, and Ledgerline's own columns state theirs as they are to be stored.
    fn share_time(&mut self) {
        let Self { export: Export { table, spans, .. }, recipe, imported, firsts, .. } = self;
        let (None, false, Origin::Export { traits }) = (spans, recipe.own_columns, &mut imported.origin) else {
            return;
        };
        let row = |at: usize| &table.rows[firsts[at]];
        let clocked = |at, trip: &Trip| Times(RowReader { table, row: row(at), recipe }).clocked(trip);
        let allows = |at| recipe.consent.allows(Inference::SharedTime, row(at).place.row);
        for (at, seconds) in stacks::shared(&imported.trips, recipe.guessed, clocked, allows) {
            imported.trips[at].duration_s -= seconds;
            imported.shared_s += u64::from(seconds);
            traits[at].get_or_insert_default().shared_s = Some(seconds);
        }
    }

    /// Time is shared among the rows that are trips, so that is asked last and by itself.
    fn proposals(&self) -> Vec<Proposal> {
        let (table, Imported { trips, origin, .. }) = (&self.export.table, &self.imported);
        let read = self.recipe.fields.values().flat_map(|it| it.columns()).filter_map(|it| table.find(it));
        let read = HashSet::<_>::from_iter(read);
        let before = |row: &Row| {
            let shown = table.as_written(row).into_iter().filter(|(at, _)| self.recipe.guessed || read.contains(at));
            shown.map(|(_, cell)| cell.to_owned()).collect()
        };
        let change = |row: usize| {
            let at = *self.by_row.get(&row)?;
            let after = Read { trip: trips[at].clone(), traits: origin.traits(at).cloned() };
            Some(Change { row, before: before(table.row(row)?), after })
        };
        let mut proposals = self.recipe.consent.proposals(change);
        if proposals.len() > 1 {
            proposals.retain(|it| it.key != Inference::SharedTime.key());
        }
        proposals
    }
}

/// A trip that rests on the driver's word may come again with another word, and so is known by its time, as an export's is.
fn traits(export: &Export, recipe: &Recipe, schema: &Schema, index: usize, trip: &Trip) -> Option<Traits> {
    let Export { table, spans, untold, .. } = export;
    let stated = RowReader { table, row: &table.rows[index], recipe: untold };
    let told = RowReader { recipe, ..stated };
    let span = spans.as_ref().map(|spans| &spans[index]);
    let is_app_carried = recipe.column("platform").is_some_and(|it| table.is_rewritten(told.row, it));
    (!recipe.own_columns || stated.trip(schema).as_ref() != Ok(trip)).then(|| Traits {
        span_s: span.map_or(trip.duration_s, |it| it.seconds),
        shortest_leg_s: span.and_then(|it| it.shortest_leg_s),
        shared_s: None,
        is_platform_told: is_app_carried || stated.platform(schema) != Some(&trip.platform),
        is_typed: recipe.guessed,
        is_own: recipe.own_columns,
        is_at_once: None,
        other_starts: Times(told).other_starts(trip.started_at),
        rereadings: rereadings::rereadings(&told, trip),
        is_day_told: recipe.day(table, told.row).is_empty(),
    })
}
