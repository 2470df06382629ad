//! Uber's payments file, added up by trip.

use std::collections::BTreeMap;
use std::iter::Sum;

use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};

use super::ImportError;
use super::table::Row;
use super::uber_sheet::{FILES, Sheet, signed_cents};
use crate::text::clock::wall_seconds;
use crate::text::pattern;

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Fares,
    Commission,
    Bonuses,
    Tips,
    PassedOn,
    Unknown,
}

/// Lines of a payments file, in cents and signed as they are there.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Sums {
    /// Before the commission.
    pub fares: i128,
    /// Negative.
    pub commission: i128,
    /// Promotions that were earned on a trip.
    pub bonuses: i128,
    /// Whenever they were given: each bears its trip's time.
    pub tips: i128,
    /// Tolls, taxes and cash in hand, which make the driver no richer or poorer.
    pub passed_on: i128,
    /// Lines of no known kind.
    pub unknown: i128,
}

impl Sums {
    /// What the driver earned.
    pub fn earned(&self) -> i128 {
        self.fares + self.commission + self.bonuses + self.tips
    }

    fn of_kind(&mut self, kind: Kind) -> &mut i128 {
        match kind {
            Kind::Fares => &mut self.fares,
            Kind::Commission => &mut self.commission,
            Kind::Bonuses => &mut self.bonuses,
            Kind::Tips => &mut self.tips,
            Kind::PassedOn => &mut self.passed_on,
            Kind::Unknown => &mut self.unknown,
        }
    }
}

impl Sum for Sums {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self {
            fares: a.fares + b.fares,
            commission: a.commission + b.commission,
            bonuses: a.bonuses + b.bonuses,
            tips: a.tips + b.tips,
            passed_on: a.passed_on + b.passed_on,
            unknown: a.unknown + b.unknown,
        })
    }
}

/// The lines that share one moment, which is when the trip was ordered.
#[derive(Clone, Copy, Default)]
pub struct Payment<'a> {
    pub at: i64,
    /// That of its first line.
    pub row: usize,
    pub sums: Sums,
    pub city: &'a str,
    pub currency: &'a str,
    pub is_delivery: bool,
    pub has_vat: bool,
    /// The name of a line that might or might not be pay.
    pub stranger: Option<&'a str>,
}

/// By their moments. One line that cannot be read might belong to any trip, so it spoils them all.
pub fn read<'a>(sheet: &Sheet<'a>) -> Result<BTreeMap<i64, Payment<'a>>, ImportError> {
    let kinds: Vec<_> = FILES.kinds.iter().map(|(kind, text)| (*kind, pattern(text))).collect();
    let delivery = pattern(&FILES.delivery);
    let meaning = |(category, name): &(&str, &str)| {
        let label = format!("{category} {name}").to_lowercase();
        let kind = kinds.iter().find(|(_, fits)| fits.is_match(&label)).map_or(Kind::Unknown, |&(kind, _)| kind);
        (kind, delivery.is_match(&label), label.ends_with(".vat"))
    };
    let (mut payments, mut meanings) = (BTreeMap::new(), HashMap::new());
    for row in without_copies(sheet) {
        let cell = |column| sheet.cell(row, column);
        let line = sheet
            .table
            .check_width(row)
            .and_then(|()| Ok((wall_seconds(cell("paid"))?, signed_cents(cell("amount"))?)));
        let (at, cents) = line.map_err(|why| ImportError::Payment { row: row.place.row, why })?;
        let (name, currency) = (cell("classification"), cell("currency"));
        let (kind, is_delivery, is_vat) = *meanings.entry((cell("category"), name)).or_insert_with_key(meaning);

        let fresh = Payment { at, row: row.place.row, city: cell("city"), currency, ..Payment::default() };
        let payment = payments.entry(at).or_insert(fresh);
        *payment.sums.of_kind(kind) += cents;
        payment.is_delivery |= is_delivery;
        payment.has_vat |= is_vat;
        if (kind == Kind::Unknown && cents != 0) || currency != payment.currency {
            payment.stranger.get_or_insert(name);
        }
    }
    Ok(payments)
}

/// Two equal lines may both have been paid. But if most lines of a moment come again, two exports were pasted
/// together. A late tip or an adjustment may be in only one of them.
fn without_copies<'a>(sheet: &Sheet<'a>) -> Vec<&'a Row> {
    let mut by_moment = HashMap::<_, Vec<_>>::new();
    sheet.table.rows.iter().for_each(|row| by_moment.entry(sheet.cell(row, "paid")).or_default().push(row));
    let once = |lines: Vec<&'a Row>| {
        let mut counts = HashMap::<_, usize>::new();
        lines.iter().for_each(|row| *counts.entry(&row.cells).or_default() += 1);
        let is_tip = |row: &Row| sheet.cell(row, "classification").ends_with("tip");
        let mut usual =
            Vec::from_iter(lines.iter().filter(|row| !is_tip(row)).map(|row| (counts[&row.cells], &row.cells)));
        usual.sort_unstable();
        usual.dedup();
        let times = usual.get(usual.len().saturating_sub(1) / 2).map_or(1, |it| it.0);
        counts.values_mut().for_each(|count| *count = count.div_ceil(times));
        let is_left =
            |row: &&Row| counts.get_mut(&row.cells).is_some_and(|it| std::mem::replace(it, it.saturating_sub(1)) > 0);
        Vec::from_iter(lines.into_iter().filter(is_left))
    };
    let mut rows = Vec::from_iter(by_moment.into_values().flat_map(once));
    rows.sort_by_key(|row| row.place.row);
    rows
}
