//! Uber's trips and its payments, joined into one table, which `recipes/uber.json` then reads.
//!
//! No amount in the list of trips is the driver's pay: even `driver_upfront_fare` is before the commission. Pay is what
//! the payments file says, and a trip whose payment is in doubt is left out.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashSet};
use std::sync::LazyLock;

use regex::Regex;

use super::amount::amount;
use super::export::Span;
use super::left_out::{NOT_COMPLETED, OTHER_FILE, REPEATED};
use super::table::Row;
use super::uber_matching::{self, Job, Leg};
use super::uber_payments::{self, Payment, Sums};
use super::uber_sheet::{FILES, Sheet, signed_cents};
use super::{Export, ImportError, Place, Recipe, Skipped, Source, Table, dollars, strays, unused};
use crate::text::clock::{nears_change_of_clocks, wall_seconds, wall_text};
use crate::text::words::{is_amount, is_completed, is_undone, looks, says};
use crate::text::{embedded, pattern};

const HEADER: &str = "start start_utc city product currency seconds metres pay tips bonuses fare surge";

static OWN: LazyLock<Regex> = LazyLock::new(|| pattern(&FILES.own));

pub fn is_wanted(path: &str) -> bool {
    let path = path.to_lowercase();
    pattern(&FILES.wanted).is_match(&path) && !pattern(&FILES.unwanted).is_match(&path)
}

pub fn is_ubers(table: &Table) -> bool {
    let sheet = Sheet::new(table);
    sheet.is_trips() || sheet.is_payments()
}

/// Whether it is a list of trips, which is read as a driver's own table if it comes alone.
pub fn is_list(table: &Table) -> bool {
    Sheet::new(table).is_trips()
}

fn is_own_column(heading: &str) -> bool {
    OWN.is_match(&heading.to_lowercase())
}

/// Adds what is known of such a list. A column that is not known to be Uber's is asked about, and so is a flag that says
/// what nothing else does.
pub fn fit_list(table: &Table, recipe: &mut Recipe) {
    recipe.fields.entry("platform".into()).or_default().value = Some("uber".into());
    if let Some(surges) = Sheet::new(table).heading("surge") {
        let source = Source::of(table, "surge_pct", surges);
        recipe.fields.insert("surge_pct".into(), Source { value: Recipe::usual_value("surge_pct"), ..source });
    }
    let is_done = |row| is_completed("status", recipe.cell(table, row, "status")) != Some(false);
    let has_surges = recipe.column("surge_pct").is_some();
    let is_repeated = |heading: &String| match heading.to_lowercase().as_str() {
        "is_completed" => table.rows.iter().all(|row| looks(table.cell(row, heading), "yes") == is_done(row)),
        "is_surged" => has_surges || table.filled(heading).iter().all(|it| looks(it, "no")),
        "driver_surge_multiplier" | "guaranteed_surge_multiplier" => {
            has_surges || table.filled(heading).iter().all(|it| looks(it, "yes") || looks(it, "no"))
        }
        _ => is_own_column(heading),
    };
    let unread = Vec::from_iter(unused::unused(table, recipe).into_iter().filter(|it| is_repeated(it)).cloned());
    recipe.ignored.extend(unread);
    recipe.is_ubers_list = true;
}

/// The columns of amounts that a driver may have added to the lists of trips. Uber has many others, whose names are a program's.
fn added_columns<'a>(sheets: &[Sheet<'a>]) -> BTreeSet<&'a String> {
    let of_sheet = |sheet: &Sheet<'a>| {
        let may_be = |it: &&String| !sheet.reads(it) && !is_own_column(it) && (!it.contains('_') || says(it, "money"));
        let has_amounts =
            |it: &&String| sheet.table.filled(it).iter().any(|it| is_amount(it) && looks(it, "something"));
        Vec::from_iter(sheet.table.header.iter().filter(may_be).filter(has_amounts))
    };
    sheets.iter().flat_map(of_sheet).collect()
}

/// What a job's rows have in such a column.
fn added_cell(job: &Job, column: &str) -> String {
    let cells = job.legs.iter().map(|leg| leg.table.cell(leg.row, column));
    let cells = Vec::from_iter(cells.filter(|it| !it.is_empty()));
    let sum = cells.iter().map(|it| signed_cents(it)).sum::<Result<_, _>>();
    sum.ok().filter(|_| cells.len() > 1).map_or_else(|| cells.join(" + "), dollars)
}

/// None of its own amounts is pay.
pub fn check_list(recipe: &Recipe) -> Result<(), ImportError> {
    let lacks_pay = recipe.is_ubers_list && recipe.column("base_pay_cents").is_none_or(is_own_column);
    if lacks_pay { Err(ImportError::NoPayments) } else { Ok(()) }
}

