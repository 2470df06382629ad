//! What a table and its cities say of the time zone.

use std::collections::{BTreeSet, HashMap};
use std::sync::LazyLock;

use chrono_tz::{America, Pacific};
use ledgerline_query::{Timestamp, Trip};
use regex::Regex;

use super::row::{Fault, RowReader};
use super::table::Row;
use super::{Recipe, Table, ranges};
use crate::text::clock::{Hint, Order, Written, instant, own_offset, timestamp, wall_text};
use crate::text::words::{says, usual_name};
use crate::text::{embedded, pattern};

/// Some programs write one offset all the year round, beside the right time.
const SEASONS: [&str; 2] = ["2024-01-01 12:00", "2024-07-01 12:00"];

/// The usual cities, by their time zones. All are in the United States.
static ZONES: LazyLock<HashMap<String, Vec<String>>> =
    LazyLock::new(|| embedded(include_str!("../../recipes/zones.json")));

/// A time, and then the name of a zone, or an offset.
static ZONED: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?i)^(.*?\d(?::\d\d(?:\.\d+)?(?: ?[ap]\.?m\.?)?| ?[ap]\.?m\.?)) ?\(?(?:",
        r"((?:[ecmph]|ak)[sd]?t|(?:eastern|central|mountain|pacific)(?: standard| daylight)?(?: time)?)",
        r"|(?:utc|gmt) ?(?:([+-]\d\d?)(?::?([03]0))?)?|([+-]\d\d):?([03]0)(?: utc)?|z)\)?(?: \(.*\))?$",
    ))
});
static IN_UTC: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?i)^(.*\d:\d\d(?:\.\d+)?) ?(Z|UTC|\+00:?00( UTC)?)$"));

/// Moves the zones that follow a driver's times out of their cells, so that the times read as any others do. Uber puts a Z
/// after local times too, and so under a heading that says local it means nothing. Returns whether there were any.
pub fn take_from_cells(table: &mut Table) -> bool {
    let mut has_any = false;
    let may_end_in_one = |cell: &str| cell.contains(':') && cell.contains(['T', 't', 'Z', 'z', 'C', 'c', '+', '-']);
    for (at, heading) in table.header.clone().iter().enumerate() {
        let is_local = says(heading, "local") && !says(heading, "utc");
        let has_zone =
            |cell: &str| is_local && IN_UTC.is_match(cell) || ZONED.is_match(cell) && own_offset(cell).is_none();
        if !table.filled(heading).into_iter().any(|it| may_end_in_one(it) && has_zone(it)) {
            continue;
        }
        let (has_ranges, mut zones) = (ranges::has_ranges(table, heading), Vec::new());
        has_any |= table.rewrite(at, |row, cell| {
            if is_local && let Some(parts) = IN_UTC.captures(cell) {
                return Some(parts[1].into());
            }
            let may_be_range = || has_ranges && ranges::halves(cell).is_some();
            let (time, zone) = split(cell).filter(|_| own_offset(cell).is_none() && !may_be_range())?;
            zones.push(((row.place.row, at), zone));
            Some(time)
        });
        table.zones.extend(zones);
    }
    has_any
}

fn split(cell: &str) -> Option<(String, Written)> {
    let parts = ZONED.captures(cell)?;
    let number = |one, other| parts.get(one).or(parts.get(other)).and_then(|it| it.as_str().parse::<i64>().ok());
    let zone = match parts.get(2).map(|it| it.as_str().to_lowercase()).as_deref().map(str::as_bytes) {
        None => {
            let hours = number(3, 5).unwrap_or(0);
            Written::Offset(60 * hours + hours.signum() * number(4, 6).unwrap_or(0))
        }
        Some(b"mst") => Written::Region(America::Phoenix),
        Some([b'e', ..]) => Written::Region(America::New_York),
        Some([b'c', ..]) => Written::Region(America::Chicago),
        Some([b'm', ..]) => Written::Region(America::Denver),
        Some([b'p', ..]) => Written::Region(America::Los_Angeles),
        Some([b'h', ..]) => Written::Region(Pacific::Honolulu),
        Some(_) => Written::Region(America::Anchorage),
    };
    Some((parts[1].into(), zone))
}

/// A row's city, by the driver's name for it.
pub fn city_in<'a>(table: &Table, recipe: &'a Recipe, row: &'a Row) -> Option<&'a str> {
    let name = Some(recipe.cell(table, row, "city")).filter(|it| !it.is_empty());
    Some(recipe.renamed(name.or(recipe.fields.get("city")?.value.as_deref())?))
}

fn zone_of(city: &str) -> Option<&'static str> {
    let city = usual_name("city", city)?;
    ZONES.iter().find(|(_, cities)| cities.iter().any(|it| it == city)).map(|(zone, _)| zone.as_str())
}

