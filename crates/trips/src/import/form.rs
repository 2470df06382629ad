//! An export as a form: what the driver has said goes in, and out comes all that a page shows, whether questions or trips.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use ledgerline_query::{Schema, Service, Trip};
use serde::Serialize;

use super::amount::{either_length, units_of};
use super::guess::either_date;
use super::left_out::BLANK;
use super::reading::Reading;
use super::row::RowReader;
use super::table::Row;
use super::{
    Ambiguity, Contents, Doubt, Export, ImportError, Imported, Opened, Payments, Proposal, Question, Read, Recipe,
    Said, Skipped, Source, Table, inert, oddity, services, unsaid, zones,
};
use crate::text::clock::Order;
use crate::text::words::{is_undone, looks, most};

/// An export that is read again with each answer.
pub struct Sitting {
    opened: Opened,
    /// By the last answers that it could be read by.
    export: Export,
}

impl Sitting {
    /// Refuses what no answer would make readable.
    pub fn new(opened: Opened) -> Result<Self, ImportError> {
        Ok(Self { export: opened.clone().hear(&Said::default())?, opened })
    }

    /// The names of the columns.
    pub fn header(&self) -> &[String] {
        self.export.table.header()
    }

    /// The file as it was written.
    pub fn contents(&self) -> Contents<'_> {
        self.opened.contents()
    }

    /// Takes this in place of all that was said before. `now_s` is the Unix time.
    pub fn form(&mut self, said: &Said, schema: &Schema, now_s: i64) -> Form<'_> {
        let heard = self.opened.clone().hear(said).map(|export| {
            self.export = export;
            offer_zone(&mut self.export, said)
        });
        Form::of(&self.export, heard, schema, now_s)
    }
}

/// How an export reads, on what has been said so far.
#[derive(Default, Serialize)]
pub struct Form<'a> {
    name: &'a str,
    note: Option<&'a str>,
    guessed: bool,
    /// Each heading with its first cell, unless the table was joined from others.
    columns: Vec<(&'a str, &'a str)>,
    /// Where each field that some row needs is taken from.
    fields: BTreeMap<&'a str, &'a Source>,
    /// Whether the time zone is one that the file does not give.
    is_zone_offered: bool,
    /// The columns of a driver's own table that have something in them, and are neither read nor asked about.
    unused: Vec<&'a String>,
    /// The columns that are headed as addresses, ids and the like, and have no sign of money.
    labels: Vec<&'a String>,
    units: Vec<Units<'a>>,
    /// The fields and the questions that are open.
    lacks: Vec<&'a str>,
    ambiguities: Vec<Ambiguity<'a>>,
    questions: Vec<Question>,
    /// The apps of the rows that name no kind of work, each with the one that has been given.
    apps: Vec<(&'a str, Option<&'a String>)>,
    /// For each ignored column of words, the cells that speak of money or of a trip that fell through.
    remarks: BTreeMap<&'a str, BTreeSet<&'a str>>,
    statuses: Vec<(&'a str, Option<bool>)>,
    /// The names that the cooperative does not list, each with its field.
    strangers: Vec<(&'a str, &'static str)>,
    /// The open questions about values that their rows do not state. They are to be answered in turn.
    proposals: Vec<Proposal>,
    doubts: Vec<Doubt>,
    skipped: Vec<Skipped>,
    /// The rows that the driver has yet to agree to leave out.
    lost: Vec<Skipped>,
    /// Why nothing may be sent.
    refusal: Option<String>,
    /// The column on whose word that is, which the driver may say is something else.
    disputed: Option<String>,
    /// There are none while anything is open.
    trips: Vec<Read>,
    /// The first row of each.
    rows: Vec<usize>,
    /// A few rows of a driver's own table, each with the index of its trip.
    samples: Vec<(usize, usize)>,
    /// The cells of those rows, and of those that are in doubt or lost, unless the table was joined from others.
    cells: BTreeMap<usize, Vec<&'a str>>,
    /// The trips that should be looked at again, by their index, each with the reason.
    oddities: Vec<(usize, &'static str)>,
    payments: Option<Payments>,
    /// The seconds that stacked trips would have counted twice.
    shared_s: u64,
}

/// How a column's numbers or dates may be read.
#[derive(Serialize)]
struct Units<'a> {
    field: &'a str,
    column: &'a str,
    sample: &'a str,
    /// None while it is open.
    chosen: Option<&'a str>,
    choices: Vec<&'static str>,
}