pub fn join(tables: &[Table]) -> Result<Export, ImportError> {
    if let Some(time) = tables.iter().filter(|it| is_ubers(it)).find_map(|it| Sheet::new(it).rewritten_time()) {
        return Err(ImportError::Resaved(time.into()));
    }
    let trips: Vec<_> = tables.iter().map(Sheet::new).filter(Sheet::is_trips).collect();
    let (file, payments) = match &tables.iter().map(Sheet::new).filter(Sheet::is_payments).collect::<Vec<_>>()[..] {
        [] => return Err(ImportError::NoPayments),
        [_, _, ..] => return Err(ImportError::SeveralPayments),
        [_] if !trips.iter().any(|sheet| sheet.has(&["miles"])) => return Err(ImportError::NoTrips),
        [sheet] => (&sheet.table.file, uber_payments::read(sheet)?),
    };
    let all = payments.values().filter(|it| it.currency.eq_ignore_ascii_case("usd")).map(|it| it.sums).sum();
    let other = |table: &Table| Skipped::new(Place { file: table.file.clone(), row: 1 }, OTHER_FILE);
    let mut skipped = Vec::from_iter(tables.iter().filter(|it| !is_ubers(it) && !it.rows.is_empty()).map(other));
    skipped.extend(trips.iter().flat_map(|sheet| strays::skipped(sheet.table, &plain_recipe())));
    let jobs = uber_matching::jobs(read_legs(&trips, &mut skipped), payments.clone());
    let claimed = HashSet::<_>::from_iter(jobs.iter().flat_map(|job| &job.payments).map(|it| it.at));
    for tip in payments.values().filter(|it| it.sums.tips != 0 && it.sums.fares == 0 && !claimed.contains(&it.at)) {
        let place = Place { file: file.clone(), row: tip.row };
        skipped.push(Skipped::new(place, "it is a tip whose trip cannot be found"));
    }

    let added = added_columns(&trips);
    let is_taken = |heading: &str| HEADER.split(' ').any(|it| it.eq_ignore_ascii_case(heading));
    let renamed = added.iter().map(|&it| if is_taken(it) { format!("{it} (added)") } else { it.clone() });
    let mut table = Table::new("", HEADER.split(' ').map(String::from).chain(renamed).collect());
    let (mut by_row, mut spans) = (Vec::new(), Vec::new());
    let mut busy_until = i64::MIN;
    for job in &jobs {
        let work = Work::of(&job.legs, busy_until);
        busy_until = work.end;
        if let Some(reason) = objection(job) {
            skipped.extend(job.legs.iter().map(|leg| Skipped::new(leg.row.place.clone(), &reason)));
        } else {
            let cells = cells(job, &work).into_iter().chain(added.iter().map(|it| added_cell(job, it)));
            table.push(job.legs[0].row.place.clone(), table.header.len(), cells.map(Cow::from).enumerate());
            by_row.push(sum(&job.payments));
            let since = |end: i64| (end - work.start).clamp(0, u32::MAX.into()) as u32;
            let lengths = job.legs.iter().map(|leg| since(leg.dropped_off));
            spans.push(Span {
                seconds: since(work.end),
                shortest_leg_s: lengths.min().filter(|_| job.legs.len() > 1),
                places: job.legs.iter().map(|leg| leg.row.place.clone()).collect(),
            });
        }
    }
    let recipe = recipe(&table);
    Ok(Export { skipped, payments: Some((all, by_row)), spans: Some(spans), ..Export::new(table, recipe) })
}

fn sum(payments: &[Payment]) -> Sums {
    payments.iter().map(|payment| payment.sums).sum()
}

/// The completed trips, in order of time. A ride whose fare was split is listed twice. Two orders may be accepted at once.
fn read_legs<'a>(sheets: &[Sheet<'a>], skipped: &mut Vec<Skipped>) -> Vec<Leg<'a>> {
    let mut legs = Vec::new();
    let mut seen = HashSet::new();
    for sheet in sheets {
        for row in &sheet.table.rows {
            let mut skip = |reason: String| skipped.push(Skipped::new(row.place.clone(), reason));
            match leg(sheet, row) {
                Ok(leg) if seen.insert((leg.requested, leg.is_delivery.then_some(&row.cells))) => legs.push(leg),
                Ok(_) => skip(REPEATED.into()),
                Err(reason) => skip(reason),
            }
        }
    }
    legs.sort_by_key(|leg| (leg.began, leg.dropped_off));
    legs
}

