// Adding what a driver says of a column to a recipe: `Export` in crates/trips/src/import/export.rs.

import { sourceOf } from "./guess.ts";
import { type Field, OTHER, type Recipe, sourcesOf, withPart, withSource } from "./recipe.ts";
import type { Source } from "./source.ts";
import type { Table } from "./table.ts";

/** Takes back whatever was guessed or said of a column, unless it is the one of `field`. */
export function freed(recipe: Recipe, column: string, field?: Field): Recipe {
  const isOther = (it?: string) => it?.toLowerCase() !== column.toLowerCase();
  const fields: Recipe["fields"] = {};
  for (const [name, source] of sourcesOf(recipe)) {
    const isKept = (field && !recipe.guessed) || name === field || isOther(source.column);
    const rest = isKept ? source : OTHER.fields[name];
    if (rest) fields[name] = { ...rest, plus: source.plus?.filter((part) => isOther(part.column)) };
  }
  const count_column = isOther(recipe.count_column) ? recipe.count_column : undefined;
  return { ...recipe, fields, count_column, ignored: recipe.ignored?.filter(isOther) };
}

/** The recipe with a column as a field's source. */
export function mapped(before: Recipe, table: Table, field: Field, column: string): Recipe {
  const recipe = freed(before, column, field);
  const was = recipe.fields[field] ?? {};
  const source = sourceOf(table, field, column);
  const zone = was.zone_column ? was.zone : source.zone;
  // What an empty status means depends on its column.
  const value =
    field === "status" ? undefined : (was.value ?? (recipe.guessed ? OTHER.fields[field]?.value : undefined));
  return withSource(recipe, field, { ...source, value, zone, zone_column: was.zone_column, is_told: true });
}

/** The recipe with a column added to a field, or taken off it. */
export function added(before: Recipe, table: Table, field: Field, said: Source): Recipe {
  const recipe = freed(before, said.column!);
  // Time is added to a trip's length however that is known, and an end is not asked to give way to it.
  if (field === "duration_s" && recipe.fields.ended_at?.column) field = "added_s";
  return withPart(recipe, field, { ...sourceOf(table, field, said.column!), ...said, is_told: true });
}

export function ignoring(before: Recipe, column: string): Recipe {
  const recipe = freed(before, column);
  return { ...recipe, ignored: [...(recipe.ignored ?? []), column] };
}
