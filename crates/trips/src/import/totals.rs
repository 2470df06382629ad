//! Holding what was read to a table's own totals: a column that adds up each row, and rows that add up each column.

use super::amount::signed_in;
use super::table::Row;
use super::{ImportError, Recipe, Source, Table};
use crate::text::words::{says, usual_name};

pub const EARNED: [&str; 3] = ["base_pay_cents", "tip_cents", "bonus_cents"];
/// Each field that the pay may include, with the question whether it does.
const INCLUDED: [(&str, &str); 2] = [("tip_cents", "pay_has_tips"), ("bonus_cents", "pay_has_bonus")];
/// Each part may have been rounded by itself.
pub const SLACK_CENTS: i128 = 2;
/// So many amounts that are not pay may account for a total, in any combination.
const MOST_IGNORED: usize = 10;

/// Cents as people write them.
pub fn dollars(cents: i128) -> String {
    format!("{}${}.{:02}", if cents < 0 { "-" } else { "" }, cents.abs() / 100, cents.abs() % 100)
}

fn total(table: &Table, recipe: &Recipe, row: &Row) -> Option<i128> {
    recipe.fields.get("total_cents").filter(|it| !it.cell(table, row).is_empty())?.sum(table, row, "total_cents")
}

/// Whether a row's pay, tip and bonus come to its total as they stand, which shows that the pay includes neither.
pub fn adds_up(table: &Table, recipe: &Recipe, row: &Row) -> Option<bool> {
    let total = total(table, recipe, row)?;
    let parts = EARNED.iter().map(|&field| recipe.fields.get(field)?.sum(table, row, field));
    Some((parts.sum::<Option<i128>>()? - total).abs() <= SLACK_CENTS)
}

/// Whether that shows a column to come on top of the pay: some row with an amount in it adds up, and no row fails to.
pub fn show_apart(table: &Table, recipe: &Recipe, part: &Source) -> bool {
    let sums = Vec::from_iter(table.rows.iter().filter_map(|row| Some((row, adds_up(table, recipe, row)?))));
    let has_amount = |row| part.term(table, row, "cents").is_ok_and(|it| it.abs() > SLACK_CENTS);
    sums.iter().all(|it| it.1) && sums.iter().any(|it| has_amount(it.0))
}

/// Whether some row shows that, and no ignored amount could square its total with the driver's word that the pay includes more.
pub fn overrule(table: &Table, recipe: &Recipe) -> bool {
    let said = Vec::from_iter(INCLUDED.iter().filter(|it| recipe.answer(it.1) == Some(true)).map(|it| it.0));
    table.rows.iter().filter(|row| !said.is_empty() && adds_up(table, recipe, row) == Some(true)).any(|row| {
        let included: i128 = said.iter().flat_map(|&it| recipe.fields[it].term(table, row, it)).sum();
        total(table, recipe, row).is_some_and(|it| check_row(table, recipe, row, it - included).is_err())
    })
}

/// Whether it is money that came by hand, which no figure of an app includes.
fn is_cash(part: &Source) -> bool {
    !part.is_subtracted && part.column.as_deref().is_some_and(|it| says(it, "cash"))
}

/// Pay that is said to include tips, where the only ones are added, may include those or others that the file does not give.
pub fn check_included(table: &Table, recipe: &Recipe) -> Result<(), ImportError> {
    for (field, question) in INCLUDED {
        let mut added = recipe.fields.get(field).filter(|it| it.column.is_none()).into_iter().flat_map(|it| &it.plus);
        if recipe.answer(question) == Some(true)
            && let Some(part) = added.find(|it| !is_cash(it) && !show_apart(table, recipe, it))
            && let Some(column) = part.column.clone()
        {
            return Err(ImportError::MayBeIncluded { column, field, question });
        }
    }
    Ok(())
}

