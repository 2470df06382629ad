//! What a table and its cities say of the time zone.

use std::collections::{BTreeSet, HashMap};
use std::sync::LazyLock;

use ledgerline_query::{Timestamp, Trip};
use regex::Regex;

use super::consent::Inference;
use super::row::{Fault, RowReader};
use super::table::Row;
use super::{Recipe, Table, ranges};
use crate::text::clock::{Hint, Order, Season, Written, own_offset, shown_in, time_of_day, timestamp};
use crate::text::words::{says, slug, usual_name, words};
use crate::text::{embedded, pattern};

const SEASONS: [&str; 2] = ["2024-01-01 12:00", "2024-07-01 12:00"];

/// The usual cities, by their time zones. All are in the United States.
static ZONES: LazyLock<HashMap<String, Vec<String>>> =
    LazyLock::new(|| embedded(include_str!("../../recipes/zones.json")));

/// Other cities of the United States. Some have namesakes, so this gives no trip its zone, and only spares a question.
static TOWNS: LazyLock<HashMap<String, Vec<String>>> =
    LazyLock::new(|| embedded(include_str!("../../recipes/towns.json")));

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

/// Gives a time with no zone of its own the one that its row has in a column of zones, and notes those that headings name.
pub fn take_from_elsewhere(table: &mut Table, ignored: &[String]) {
    let called = |name: &str| Some(split(&format!("12:00 {name}"))?.1);
    let with_zones = |heading: &String| {
        let is_read = says(heading, "zone") && !ignored.iter().any(|it| it.eq_ignore_ascii_case(heading));
        let names = BTreeSet::from_iter(is_read.then(|| table.filled(heading))?);
        let zones: HashMap<_, _> = names.into_iter().map(|it| Some((it, called(it)?))).collect::<Option<_>>()?;
        Some((heading.clone(), zones))
    };
    let (column, zones) = table.header.iter().find_map(with_zones).unwrap_or_default();
    let (mut found, mut of_headings) = (Vec::new(), Vec::new());
    let mut agrees = !zones.is_empty();
    for (at, heading) in table.header.iter().enumerate().filter(|(_, it)| **it != column) {
        let last_word = words(heading).trim_end_matches(" time").rsplit(' ').next().and_then(called);
        let headed = last_word.filter(|it| matches!(it, Written::Region(..)));
        of_headings.extend(headed.map(|zone| (at, zone)));
        let rows = table.rows.iter().take_while(|_| !zones.is_empty());
        for row in rows.filter(|row| time_of_day(row.cells.get(at)).is_some()) {
            let place = (row.place.row, at);
            let own = table.zones.get(&place).copied().or_else(|| own_offset(row.cells.get(at)).map(Written::Offset));
            let beside = zones.get(table.cell(row, &column)).copied();
            agrees &=
                own.or(headed).zip(beside).is_none_or(|(one, other)| one.in_any_season() == other.in_any_season());
            found.extend(beside.filter(|_| own.is_none()).map(|zone| (place, zone)));
        }
    }
    table.zones.extend(found);
    table.heading_zones.extend(of_headings);
    table.zone_column = agrees.then_some(column);
}