fn leg<'a>(sheet: &Sheet<'a>, row: &'a Row) -> Result<Leg<'a>, String> {
    let cell = |column| sheet.cell(row, column);
    let filled = |column| Some(cell(column)).filter(|it| !it.is_empty());
    sheet.table.check_width(row)?;
    let status = cell("status");
    if !FILES.completed.contains(&status.to_lowercase()) {
        let is_known = is_undone(status) || cell("dropped_off").is_empty();
        return Err(if is_known {
            NOT_COMPLETED.into()
        } else {
            format!("it is not known whether \"{status}\" means completed")
        });
    }
    let requested = wall_seconds(cell("requested"))?;
    let picked_up = wall_seconds(cell("picked_up"))?;
    let dropped_off = wall_seconds(cell("dropped_off"))?;
    let began = requested.min(picked_up);
    if nears_change_of_clocks(began, dropped_off) {
        return Err("the clocks changed that night, so its length is not known".into());
    }
    if dropped_off <= began {
        return Err("it ends before it begins".into());
    }
    let is_delivery = sheet.has(&["courier"]);
    Ok(Leg {
        table: sheet.table,
        row,
        requested,
        began,
        picked_up,
        dropped_off,
        offset: filled("requested_utc").map(wall_seconds).transpose()?.map(|utc| requested - utc),
        metres: amount(cell("miles"), "m", Some("miles"))?,
        price: filled("price").map(signed_cents).transpose()?,
        city: cell("city"),
        product: if is_delivery { "delivery" } else { cell("product") },
        surge: cell("surge"),
        is_delivery,
    })
}

fn objection(job: &Job) -> Option<String> {
    if !job.is_matched {
        return Some("its payment cannot be found, or told from another trip's".into());
    }
    let stranger = job.payments.iter().find_map(|payment| payment.stranger)?;
    Some(format!("its payment has a line of an unknown kind, \"{stranger}\""))
}

struct Work {
    start: i64,
    end: i64,
    seconds: i64,
    metres: u128,
}

impl Work {
    /// The next request often comes during a trip, and no second counts twice. Of what is carried together, the longest
    /// distance counts.
    fn of(legs: &[Leg], busy_until: i64) -> Self {
        let mut work = Self { start: legs[0].began.max(busy_until), end: busy_until, seconds: 0, metres: 0 };
        let mut longest = 0;
        for leg in legs {
            if leg.picked_up >= work.end {
                longest = 0;
            }
            work.metres += leg.metres.saturating_sub(longest);
            longest = longest.max(leg.metres);
            work.seconds += (leg.dropped_off - leg.began.max(work.end)).max(0);
            work.end = work.end.max(leg.dropped_off);
        }
        work
    }
}

/// A driver who charges VAT bills the rider, so the payment holds the whole fare. In the United States it holds about
/// half of the price. Each trip is judged alone, or a longer export could change it.
fn rider_fare(job: &Job, fares: i128) -> Option<i128> {
    if job.payments.iter().any(|payment| payment.has_vat) {
        Some(fares)
    } else {
        job.legs.iter().map(|leg| leg.price).sum()
    }
}

fn cells(job: &Job, work: &Work) -> Vec<String> {
    let (leg, payment) = (&job.legs[0], &job.payments[0]);
    let Sums { fares, commission, tips, bonuses, .. } = sum(&job.payments);
    // What a customer paid for a delivery is in neither file.
    let is_ride = job.payments.iter().all(|payment| !payment.is_delivery);
    let fare = rider_fare(job, fares).filter(|_| is_ride);
    vec![
        wall_text(work.start),
        leg.offset.map(|offset| wall_text(work.start - offset)).unwrap_or_default(),
        if leg.city.is_empty() { payment.city } else { leg.city }.into(),
        leg.product.into(),
        payment.currency.into(),
        work.seconds.to_string(),
        work.metres.to_string(),
        (fares + commission).to_string(),
        tips.to_string(),
        bonuses.to_string(),
        fare.map(|it| it.to_string()).unwrap_or_default(),
        leg.surge.into(),
    ]
}

fn plain_recipe() -> Recipe {
    embedded(include_str!("../../recipes/uber.json"))
}

/// Some years' exports name no city, or have no time in UTC.
fn recipe(table: &Table) -> Recipe {
    let mut recipe = plain_recipe();
    if table.filled("start_utc").len() < table.rows.len() {
        recipe.fields.entry("started_at".into()).or_default().zone = Some(String::new());
    }
    if table.filled("city").is_empty() && !table.rows.is_empty() {
        recipe.fields.remove("city");
    }
    recipe
}
