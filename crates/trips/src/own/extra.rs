//! The columns that a file has beside Ledgerline's own. Most do no harm, but money or a status would be lost unnoticed.

use std::collections::HashSet;

use super::columns::{Positions, Record};
use super::unknown::Unknown;
use crate::text::clock::time_of_day;
use crate::text::words::{
    answers_heading, heads_undone, is_a_currency, is_bare_rate, is_completed, is_undone, looks, says, shows_statuses,
    speaks_of_other_money, words,
};

/// So many harmless values of a column are remembered. Patterns are slow beside reading a row.
const MOST_REMEMBERED: usize = 4096;
/// After so many other words, one that spells a currency does so by chance, as an airport's code may.
const MOST_BESIDE_CURRENCY: usize = 8;

/// A column that is not read.
#[derive(Clone, Default)]
pub(crate) struct Extra {
    pub position: usize,
    pub heading: String,
    /// Whether it says which trips were completed, by its heading or any value.
    is_status: bool,
    /// Whether it marks those that were not.
    is_undone: bool,
    is_money: bool,
    is_total: bool,
    /// Whether it names currencies, by its heading or a value.
    is_currency: bool,
    has_gaps: bool,
    /// Whether some status is a figure or a yes. That sets no row apart, so long as all have the same.
    has_code: bool,
    harmless: HashSet<String>,
    unknown: Option<Unknown>,
}

impl Extra {
    pub fn all(header: &[String], read: &Positions) -> Vec<Self> {
        let extra = |(position, heading): (usize, &String)| {
            let is_any = |sayings: &[&str]| sayings.iter().any(|it| says(heading, it));
            let is_total = says(heading, "total") && !is_any(&["length", "harmless", "count", "numbering"]);
            let is_money =
                (is_total || says(heading, "money")) && !is_bare_rate(heading) && !is_any(&["label", "kind"]);
            let is_status = (says(heading, "status") || answers_heading(heading, "yes").is_some())
                && !is_any(&["count", "measure"]);
            let is_undone = heads_undone(heading) && !says(heading, "no_money");
            let is_currency = says(heading, "currency");
            Self {
                position,
                heading: heading.clone(),
                is_currency,
                is_status,
                is_undone,
                is_money,
                is_total,
                unknown: Unknown::of(heading, position).filter(|_| !is_status && !is_undone),
                ..Self::default()
            }
        };
        header.iter().enumerate().filter(|&(position, _)| !read.contains(&Some(position))).map(extra).collect()
    }

    /// Whether its value in the next row could change that trip, or shows that an earlier gap could.
    pub fn matters(&mut self, value: &str, record: &Record) -> bool {
        let is_headed = self.is_status || self.is_undone || self.is_money || self.is_currency;
        let is_known = self.harmless.contains(value);
        let is_own_sum = || self.is_total && is_sum(value, record);
        if value.is_empty() || is_headed && !is_known && looks(value, "nothing") {
            self.has_gaps = true;
        } else if !is_known && (is_headed || !is_figures(value)) && !is_own_sum() {
            self.is_currency |=
                self.harmless.len() <= MOST_BESIDE_CURRENCY && is_plainly_currency(&self.heading, value);
            if !self.is_status && !self.is_undone && shows_statuses(&self.heading, value) && !looks(value, "nothing") {
                self.is_status = true;
                if self.harmless.iter().any(|earlier| self.tells(earlier)) {
                    return true;
                }
            }
            let is_code = self.is_status && !self.is_undone && !self.is_money && is_code(value);
            match self.tells(value) {
                true if is_code => self.has_code = true,
                true => return true,
                false => {}
            }
            if self.harmless.len() < MOST_REMEMBERED {
                self.harmless.insert(value.into());
            }
        }
        let is_uneven = self.has_gaps && !self.harmless.is_empty() || self.has_code && self.harmless.len() > 1;
        // A word that is known to be a status makes the column one.
        let unknown = self.unknown.as_mut().filter(|_| !self.is_status);
        self.is_status && !self.is_undone && is_uneven || unknown.is_some_and(|it| it.matters(value))
    }

    fn tells(&self, value: &str) -> bool {
        // A time of completion says no more than the row does. A zero may be a no, and a small number a status's code.
        let is_figure = |it: f64| it > 1e6 || it >= 10.0 && !says(&self.heading, "coded");
        let is_time =
            || time_of_day(value).is_some() || looks(value, "date") || value.parse::<f64>().is_ok_and(is_figure);
        let is_done = || {
            let heading = words(&self.heading);
            let asked = ["trip ", "ride ", "order ", "delivery "].iter().find_map(|it| heading.strip_prefix(it));
            answers_heading(asked.unwrap_or(&heading), value).or_else(|| is_completed(&heading, value))
        };
        let is_other_matter =
            || says(&self.heading, "other_matter") && matches!(&*words(value), "pass" | "passed" | "expired");
        let is_money = self.is_money || value.starts_with('$') && !is_bare_rate(&self.heading);
        is_undone(value) && !is_other_matter()
            || self.is_undone && !looks(value, "no") && !looks(value, "zero")
            || self.is_status && !self.is_undone && !is_done().unwrap_or_else(is_time)
            || self.is_currency && !["us_money", "nothing", "zero"].iter().any(|it| looks(value, it))
            || is_money && !looks(value, "zero") && (looks(value, "number") || looks(value, "dollars"))
    }
}

/// Whether it is a currency and hardly anything else. Under a heading for names or languages, ron and fr are not.
fn is_plainly_currency(heading: &str, value: &str) -> bool {
    let is_for_names = || ["describes", "label", "named"].iter().any(|it| says(heading, it));
    let is_some_dollar =
        value.strip_suffix('$').is_some_and(|it| (1..=3).contains(&it.len()) && it.chars().all(char::is_alphabetic));
    is_some_dollar && !is_for_names()
        || is_a_currency(value) && (!is_for_names() || looks(value, "us_money") || speaks_of_other_money(value))
}

fn is_code(value: &str) -> bool {
    looks(value, "yes") || value.parse::<u32>().is_ok_and(|it| it > 0)
}

/// Whether it is a number, a time or an id in hexadecimal, and so no word.
fn is_figures(value: &str) -> bool {
    value.bytes().any(|it| it.is_ascii_digit())
        && value.bytes().all(|it| it.is_ascii_hexdigit() || b"TZ+-.:/ ".contains(&it))
}

/// Whether it is what the trip earned, in cents or in dollars.
fn is_sum(value: &str, record: &Record) -> bool {
    let both = value.trim_start_matches('$').parse::<f64>().ok().zip(record.earned());
    both.is_some_and(|(total, cents)| [total, (100.0 * total).round()].contains(&f64::from(cents)))
}
