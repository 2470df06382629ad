//! What headings and cells look like, by the patterns of `recipes/`.

use std::sync::LazyLock;

use foldhash::HashMap;
use regex::Regex;
use serde::Deserialize;

use super::memo::Memo;
use super::{embedded, pattern};

#[derive(Deserialize)]
pub struct Headings {
    /// Each field in turn takes a column that is still free, by the first of its patterns that fits any. `{unit}` stands for
    /// the names of its units.
    pub fields: Vec<(String, Vec<String>)>,
    /// Patterns for what else a heading may say.
    says: HashMap<String, String>,
    /// The codes, names and signs of other currencies.
    pub other_money: String,
}

#[derive(Deserialize)]
pub struct Cells {
    /// Patterns for a cell in lower case.
    looks: HashMap<String, String>,
    /// Patterns and their replacements, which in turn bring a date or a time to one spelling.
    pub rewrites: Vec<(String, String)>,
    /// The names of each.
    pub months: Vec<Vec<String>>,
    /// The same, from Monday on.
    pub weekdays: Vec<Vec<String>>,
    pub formats: Formats,
}

/// Patterns for a spreadsheet's number formats.
#[derive(Deserialize)]
pub struct Formats {
    /// What is no code: text, padding, colours and locales.
    pub literals: String,
    /// These in turn leave what is shown round a number, with a # in its place.
    pub rewrites: Vec<(String, String)>,
}

type Names = (Vec<(String, Regex)>, Memo<Option<&'static str>>);

pub static HEADINGS: LazyLock<Headings> = LazyLock::new(|| embedded(include_str!("../../recipes/headings.json")));
pub static CELLS: LazyLock<Cells> = LazyLock::new(|| embedded(include_str!("../../recipes/cells.json")));
static SAYS: LazyLock<HashMap<&str, (Regex, Memo<bool>)>> = LazyLock::new(|| {
    compiled(&HEADINGS.says).into_iter().map(|(what, fits)| (what, (fits, Memo::default()))).collect()
});
static LOOKS: LazyLock<HashMap<&str, Regex>> = LazyLock::new(|| compiled(&CELLS.looks));
/// For each field that is a choice, its usual values, each with a pattern for the slugs that mean it.
static NAMES: LazyLock<HashMap<String, Names>> = LazyLock::new(|| {
    let fields: HashMap<String, Vec<(String, String)>> = embedded(include_str!("../../recipes/names.json"));
    let whole = |(name, text)| (name, pattern(&format!("^({text})$")));
    fields
        .into_iter()
        .map(|(field, names)| (field, (names.into_iter().map(whole).collect(), Memo::default())))
        .collect()
});
static OTHER_MONEY: LazyLock<Regex> = LazyLock::new(|| pattern(&format!("(^| )({})( |$)", HEADINGS.other_money)));
static CURRENCY: LazyLock<Regex> = LazyLock::new(|| pattern(&format!("^(usd|{})$", HEADINGS.other_money)));
static HUMP: LazyLock<Regex> = LazyLock::new(|| pattern("([a-z])([A-Z])"));
static WORD: LazyLock<Regex> = LazyLock::new(|| pattern("[a-z0-9à-ž]+|[%$£¥฿₠-₿]"));

fn compiled(patterns: &HashMap<String, String>) -> HashMap<&str, Regex> {
    patterns.iter().map(|(name, text)| (name.as_str(), pattern(text))).collect()
}

/// Reads a text in lower case. That is done to every cell, so a short one is not copied to the heap.
pub fn in_lower<T>(text: &str, read: impl FnOnce(&str) -> T) -> T {
    let mut room = [0; 64];
    let Some(copy) = room.get_mut(..text.len()).filter(|_| text.is_ascii()) else { return read(&text.to_lowercase()) };
    copy.iter_mut().zip(text.bytes()).for_each(|(to, from)| *to = from.to_ascii_lowercase());
    read(str::from_utf8(copy).expect("it is ASCII"))
}

/// Whether it has only digits, marks and dollar signs, as most amounts have.
pub fn is_plain_figure(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit() || b"$.,".contains(&it))
}

/// A heading as lower-case words: "TripDistance (km)" is "trip distance km".
pub fn words(heading: &str) -> String {
    let parted = HUMP.replace_all(heading, "$1 $2").to_lowercase();
    WORD.find_iter(&parted).map(|it| it.as_str()).collect::<Vec<_>>().join(" ")
}

/// A name as the charter would spell it.
pub fn slug(name: &str) -> String {
    let lower = name.to_lowercase();
    lower.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).collect::<Vec<_>>().join("-")
}

/// Whether a heading fits a pattern of `headings.json`.
pub fn says(heading: &str, what: &str) -> bool {
    let (fits, memo) = &SAYS[what];
    memo.of(heading, || fits.is_match(&words(heading)))
}

