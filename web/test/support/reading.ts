// Reading files as the driver's page does, without the page.

import expected from "../../../crates/trips/tests/exports/expected.json";
import type { RowFormat } from "../../src/saving/row.ts";
import type { Export } from "../../src/trips/export.ts";
import { sourceOf } from "../../src/trips/guess.ts";
import { type Field, type Recipe, type Source, amended } from "../../src/trips/recipe.ts";
import vectors from "../../vectors.json";

const { cities, platforms } = expected;

export const schema = { cities, platforms, row: vectors.terms.row as unknown as RowFormat };

/** An export's recipe, with what its driver says of each field. */
export function told(opened: Export, fields: object): Recipe {
  let recipe = opened.recipe;
  for (const [field, said] of Object.entries(fields) as [Field, Source][]) {
    const known = said.column ? sourceOf(opened.table, field, said.column) : recipe.fields[field];
    recipe = amended(recipe, field, { ...known, ...said });
  }
  return recipe;
}