/// Returns whether the time zone is one that the driver has given, or is to check.
fn offer_zone(Export { table, recipe, .. }: &mut Export, said: &Said) -> bool {
    *recipe = recipe.implied(table);
    let is_foreign = zones::are_foreign(table, recipe);
    let of_cities = zones::of_cities(table, recipe).filter(|it| recipe.guessed && it.len() == 1);
    let of_city = of_cities.and_then(|it| it.first().map(|&zone| zone.into()));
    let open = recipe.fields.get_mut("started_at").filter(|it| is_foreign || it.zone.as_deref() == Some(""));
    let Some(start) = open else { return said.fields.values().any(|it| it.zone.is_some()) };
    start.zone = of_city.or(said.usual_zone.clone()).or(start.zone.take());
    start.is_zone_told = true;
    true
}

impl<'a> Form<'a> {
    fn of(export: &'a Export, heard: Result<bool, ImportError>, schema: &Schema, now_s: i64) -> Self {
        let Export { table, recipe, spans, .. } = export;
        let sampled = |column: &'a String| (column.as_str(), table.filled(column).first().copied().unwrap_or_default());
        let needed = recipe.fields.iter().filter(|(field, _)| !recipe.is_outranked(table, field));
        let mut form = Self {
            name: &recipe.name,
            note: recipe.note.as_deref(),
            guessed: recipe.guessed,
            columns: table.header.iter().filter(|_| spans.is_none()).map(sampled).collect(),
            fields: needed.map(|(field, source)| (field.as_str(), source)).collect(),
            units: recipe.parts_read(table).filter_map(|(field, part)| Units::of(table, field, part)).collect(),
            apps: apps(table, recipe),
            remarks: recipe.ignored.iter().map(|it| (it.as_str(), remarks(&table.filled(it)))).collect(),
            statuses: export.statuses().into_iter().collect(),
            is_zone_offered: matches!(heard, Ok(true)),
            labels: table.header.iter().filter(|it| is_label(table, it)).collect(),
            ..Self::default()
        };
        match heard.and_then(|_| Reading::of(export, schema)) {
            Ok(reading) => form.take(export, schema, reading, now_s),
            Err(why) => form.stop(export, why),
        }
        let lost = form.lost.iter().map(|it| it.place.row);
        let shown = HashSet::<_>::from_iter(
            lost.chain(form.doubts.iter().map(|it| it.row)).chain(form.samples.iter().map(|it| it.0)),
        );
        let rows = table.rows.iter().filter(|row| spans.is_none() && shown.contains(&row.place.row));
        let cells = |row: &'a Row| (0..row.cells.width()).map(|at| row.cells.get(at)).collect();
        form.cells = rows.map(|row| (row.place.row, cells(row))).collect();
        form
    }

    fn take(&mut self, export: &'a Export, schema: &Schema, reading: Reading, now_s: i64) {
        self.strangers = strangers(export, schema, reading.skipped());
        // A template's unused rows are nothing to the driver.
        self.skipped = reading.skipped().iter().filter(|it| it.reason != BLANK).cloned().collect();
        self.doubts = reading.doubts().to_vec();
        let Imported { trips, places, origin, payments, shared_s, .. } = match reading.vet() {
            Ok(imported) => imported,
            Err(why) => return self.stop(export, why),
        };
        self.oddities = trips.iter().enumerate().filter_map(|(at, trip)| Some((at, oddity(trip, now_s)?))).collect();
        if export.recipe.guessed {
            self.samples = samples(&trips).into_iter().map(|at| (places[at][0].row, at)).collect();
            self.unused = export.unused().into_iter().filter(|it| !export.table.filled(it).is_empty()).collect();
        }
        self.trips = (0..).zip(trips).map(|(at, trip)| Read { trip, traits: origin.traits(at).cloned() }).collect();
        self.rows = places.iter().map(|it| it[0].row).collect();
        self.payments = payments;
        self.shared_s = shared_s;
    }

