//! The columns that a recipe does not read. Any that could change a trip is put to the driver.
//!
//! In a driver's own table no heading alone excuses figures, times or a few repeated words. The cells must say nothing, or
//! say again what is read from other columns, or be [inert](super::inert).

use std::collections::HashSet;

use serde::Serialize;

use super::amount::{amount_in, own_parts, unit_called};
use super::remarks::is_telling;
use super::table::Row;
use super::totals::EARNED;
use super::{Recipe, Source, Table, agreeing, inert};
use crate::own::unknown::Unknown;
use crate::text::clock::{respelt, time_of_day};
use crate::text::pattern;
use crate::text::words::{
    answers_heading, heads_undone, is_bare_rate, is_completed, is_rate, is_undone, looks, most, names_other_money,
    says, shows_statuses, speaks_of_other_money, usual_name, words,
};

const DAY_S: i128 = 86_400;
/// Times and lengths are often rounded to the minute.
const SLACK_S: i128 = 90;
const LONGEST_PICKUP_S: i128 = 30 * 60;
/// A column with more different words than these is no status.
const MOST_STATUSES: usize = 8;

/// A column that the driver must use or ignore.
#[derive(Clone, Debug, Serialize)]
pub struct Question {
    /// Its heading.
    pub column: String,
    /// The field that it most likely belongs to.
    pub field: &'static str,
    /// One of its cells.
    pub sample: String,
    /// If it seems to be the trip's length, the first row whose start and end disagree with it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub differs_in: Option<usize>,
    /// Whether it says otherwise than the date or the city that is read.
    pub contradicts: bool,
}

/// Those that the recipe neither reads nor has been told to ignore.
pub fn unused<'a>(table: &'a Table, recipe: &Recipe) -> Vec<&'a String> {
    let sources = recipe.fields.iter().filter(|(field, _)| !recipe.is_outranked(table, field));
    let read = sources.flat_map(|(_, source)| source.columns().chain(&source.candidates));
    let settled = read.chain(recipe.checks.iter().map(|it| &it.column)).chain(&recipe.ignored);
    let settled = settled.chain(&table.zone_column);
    let mut settled = HashSet::<String>::from_iter(settled.map(|it| it.to_lowercase()));
    table.header.iter().filter(|it| settled.insert(it.to_lowercase())).collect()
}

/// What must be answered before anything is saved.
pub fn questions(table: &Table, recipe: &Recipe) -> Vec<Question> {
    let known = recipe.known.as_deref().map(pattern);
    let is_pay = |heading: &str| ["tip_cents", "bonus_cents"].iter().any(|it| says(heading, it));
    let is_asked = |heading: &&String| known.as_ref().is_none_or(|it| !it.is_match(heading)) || is_pay(heading);
    let question = |heading: &String| {
        let column = Column { table, recipe, heading, cells: table.filled(heading) };
        let first = column.cells.first()?;
        let contradicted = agreeing::contradicted(table, recipe, heading);
        let field = contradicted.or_else(|| column.choice()).or_else(|| column.other_use())?;
        let differing = if recipe.column("duration_s") == Some(heading) { column.uncounted_length() } else { None };
        let undone = column.cells.iter().find(|it| looks(it, "undone"));
        let telling = undone.or_else(|| column.cells.iter().find(|it| looks(it, "something"))).unwrap_or(first);
        let sample = differing.map_or(*telling, |row| table.cell(row, heading)).into();
        let differs_in = differing.map(|row| row.place.row);
        Some(Question { column: heading.clone(), field, sample, differs_in, contradicts: contradicted.is_some() })
    };
    unused(table, recipe).into_iter().filter(is_asked).filter_map(question).collect()
}

struct Column<'a> {
    table: &'a Table,
    recipe: &'a Recipe,
    heading: &'a str,
    cells: Vec<&'a str>,
}

impl<'a> Column<'a> {
    fn says(&self, what: &str) -> bool {
        says(self.heading, what)
    }

    fn any(&self, what: &str) -> bool {
        self.cells.iter().any(|cell| looks(cell, what))
    }

