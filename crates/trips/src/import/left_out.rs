//! Rows that may be work, and make no trip. They are seldom a fair sample, so without them a driver's pay is misstated.

use super::recipe::NOT_DOLLARS;
use super::{Export, Imported, Skipped};

pub const NOT_COMPLETED: &str = "the trip was not completed";
pub const REPEATED: &str = "it repeats another row";
pub const TOTALS: &str = "it is a row of totals";
pub const ABOVE: &str = "it is above the headings";
pub const BLANK: &str = "it holds no trip";
pub const DISOWNED: &str = "you have said that it is no trip";
pub const OTHER_FILE: &str = "this whole file is left out, since it lists neither Uber's trips nor its payments";
/// The reasons by which no work is lost.
const HARMLESS: [&str; 6] = [NOT_COMPLETED, REPEATED, TOTALS, BLANK, DISOWNED, OTHER_FILE];
const FEW: usize = 3;

/// All such rows, if the driver has yet to agree: they are more than a few, some status is not understood, or one is in the
/// driver's own table, which they can correct.
pub fn unagreed(export: &Export, Imported { trips, skipped, .. }: &Imported) -> Vec<Skipped> {
    let is_checked =
        |reason: &str| reason != NOT_DOLLARS && export.recipe.checks.iter().any(|it| it.otherwise == reason);
    let lost = Vec::from_iter(
        skipped.iter().filter(|it| !HARMLESS.contains(&&*it.reason) && !is_checked(&it.reason)).cloned(),
    );
    let is_own = export.recipe.guessed && lost.iter().any(|it| it.reason != ABOVE);
    let few = if !is_own && export.statuses().values().all(Option::is_some) {
        (trips.len() / 5).clamp(1, FEW).max(trips.len() / 100)
    } else {
        0
    };
    let agreed = export.recipe.said("leave_out").and_then(|it| it.parse().ok());
    if trips.is_empty() || lost.len() <= agreed.unwrap_or(few) { Vec::new() } else { lost }
}