fn split(cell: &str) -> Option<(String, Written)> {
    let parts = ZONED.captures(cell)?;
    let Some(name) = parts.get(2).map(|it| it.as_str().to_lowercase()) else {
        let number = |one, other| parts.get(one).or(parts.get(other)).and_then(|it| it.as_str().parse::<i64>().ok());
        let hours = number(3, 5).unwrap_or(0);
        return Some((parts[1].into(), Written::Offset(60 * hours + hours.signum() * number(4, 6).unwrap_or(0))));
    };
    let region = match name.as_bytes() {
        b"mst" => "America/Phoenix",
        [b'e', ..] => "America/New_York",
        [b'c', ..] => "America/Chicago",
        [b'm', ..] => "America/Denver",
        [b'p', ..] => "America/Los_Angeles",
        [b'h', ..] => "Pacific/Honolulu",
        _ => "America/Anchorage",
    };
    let seasons = [("st", "standard", Season::Winter), ("dt", "daylight", Season::Summer)];
    let season = seasons.into_iter().find(|(end, word, _)| name.ends_with(end) || name.contains(word));
    Some((parts[1].into(), Written::Region(region, season.map(|it| it.2))))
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

/// The zone that a city's offsets are held to.
fn likely_zone(city: &str) -> Option<&'static str> {
    let of_town = |name: String| TOWNS.iter().find(|(_, towns)| towns.contains(&name)).map(|(zone, _)| zone.as_str());
    zone_of(city).or_else(|| of_town(slug(city)))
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

/// The offsets and the zones that a row's times come with, in their cells or their headings.
fn claims(table: &Table, recipe: &Recipe, row: &Row) -> impl Iterator<Item = Written> {
    ["started_at", "ended_at", "started_on"].into_iter().filter_map(|it| recipe.column(it)).filter_map(|column| {
        let (at, cell) = (table.find(column)?, table.cell(row, column));
        let is_headed = |_: &Written| time_of_day(cell).is_some() && !recipe.consent.is_refused(Inference::HeadingZone);
        let headed = || table.heading_zones.get(&at).copied().filter(is_headed);
        let taken_out = table.zones.get(&(row.place.row, at)).copied();
        taken_out.or_else(|| own_offset(cell).map(Written::Offset)).or_else(headed)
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
    // Some programs write one offset all the year round, beside the right time.
    if goes_by_offsets(recipe)
        && let Some(local) = likely_zone(&trip.city).map(|it| shown_in(start, it)).transpose()?
    {
        let has_moved = local.offset_minutes() != start.offset_minutes();
        return Ok(if has_moved && recipe.consent.allows(Inference::OtherSeason, row.place.row) {
            local
        } else {
            start
        });
    }
    // A time with no offset is as the clock showed it, in any zone.
    let moves_it =
        |it: &&String| !table.cell(row, it).is_empty() && own_offset(recipe.cell(table, row, recipe.timed())).is_some();
    let Some(column) = source.zone_column.as_ref().filter(moves_it) else { return Ok(start) };
    let shown_in = |zone| shown_in(start, zone);
    let (named, city) = (table.cell(row, column), &trip.city);
    let in_city = zone_of(city).map(shown_in).transpose()?;
    let why = match (in_city, source.zone.as_deref().filter(|it| !it.is_empty()), start.offset_minutes() == 0) {
        (Some(local), ..) if local.offset_minutes() == start.offset_minutes() => return Ok(start),
        (_, Some(told), _) => return Ok(shown_in(told)?),
        (None, None, false) => return Ok(start),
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
    table.zones.values().all(|it| matches!(it, Written::Region(..))) && !table.rows.iter().any(has_offset)
}

/// Whether nothing but their own offsets says on which clock the times of some notes are.
fn goes_by_offsets(recipe: &Recipe) -> bool {
    recipe.guessed && recipe.fields.get("started_at").is_some_and(|it| it.zone.is_none() && it.zone_column.is_none())
}

/// Whether only the driver can say in which zone some trip was driven. A phone or a server far away writes an offset that the city never
/// has. In a city whose zone is not known, any offset may be such, and so may one of a column's several zones.
pub fn are_foreign(table: &Table, recipe: &Recipe) -> bool {
    let claim = |row| Some((city_in(table, recipe, row)?, own_offset(recipe.cell(table, row, recipe.timed()))?));
    let untold = recipe.fields.get("started_at").filter(|it| it.zone.is_none());
    if let Some(column) = untold.and_then(|it| it.zone_column.as_ref()) {
        let unplaced =
            table.rows.iter().filter(|row| city_in(table, recipe, row).is_some_and(|it| zone_of(it).is_none()));
        let named = unplaced.filter_map(|row| Some((claim(row)?.0, table.cell(row, column))));
        let clocks = BTreeSet::from_iter(BTreeSet::from_iter(named).into_iter().map(|(city, it)| (city, offsets(it))));
        let clocks = Vec::from_iter(clocks.into_iter().filter(|(_, [winter, _])| winter.is_some_and(|it| it != 0)));
        return clocks.windows(2).any(|it| it[0].0 == it[1].0);
    }
    let is_foreign =
        |(city, offset)| offset != 0 && likely_zone(city).is_none_or(|it| !offsets(it).contains(&Some(offset)));
    goes_by_offsets(recipe) && BTreeSet::from_iter(table.rows.iter().filter_map(claim)).into_iter().any(is_foreign)
}