/// Whether a cell fits a pattern of `cells.json`.
pub fn looks(cell: &str, what: &str) -> bool {
    in_lower(cell, |cell| LOOKS[what].is_match(cell))
}

/// Whether a cell is a number, or has dollars in it. 5pm is none.
pub fn is_amount(cell: &str) -> bool {
    looks(cell, "number") && !looks(cell, "half_day") || looks(cell, "dollars")
}

/// Whether a heading is that of a share or a rate, such as $/mile.
pub fn is_rate(heading: &str) -> bool {
    says(&heading.replace('/', " per "), "rate")
}

/// Whether its cells are the rates, too. Under "Commission (25%)" they are amounts.
pub fn is_bare_rate(heading: &str) -> bool {
    is_rate(heading) && !looks(heading, "digit")
}

pub fn names_other_money(text: &str) -> bool {
    static MEMO: LazyLock<Memo<bool>> = LazyLock::new(Memo::default);
    MEMO.of(text, || OTHER_MONEY.is_match(&words(text)))
}

/// The same, where it is hardly by chance. RON is money, but Ron is a name, and so it is in RON'S TRIPS.
pub fn speaks_of_other_money(text: &str) -> bool {
    let is_shouted = text.contains(' ') && text == text.to_uppercase();
    let is_code =
        |word: &str| !is_shouted && text.contains(&(word.to_uppercase() + if word.len() == 3 { "" } else { "$" }));
    let is_abbreviation =
        |word: &str| word.len() == 3 && word.is_ascii() && text.contains(' ') && !text.contains(&format!("({word})"));
    // Sterling is a town, in a line that places it or has nothing to do with money.
    let is_about_money = || ["money", "figures"].iter().any(|it| says(text, it));
    let is_town =
        |word: &str| looks(word, "town") && !text.contains(word) && (looks(text, "placed_town") || !is_about_money());
    let all = words(text);
    let all = Vec::from_iter(all.split(' '));
    let is_telling = |&at: &usize| {
        let is_placed = at > 0 && ["in", "en"].contains(&all[at - 1]) && !is_town(all[at])
            || all.get(at + 1).is_some_and(|it| it.starts_with("dollar"));
        is_placed || is_code(all[at]) || !looks(all[at], "everyday_word") && !is_abbreviation(all[at])
    };
    OTHER_MONEY.is_match(&Vec::from_iter((0..all.len()).filter(is_telling).map(|at| all[at])).join(" "))
}

/// The usual name of a city, a platform, a service or a status: "Chicago, IL" is chicago.
pub fn usual_name(field: &str, text: &str) -> Option<&'static str> {
    let (names, memo) = &NAMES[field];
    memo.of(text, || {
        let slug = slug(text);
        names.iter().find(|(_, fits)| fits.is_match(&slug)).map(|(name, _)| name.as_str())
    })
}

/// Whether a cell is a currency and nothing else. Bob is a name, and BOB is Bolivia's money.
pub fn is_a_currency(cell: &str) -> bool {
    let is_name = cell.len() <= 3 && cell != cell.to_uppercase() && cell != cell.to_lowercase();
    !is_name && CURRENCY.is_match(&words(cell))
}

/// Whether a heading or a cell speaks of a trip that fell through.
pub fn is_undone(text: &str) -> bool {
    looks(text, "undone") || looks(&words(text), "undone") || usual_name("status", text) == Some("not-completed")
}

/// Whether a cell makes statuses of its whole column, whatever the other words. A state that is no place is a trip's.
pub fn shows_statuses(heading: &str, cell: &str) -> bool {
    looks(cell, "completed") && !(says(heading, "remarks") && words(cell) == "done")
        || says(heading, "state") && !looks(cell, "region")
}

/// Whether a heading is for marking the trips that fell through.
pub fn heads_undone(heading: &str) -> bool {
    says(heading, "undone") || is_undone(heading)
}

/// Whether a trip was completed, by a yes or a no under a heading that is itself a status, such as "Was cancelled?".
pub fn answers_heading(heading: &str, cell: &str) -> Option<bool> {
    let is_yes = looks(cell, "yes");
    (is_yes || looks(cell, "no")).then_some(())?;
    let heading = words(heading);
    let status = usual_name("status", heading.trim_start_matches("is ").trim_start_matches("was "))?;
    Some(is_yes == (status == "completed"))
}

/// Whether a status says that its trip was completed. Only the driver can say that a yes or a mark does.
pub fn is_completed(heading: &str, status: &str) -> Option<bool> {
    let answer = answers_heading(heading, status).filter(|&is_done| !is_done || looks(status, "no"));
    answer.or_else(|| usual_name("status", status).map(|it| it == "completed"))
}

/// Whether over half pass.
pub fn most<T>(all: &[T], passes: impl Fn(&T) -> bool) -> bool {
    2 * all.iter().filter(|it| passes(it)).count() > all.len()
}
