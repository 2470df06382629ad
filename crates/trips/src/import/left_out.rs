//! Rows that may be work, and make no trip. They are seldom a fair sample, so without them a driver's pay is misstated.

use super::clock::time_of_day;
use super::recipe::NOT_DOLLARS;
use super::table::Row;
use super::{Export, Imported, Skipped};

pub const NOT_COMPLETED: &str = "the trip was not completed";
pub const REPEATED: &str = "it repeats another row";
pub const TWIN: &str = "it has the time and the figures of another row, so they would count once. \
     If both are orders, make one row of them";
pub const TOTALS: &str = "it is a row of totals";
pub const BLANK: &str = "it holds no trip";
pub const DISOWNED: &str = "you have said that it is no trip";
pub const OTHER_FILE: &str = "this whole file is left out, since it lists neither Uber's trips nor its payments";
/// The reasons by which no work is lost.
const HARMLESS: [&str; 6] = [NOT_COMPLETED, REPEATED, TOTALS, BLANK, DISOWNED, OTHER_FILE];
const FEW: usize = 3;

/// All such rows, if the driver has yet to agree: they are more than a few, some status is not understood, or one may be a
/// total that does not add up, or half of a stack.
pub fn unagreed(export: &Export, Imported { trips, skipped, .. }: &Imported) -> Vec<Skipped> {
    let is_checked =
        |reason: &str| reason != NOT_DOLLARS && export.recipe.checks.iter().any(|it| it.otherwise == reason);
    let lost = Vec::from_iter(
        skipped.iter().filter(|it| !HARMLESS.contains(&&*it.reason) && !is_checked(&it.reason)).cloned(),
    );
    let is_understood = export.statuses().values().all(Option::is_some) && lost.iter().all(|it| it.reason != TWIN);
    let few = if is_understood && !has_odd_total(export, &lost) {
        (trips.len() / 5).clamp(1, FEW).max(trips.len() / 100)
    } else {
        0
    };
    let agreed = export.recipe.said("leave_out").and_then(|it| it.parse().ok());
    if trips.is_empty() || lost.len() <= agreed.unwrap_or(few) { Vec::new() } else { lost }
}

/// Whether one of them has no start, and pays more than any row that has.
fn has_odd_total(Export { table, recipe, .. }: &Export, lost: &[Skipped]) -> bool {
    let pay = |row: &Row| recipe.fields["base_pay_cents"].sum(table, row, "cents").unwrap_or(0);
    let has_start = |row: &&Row| time_of_day(recipe.cell(table, row, "started_at")).is_some();
    let (timed, others): (Vec<_>, Vec<_>) = table.rows.iter().take_while(|_| !lost.is_empty()).partition(has_start);
    let most = timed.into_iter().map(pay).fold(0, i128::max);
    let is_lost = |row: &Row| lost.binary_search_by_key(&&row.place, |it| &it.place).is_ok();
    others.into_iter().any(|row| pay(row) > most && is_lost(row))
}