/// A column is taken off whichever sign it is written with, so it must keep to one. The other would be a refund.
pub fn check_signs(table: &Table, recipe: &Recipe) -> Result<(), ImportError> {
    for (field, source) in &recipe.fields {
        for part in source.plus.iter().filter(|it| it.is_subtracted) {
            let written = Source { is_subtracted: false, ..part.clone() };
            let has =
                |sign| table.rows.iter().any(|row| written.term(table, row, field).is_ok_and(|it| it.signum() == sign));
            if has(1) && has(-1) {
                return Err(ImportError::BothSigns(written.column.unwrap_or_default()));
            }
        }
    }
    Ok(())
}

/// A row's total must be what its trip earned, give or take what the driver has said is not pay, such as tolls.
/// It need not have the cash that they have added. What an app keeps back from its payout is never pay.
pub fn check_row(table: &Table, recipe: &Recipe, row: &Row, earned: i128) -> Result<(), ImportError> {
    let Some(total) = total(table, recipe, row) else { return Ok(()) };
    let unit = recipe.fields["total_cents"].unit.as_deref();
    let added = EARNED
        .iter()
        .filter_map(|&it| recipe.fields.get(it))
        .flat_map(|it| &it.plus)
        .filter(|it| it.is_told && is_cash(it));
    let column = recipe.column("total_cents").unwrap_or_default();
    let is_kept_back = total < earned && says(column, "payout") && added.clone().next().is_none();
    let apart = recipe.ignored.iter().filter(|_| !is_kept_back).chain(added.flat_map(|it| &it.column));
    let ignored = apart.filter_map(|it| signed_in(table, table.cell(row, it), "cents", unit).ok());
    let mut gaps = vec![total - earned];
    for amount in ignored.filter(|&it| it != 0).take(MOST_IGNORED) {
        gaps = gaps.iter().flat_map(|gap| [*gap, gap - amount, gap + amount]).collect();
    }
    if gaps.iter().any(|gap| gap.abs() <= SLACK_CENTS) {
        return Ok(());
    }
    Err(ImportError::Total {
        row: row.place.row,
        column: column.into(),
        stated: dollars(total),
        found: dollars(earned),
    })
}

/// A row of totals must add up the rows since an earlier one or the start of a day, or else the whole table, or all the rows
/// of an app that it names.
pub fn check_columns(table: &Table, recipe: &Recipe) -> Result<(), ImportError> {
    let sources = EARNED.iter().chain(&["total_cents"]).filter_map(|&field| recipe.fields.get(field));
    for part in sources.flat_map(|source| source.parts()).filter(|_| !table.totals.is_empty()) {
        // As in a spreadsheet, text adds nothing.
        let amount = |row| part.term(table, row, "cents").unwrap_or(0);
        let whole: i128 = table.rows.iter().map(amount).sum();
        let mut rows = table.rows.iter().peekable();
        let (mut so_far, mut earlier) = (0, std::collections::BTreeSet::from([0]));
        let mut day = "";
        for totals in &table.totals {
            let before = so_far;
            while let Some(row) = rows.next_if(|it| it.place < totals.place) {
                if std::mem::replace(&mut day, recipe.day(table, row)) != day {
                    earlier.insert(so_far);
                }
                so_far += amount(row);
            }
            let stated = amount(totals);
            let is_since =
                earlier.range(so_far - stated - SLACK_CENTS..=so_far - stated + SLACK_CENTS).next().is_some();
            let is_an_apps = || {
                let words = totals.cells.texts().flat_map(|it| [it, it.rsplit_once(' ').map_or("", |it| it.0)]);
                let app_of = |row| usual_name("platform", recipe.cell(table, row, "platform"));
                words.filter_map(|it| usual_name("platform", it)).any(|app| {
                    let own = table.rows.iter().filter(|row| app_of(row) == Some(app));
                    (stated - own.map(amount).sum::<i128>()).abs() <= SLACK_CENTS
                })
            };
            if stated != 0 && !is_since && (stated - whole).abs() > SLACK_CENTS && !is_an_apps() {
                let (row, column) = (totals.place.row, part.column.clone().unwrap_or_default());
                return Err(ImportError::Sum { row, column, stated: dollars(stated), found: dollars(so_far - before) });
            }
            earlier.insert(so_far);
        }
    }
    Ok(())
}
