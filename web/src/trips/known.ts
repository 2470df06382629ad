// Choosing a table's recipe: `Recipe::of` in crates/trips/src/import/recipe.rs.

import argyle from "../../../crates/trips/recipes/argyle.json";
import canonical from "../../../crates/trips/recipes/canonical.json";
import { currencyChecks, dateOrder, guess } from "./guess.ts";
import { NEEDED, OTHER, type Recipe, sourcesOf, withSource } from "./recipe.ts";
import { hasStoredDates } from "./swapped-dates.ts";
import { type Table, filled, find } from "./table.ts";
import { says } from "./words.ts";

/** The recipe for a table, which may yet lack some fields. */
export function recipeOf(table: Table): Recipe {
  const known = [canonical, argyle].find(({ marks }) => marks.every((it) => find(table, it) >= 0));
  const counts = table.header.filter((it) => it === (known as Recipe)?.count_column || says(it, "count"));
  const count_column = counts.sort((a, b) => filled(table, b).length - filled(table, a).length).at(0);
  const recipe = {
    ...(known ? fitted(known, table) : guess(table, OTHER)),
    count_column,
    has_stored_dates: hasStoredDates(table),
  };
  const start = recipe.fields.started_at;
  if (!start?.zone_column) return recipe;
  const zone = filled(table, start.zone_column).length < table.rows.length ? "" : undefined;
  return withSource(recipe, "started_at", { ...start, zone });
}

/** A known recipe, without the columns that only other editions of its export have. */
function fitted(known: Recipe, table: Table): Recipe {
  const fields: Recipe["fields"] = {};
  for (let [field, source] of sourcesOf(known)) {
    while (source.or?.length && find(table, source.column!) < 0)
      source = { ...source, column: source.or[0], or: source.or.slice(1) };
    if (NEEDED.includes(field) || find(table, source.column!) >= 0) fields[field] = source;
  }
  fields.started_at = { ...fields.started_at, unit: dateOrder(filled(table, fields.started_at!.column!)) };
  return { ...known, fields, checks: known.own_columns ? currencyChecks(table, false) : known.checks };
}