    fn stop(&mut self, export: &'a Export, why: ImportError) {
        let Export { table, recipe, .. } = export;
        match why {
            ImportError::Unmapped(_) => {
                self.lacks = unsaid::all(table, recipe).into_iter().map(|(field, _)| field).collect();
                self.lacks.dedup();
                self.ambiguities = export.ambiguities();
                self.questions = export.questions();
            }
            ImportError::Unused(questions) => self.questions = questions,
            ImportError::Doubts(_) => self.lacks.push("real_trips"),
            ImportError::Proposals(proposals) => self.proposals = proposals,
            ImportError::LeftOut(lost) => self.lost = lost,
            why => {
                let is_deniable = matches!(why, ImportError::MayBeShifts) && !recipe.has("rows_are_trips");
                self.lacks.extend(is_deniable.then_some("rows_are_trips"));
                self.refusal = Some(why.to_string());
                if let ImportError::Total { column, .. } = why {
                    self.disputed = Some(column);
                }
            }
        }
    }
}

impl<'a> Units<'a> {
    fn of(table: &'a Table, field: &'a str, part: &'a Source) -> Option<Self> {
        let (column, unit) = (part.column.as_deref()?, part.unit.as_deref()?);
        let cells = table.filled(column);
        let (all, telling) = match units_of(field) {
            [] => ([Order::Month, Order::Day, Order::Year].map(Order::name).to_vec(), either_date(&cells)),
            units => (units.iter().map(|it| it.name.as_str()).collect(), either_length(&cells)),
        };
        let settles = |unit: &str| !Source { unit: Some(unit.into()), ..part.clone() }.lacks_unit(table, field);
        let is_apt = |it: &str| !it.contains(':') || it == unit || cells.iter().any(|cell| cell.contains(':'));
        Some(Self {
            field,
            column,
            sample: telling.or(cells.first().copied()).unwrap_or_default(),
            chosen: Some(unit).filter(|it| settles(it)),
            choices: all.into_iter().filter(|it| settles(it) && is_apt(it)).collect(),
        })
    }
}

fn is_label(table: &Table, column: &str) -> bool {
    inert::is_headed_so(column) && !table.filled(column).iter().any(|it| looks(it, "dollars"))
}

/// The first trip, the last, and the one between them that has most beside its pay, in which a mistake shows best.
fn samples(trips: &[Trip]) -> BTreeSet<usize> {
    let Some(last) = trips.len().checked_sub(1) else { return BTreeSet::new() };
    let extras = |&at: &usize| (trips[at].tip_cents + trips[at].bonus_cents, trips[at].duration_s);
    [0, last].into_iter().chain((1..last).max_by_key(extras)).collect()
}

fn apps<'a>(table: &'a Table, recipe: &'a Recipe) -> Vec<(&'a str, Option<&'a String>)> {
    let service = |app| {
        let source = recipe.fields.get("service")?;
        services::said_of(source, app).or(source.value.as_ref())
    };
    let apps = services::bare_apps(table, recipe).into_iter();
    apps.map(|(app, is_open)| (app, service(app).filter(|_| !is_open))).collect()
}

fn remarks<'a>(cells: &[&'a str]) -> BTreeSet<&'a str> {
    if most(cells, |it| !it.chars().any(char::is_alphabetic) || looks(it, "number")) {
        return BTreeSet::new();
    }
    let mut remarks = BTreeSet::from_iter(cells.iter().copied());
    remarks.retain(|it| is_undone(it) || looks(it, "dollars"));
    remarks
}

/// The names for which rows are left out, or would be if the driver had not renamed them.
fn strangers<'a>(export: &'a Export, schema: &Schema, skipped: &[Skipped]) -> Vec<(&'a str, &'static str)> {
    let Export { table, recipe, .. } = export;
    let reasons = HashSet::<&str>::from_iter(skipped.iter().map(|it| it.reason.as_str()));
    let services = Service::ALL.map(|it| it.name().to_owned());
    let mut found = Vec::new();
    for (field, known) in [("city", schema.cities()), ("platform", schema.platforms()), ("service", &services)] {
        let names = BTreeMap::from_iter(table.rows.iter().map(|row| (recipe.cell(table, row, field), row)));
        for (name, row) in names.into_iter().filter(|(name, _)| !name.is_empty()) {
            let why = RowReader { table, row, recipe }.choice(field, known).err();
            if recipe.renames.contains_key(name) || why.is_some_and(|it| reasons.contains(it.reason.as_str())) {
                found.push((name, field));
            }
        }
    }
    found
}