    /// The field, if it looks like a status, a currency, a service, a platform or a city.
    fn choice(&self) -> Option<&'static str> {
        let is_marked = heads_undone(self.heading);
        let is_done = |cell: &&str| {
            let answer = answers_heading(self.heading, cell).filter(|_| !self.recipe.guessed);
            answer.or_else(|| is_completed(self.heading, cell)) == Some(true)
        };
        let is_flag = |cell: &&str| !looks(cell, "digit") || looks(cell, "yes") || looks(cell, "no");
        let different = HashSet::<&&str>::from_iter(&self.cells);
        let is_status = is_marked
            || self.says("status") && (most(&self.cells, is_flag) || !self.is_full())
            || different.iter().any(|it| shows_statuses(self.heading, it));
        let are_done = || (self.is_full() || is_marked) && self.cells.iter().all(is_done);
        if is_status && !are_done() || different.iter().any(|it| is_undone(it)) {
            return Some("status");
        }
        if self.says("currency") && !self.any("fraction") && !different.iter().all(|it| looks(it, "us_money")) {
            return Some("currency");
        }
        let is_named = |field| field == "service" && self.says(field) && !most(&self.cells, |it| looks(it, "digit"));
        // A pickup may well be in another city than the market's.
        let is_of = |field, cell: &&str| usual_name(field, cell).is_some();
        let fits = |field| match field {
            "city" => most(&self.cells, |it| is_of(field, it)),
            _ => is_named(field) || self.cells.iter().any(|it| is_of(field, it)),
        };
        let repeats_answer = |field| {
            let said = self.recipe.said(field).and_then(|it| usual_name(field, &it));
            // One platform may have two apps.
            let is_same =
                |cell: &&&&str| usual_name(field, cell) == said && (field == "service" || !is_of("service", cell));
            let is_suburb = |cell: &&&str| field == "city" && inert::is_headed_so(self.heading) && !is_of(field, cell);
            let own = Vec::from_iter(different.iter().filter(|it| !is_suburb(it)));
            said.is_some() && self.is_full() && own.len() == 1 && own.iter().all(is_same)
        };
        let is_open =
            |&field: &&'static str| self.recipe.column(field).is_none() && fits(field) && !repeats_answer(field);
        ["platform", "service", "city"].into_iter().find(is_open)
    }

    /// The field that it most likely belongs to, if it is none of those.
    fn other_use(&self) -> Option<&'static str> {
        if inert::is_inert(self.heading, &self.cells, self.table.rows.len()) {
            return None;
        }
        let field = if self.has_figures() { self.figure() } else { self.text() }?;
        // An odd cell among addresses or ids may mark its trip, but without a sign of money it is no pay.
        let is_mark = field.ends_with("_cents") && inert::is_headed_so(self.heading) && !self.any("dollars");
        Some(if is_mark { "status" } else { field })
    }

    /// Whether it is the pay for a mile or an hour, as worked out from the rest of each row.
    fn is_derived_rate(&self) -> bool {
        let Self { table, recipe, .. } = *self;
        let agrees = |row: &Row, cell: &str| {
            let sum = |field| recipe.fields.get(field).and_then(|it| it.sum(table, row, field));
            let rate = amount_in(table, cell.split('/').next()?, "cents", Some("dollars")).ok()? as i128;
            let [pay, tip, bonus] = EARNED.map(|it| sum(it).unwrap_or(0));
            let (metres, seconds) = (sum("distance_m").unwrap_or(0), self.span(row).or(sum("duration_s")).unwrap_or(0));
            let measures = [(metres, 1609), (metres, 1000), (seconds, 3600), (seconds, 60)];
            let gives = |cents: i128| {
                measures.iter().any(|&(size, unit)| size > 0 && (cents * unit / size - rate).abs() <= 1 + rate / 40)
            };
            Some([pay, pay + tip, pay + tip + bonus].into_iter().any(gives))
        };
        is_rate(self.heading)
            && table.rows.iter().all(|row| {
                let cell = table.cell(row, self.heading);
                !looks(cell, "something") || agrees(row, cell) == Some(true)
            })
    }

    fn is_full(&self) -> bool {
        self.cells.len() >= self.table.rows.len()
    }

    fn has_figures(&self) -> bool {
        let is_time = |cell: &&str| looks(&respelt(cell), "date") || time_of_day(cell).is_some();
        self.any("dollars")
            || self.any("number")
            || most(&self.cells, is_time)
            || (self.says("money") || self.says("length")) && self.any("digit")
    }

    /// The field that its figures most likely belong to, unless they are accounted for.
    fn figure(&self) -> Option<&'static str> {
        // A zero in some rows only may be a mark.
        let is_nothing = self.cells.iter().all(|it| looks(it, "zero")) && (self.is_full() || self.says("money"));
        let is_repeated = self.counts_rows() || self.counts_trips() || self.is_derived_rate();
        if is_nothing || is_repeated || !self.recipe.guessed && self.is_programs_own() {
            return None;
        }
        let money = match (self.says("tip_cents"), self.says("incentive")) {
            (true, _) => "tip_cents",
            (_, true) => "bonus_cents",
            _ => "base_pay_cents",
        };
        let length = || self.uncounted_length().map(|_| "added_s");
        if self.any("dollars") {
            Some(money)
        } else if self.recipe.column("duration_s") == Some(self.heading) {
            length()
        } else if most(&self.cells, |it| looks(&respelt(it), "date")) {
            (!self.repeats_the_date()).then_some("started_on")
        } else if most(&self.cells, |it| time_of_day(it).is_some()) {
            let field = if self.recipe.column("ended_at").is_some() { "started_at" } else { "ended_at" };
            (!self.is_full() || !self.is_time_within_trips() && length().is_some()).then_some(field)
        } else if self.says("money") {
            Some(money)
        } else if self.says("length") || self.has_units_of("added_s") && !self.says("harmless") {
            length()
        } else {
            let has_unit = words(self.heading).split(' ').any(|it| unit_called("distance_m", it).is_some());
            Some(if has_unit && !is_rate(self.heading) || self.has_units_of("distance_m") {
                "distance_m"
            } else {
                money
            })
        }
    }

    /// Beside Ledgerline's own columns, which state a trip whole, a program may write ids, rates and the like.
    fn is_programs_own(&self) -> bool {
        let is_foreign = speaks_of_other_money(self.heading) && (self.says("money") || self.says("total"));
        let is_whole = (self.says("numbering") || self.says("count")) && !self.any("fraction");
        let is_known =
            (is_whole || self.says("harmless") || !most(&self.cells, |it| looks(it, "digit"))) && !self.says("money");
        !self.any("dollars") && (self.is_label() || is_foreign || is_bare_rate(self.heading) || is_known)
    }

    /// The field that its words may bear on. They may be a driver's way to mark an offer that they did not take, unless every
    /// row has the same word and that is understood, or they are names, which all rows share or few do.
    fn text(&self) -> Option<&'static str> {
        if self.says("zone") || most(&self.cells, |it| looks(it, "of_a_time")) {
            return Some("started_at");
        }
        if self.recipe.own_columns {
            let (at, rows) = (self.table.find(self.heading)?, &self.table.rows);
            let mut unknown = Unknown::of(self.heading, at)?;
            return rows.iter().any(|row| unknown.matters(row.cells.get(at))).then_some("status");
        }
        let different = HashSet::<String>::from_iter(self.cells.iter().map(|it| it.to_lowercase()));
        let is_unit = |it: &String| {
            ["distance_m", "duration_s", "tip_cents"].iter().any(|field| unit_called(field, it).is_some())
        };
        let (is_uniform, first) = (different.len() == 1, self.cells[0]);
        let is_understood = ["status", "city", "platform", "service"].iter().any(|it| usual_name(it, first).is_some())
            || looks(first, "no")
            || looks(first, "us_money")
            || self.says("remarks") && !is_telling(first);
        let is_varied = different.len() == self.cells.len() || different.len() > MOST_STATUSES;
        let has_marks = ["mark", "remark", "yes", "no"].iter().any(|it| self.any(it));
        let are_names = (is_uniform || is_varied)
            && !has_marks
            && (self.says("describes") || self.says("state") || self.is_label());
        let is_harmless =
            self.is_full() && (is_uniform && is_understood || are_names) && !different.iter().all(is_unit);
        (self.recipe.guessed && (!is_harmless || is_uniform && names_other_money(first))).then_some("status")
    }

    fn is_label(&self) -> bool {
        self.says("label") || self.heading.ends_with('#')
    }

    fn has_units_of(&self, field: &str) -> bool {
        let has_unit =
            |cell: &&str| own_parts(cell, field, None).is_some_and(|it| unit_called(field, &it[0].1).is_some());
        most(&self.cells, has_unit)
    }

    /// Whether it numbers the rows.
    fn counts_rows(&self) -> bool {
        let counts_from = |first: usize| (first..).zip(&self.cells).all(|(number, cell)| number.to_string() == *cell);
        let may = self.heading == "column 1"
            || self.cells.len() > 2 && (self.is_label() || self.says("numbering")) && !self.says("count");
        may && self.is_full() && (counts_from(0) || counts_from(1))
    }

    /// Whether it says how many trips each row stands for, by which shifts are found.
    fn counts_trips(&self) -> bool {
        self.recipe.count_column.as_deref() == Some(self.heading) && self.always(|_, cell| Some(looks(cell, "count")))
    }

    /// Whether every row fills it, and passes. A time that only some rows have sets those apart.
    fn always(&self, passes: impl Fn(&Row, &str) -> Option<bool>) -> bool {
        self.is_full()
            && self.table.rows.iter().all(|row| passes(row, self.table.cell(row, self.heading)) == Some(true))
    }

    fn repeats_the_date(&self) -> bool {
        let field = if self.recipe.column("started_on").is_some() { "started_on" } else { "started_at" };
        self.always(|row, cell| Some(self.recipe.cell(self.table, row, field).starts_with(cell)))
    }

    /// The seconds from a row's start until the clock next shows a time.
    fn since_start(&self, row: &Row, time: &str) -> Option<i128> {
        let start = self.recipe.cell(self.table, row, "started_at");
        let turn = if [start, time].iter().all(|it| looks(it, "no_half_day")) { DAY_S / 2 } else { DAY_S };
        Some(i128::from(time_of_day(time)? - time_of_day(start)?).rem_euclid(turn))
    }

    fn span(&self, row: &Row) -> Option<i128> {
        self.since_start(row, self.recipe.cell(self.table, row, "ended_at"))
    }

    /// Whether it lies between the start and the end, as the pickup does.
    fn is_time_within_trips(&self) -> bool {
        self.always(|row, cell| Some(self.since_start(row, cell)? <= self.span(row)?))
    }

    /// The first row in which it is not the trip's length over again. The drive to the pickup may be all that it lacks.
    fn uncounted_length(&self) -> Option<&'a Row> {
        let Self { table, recipe, heading, .. } = *self;
        let source = Source::of(table, "added_s", heading);
        let known = source.unit.as_deref().filter(|_| !source.lacks_unit(table, "added_s"));
        let units = known.map_or(vec!["h:mm", "m:ss", "seconds"], |unit| vec![unit]);
        let is_from_accepting = recipe.column("started_at").is_some_and(|it| says(it, "accepted"));
        let may_be_part = is_from_accepting && (self.says("pickup") || recipe.column("duration_s") == Some(heading));
        let may_be_whole = !self.says("pickup");
        let is_counted = |row: &Row, cell: &str| {
            let sum = |field| recipe.fields.get(field).map_or(Some(0), |it| it.sum(table, row, field));
            let span = self.span(row);
            let whole = span.or_else(|| Some(sum("duration_s")? + sum("added_s")?))?;
            let mut readings =
                units.iter().filter_map(|unit| Some(amount_in(table, cell, "added_s", Some(unit)).ok()? as i128));
            let rest = whole - readings.clone().max()?;
            let fits = may_be_part && span.is_some() && rest >= -SLACK_S && (!may_be_whole || rest <= LONGEST_PICKUP_S);
            let slack = if span.is_some() { SLACK_S } else { 59 };
            Some(fits || may_be_whole && readings.any(|it| (it - whole).abs() <= slack))
        };
        table.rows.iter().find(|row| {
            let cell = table.cell(row, heading);
            (looks(cell, "something") || looks(cell, "worded")) && is_counted(row, cell) != Some(true)
        })
    }
}