/// Whose clock a row's times are put on.
#[derive(Clone, Copy)]
pub enum Clock<'a> {
    /// That of a zone which the row or the driver names.
    Named(&'a str),
    /// That of the row's city. It takes the driver's word to move a time there.
    OfCity(&'a str),
}

impl<'a> Clock<'a> {
    /// The driver has one zone for the whole file, so it does not move a time out of the city that its own row names.
    pub fn of(RowReader { table, row, recipe }: RowReader<'a>) -> Option<Self> {
        let start = &recipe.fields["started_at"];
        if let Some(zone) = start.zone_column.as_ref().map(|it| table.cell(row, it)).filter(|it| !it.is_empty()) {
            return Some(Self::Named(zone));
        }
        let given = start.zone.as_deref()?;
        let of_city = || city_in(table, recipe, row).and_then(zone_of);
        if !start.is_zone_told {
            return Some(Self::OfCity(of_city().filter(|_| !given.is_empty()).unwrap_or(given)));
        }
        // UTC says nothing of where a trip was.
        let is_placed = || claims(table, recipe, row).any(|it| recipe.has_several_zones || it != Written::Offset(0));
        let names_cities = recipe.column("city").is_some() && !recipe.own_columns;
        Some(match names_cities.then(of_city) {
            Some(Some(zone)) if zone != given && is_placed() && offsets(zone) != offsets(given) => Self::OfCity(zone),
            Some(None) if recipe.has_several_zones && is_placed() => Self::OfCity(given),
            _ => Self::Named(given),
        })
    }

    pub fn zone(self) -> &'a str {
        let (Self::Named(zone) | Self::OfCity(zone)) = self;
        zone
    }
}

/// The offsets and the zones that a row's times come with.
fn claims(table: &Table, recipe: &Recipe, row: &Row) -> impl Iterator<Item = Written> {
    ["started_at", "ended_at", "started_on"].into_iter().filter_map(|it| recipe.column(it)).filter_map(|column| {
        let taken_out = table.zones.get(&(row.place.row, table.find(column)?)).copied();
        taken_out.or_else(|| own_offset(table.cell(row, column)).map(Written::Offset))
    })
}

/// Whether a row's times come with any but UTC.
pub fn names_a_place(table: &Table, recipe: &Recipe, row: &Row) -> bool {
    claims(table, recipe, row).any(|it| it != Written::Offset(0))
}

/// In winter and in summer.
fn offsets(zone: &str) -> [Option<i64>; 2] {
    SEASONS.map(|it| Some(timestamp(it, Order::Month, Hint::Zone(zone)).ok()?.offset_minutes().into()))
}

/// A trip's start on its driver's clock, where its row names a zone of its own. One that is not its city's is the phone's or a
/// server's, or else the trip was in another city. Only the driver can tell which, unless it is UTC.
pub fn local_start(RowReader { table, row, recipe }: &RowReader, trip: &Trip) -> Result<Timestamp, Fault> {
    let (start, source) = (trip.started_at, &recipe.fields["started_at"]);
    // A time with no offset is as the clock showed it, in any zone.
    let moves_it =
        |it: &&String| !table.cell(row, it).is_empty() && own_offset(recipe.cell(table, row, recipe.timed())).is_some();
    let Some(column) = source.zone_column.as_ref().filter(moves_it) else { return Ok(start) };
    let shown_in = |zone| timestamp(&format!("{}Z", wall_text(instant(start))), Order::Month, Hint::Zone(zone));
    let (named, city) = (table.cell(row, column), &trip.city);
    let in_city = zone_of(city).map(shown_in).transpose()?;
    let why = match (in_city, source.zone.as_deref().filter(|it| !it.is_empty()), start.offset_minutes() == 0) {
        (Some(local), ..) if local.offset_minutes() == start.offset_minutes() => return Ok(start),
        (None, _, false) => return Ok(start),
        (_, Some(told), _) => return Ok(shown_in(told)?),
        (Some(local), None, true) => return Ok(local),
        (Some(_), None, false) => {
            format!("\"{named}\" is not the time zone of {city}, so the trip may be from another city")
        }
        (None, None, true) => format!("\"{named}\" is in UTC, and the time zone is not known"),
    };
    Err(Fault::from(why).under(Some(column), "started_at"))
}

/// Whether a table's cities may be in several zones. One that is not known may be anywhere.
pub fn are_several(table: &Table, recipe: &Recipe) -> bool {
    let cities = BTreeSet::from_iter(table.rows.iter().filter_map(|row| city_in(table, recipe, row)));
    BTreeSet::from_iter(cities.into_iter().map(|it| zone_of(it).unwrap_or(it))).len() > 1
}

/// The zones of a table's cities, if it has some and all are known.
pub fn of_cities(table: &Table, recipe: &Recipe) -> Option<BTreeSet<&'static str>> {
    let cities = BTreeSet::from_iter(table.rows.iter().filter_map(|row| city_in(table, recipe, row)));
    cities.into_iter().map(zone_of).collect::<Option<BTreeSet<_>>>().filter(|it| !it.is_empty())
}

/// Whether no start has an offset. The zone then moves only a time that names another region.
pub fn are_on_the_clock(table: &Table, recipe: &Recipe) -> bool {
    let has_offset =
        |row| [recipe.timed(), "started_on"].iter().any(|it| own_offset(recipe.cell(table, row, it)).is_some());
    table.zones.values().all(|it| matches!(it, Written::Region(_))) && !table.rows.iter().any(has_offset)
}

/// Whether some start has an offset that its city never has, as a phone or a server far away writes, and nothing says in
/// which zone it was driven.
pub fn are_foreign(table: &Table, recipe: &Recipe) -> bool {
    let claim = |row| {
        let offset = own_offset(recipe.cell(table, row, recipe.timed())).filter(|&it| it != 0)?;
        Some((city_in(table, recipe, row)?, offset))
    };
    let is_foreign = |(city, offset)| zone_of(city).is_some_and(|zone| !offsets(zone).contains(&Some(offset)));
    recipe.guessed
        && recipe.fields.get("started_at").is_some_and(|it| it.zone.is_none() && it.zone_column.is_none())
        && BTreeSet::from_iter(table.rows.iter().filter_map(claim)).into_iter().any(is_foreign)
}
