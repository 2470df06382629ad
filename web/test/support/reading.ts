// Reading files as the driver's page does, without the page.

import expected from "../../../crates/trips/tests/exports/expected.json";
import type { RowFormat } from "../../src/saving/row.ts";
import type { Export } from "../../src/trips/export.ts";
import { type Field, type Recipe, withSource } from "../../src/trips/recipe.ts";
import type { Source } from "../../src/trips/source.ts";
import { added, ignoring, mapped } from "../../src/trips/telling.ts";
import vectors from "../../vectors.json";

const { cities, platforms } = expected;

export const schema = { cities, platforms, row: vectors.terms.row as unknown as RowFormat };

/** An export's recipe, with what its driver says of each field. */
export function told({ table, recipe: known }: Export, fields: object, ignored: string[] = []): Recipe {
  let recipe = ignored.reduce(ignoring, known);
  for (const [field, { plus = [], ...said }] of Object.entries(fields) as [Field, Source][]) {
    if (said.column) recipe = mapped(recipe, table, field, said.column);
    recipe = withSource(recipe, field, { ...recipe.fields[field], ...said });
    for (const part of plus) recipe = added(recipe, table, field, part);
  }
  return recipe;
}
