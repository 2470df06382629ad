//! Bringing a driver's table to one shape: a row for each trip, with a cell for its date, its start and its end.

use super::consent::Consent;
use super::{Recipe, Said, Source, Table, carrying, dates, layout, ranges, zones};

/// Goes by a first guess at the columns and all that the driver has said, and then guesses again.
pub fn shape(table: &mut Table, guess: Recipe, said: &Said, consent: &Consent) -> Recipe {
    let mut guessed_start = guess.column("started_at").map(String::from);
    let mut first = said.over(table, guess);
    let is_rewritten = zones::take_from_cells(table) | ranges::complete(table);
    zones::take_from_elsewhere(table, &said.ignored);
    if is_rewritten | dates::complete(table, &first, consent) {
        let guess = Recipe::of(table);
        guessed_start = guess.column("started_at").map(String::from);
        first = said.over(table, guess);
    }
    layout::sort_rows(table, &first);
    let starts = first.column("started_at").into_iter().chain(guessed_start.as_deref());
    let ends = Vec::from_iter(starts.filter_map(|column| ranges::split(table, column)));
    carrying::dates_down(table, &first, said, consent);
    dates::years_down(table, &first, consent);
    carrying::names_down(table, &first, consent);

    let mut recipe = Recipe::of(table);
    // Another column may give the ends.
    if let Some(ends) = ends.first() {
        recipe.fields.entry("ended_at".into()).or_insert_with(|| Source::of(table, "ended_at", ends));
    }
    recipe.settle_end(table);
    recipe
}
