//! The columns that a file has beside Ledgerline's own. Most do no harm, but money or a status would be lost unnoticed.

use crate::columns::{Positions, Record};
use crate::import::{is_completed, is_rate, looks, says};

/// A column that is not read, and whose heading names money or a status.
#[derive(Clone)]
pub(crate) struct Extra {
    pub position: usize,
    pub heading: String,
    is_status: bool,
    is_money: bool,
    is_total: bool,
    /// The last value that was found harmless. Patterns are slow beside reading a row.
    harmless: String,
}

impl Extra {
    pub fn all(header: &[String], read: &Positions) -> Vec<Self> {
        let extra = |(position, heading): (usize, &String)| {
            let is_any = |sayings: &[&str]| sayings.iter().any(|it| says(heading, it));
            let is_total = says(heading, "total") && !is_any(&["length", "harmless", "count", "numbering"]);
            let is_money = (is_total || says(heading, "money")) && !is_rate(heading) && !is_any(&["label", "kind"]);
            let is_status = says(heading, "status");
            Self { position, heading: heading.clone(), is_status, is_money, is_total, harmless: String::new() }
        };
        let unread = header.iter().enumerate().filter(|&(position, _)| !read.contains(&Some(position)));
        unread.map(extra).filter(|it| it.is_money || it.is_status).collect()
    }

    /// Whether its value in a row could change that trip.
    pub fn matters(&mut self, value: &str, record: &Record) -> bool {
        if value.is_empty() || value == self.harmless || self.is_total && is_sum(value, record) {
            return false;
        }
        // A time of completion says no more than the row does. A time of cancellation does.
        let is_time = || looks(value, "digit") && !says(&self.heading, "undone");
        let matters = !looks(value, "nothing")
            && (self.is_status && !is_completed(&self.heading, value).unwrap_or_else(is_time)
                || self.is_money && !looks(value, "zero") && (looks(value, "number") || looks(value, "dollars")));
        if !matters {
            value.clone_into(&mut self.harmless);
        }
        matters
    }
}

/// Whether it is what the trip earned, in cents or in dollars.
fn is_sum(value: &str, record: &Record) -> bool {
    let both = value.trim_start_matches('$').parse::<f64>().ok().zip(record.earned());
    both.is_some_and(|(total, cents)| [total, (100.0 * total).round()].contains(&f64::from(cents)))
}
