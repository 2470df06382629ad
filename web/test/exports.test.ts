// The page's importer, on the files and the expectations that hold the Rust one.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import expected from "../../crates/trips/tests/exports/expected.json";
import type { RowFormat } from "../src/saving/row.ts";
import { importTrips } from "../src/trips/import.ts";
import { type Recipe, lacking, recipeOf } from "../src/trips/recipe.ts";
import { parseTable } from "../src/trips/table.ts";
import vectors from "../vectors.json";

const schema = { ...expected, row: vectors.terms.row as unknown as RowFormat };

for (const { file, name, fields, renames, trips, skipped } of expected.cases) {
  test(`${file} gives its trips, and the reason for every other row`, () => {
    const table = parseTable(
      readFileSync(new URL(`../../crates/trips/tests/exports/${file}`, import.meta.url), "utf8"),
    );
    const known = recipeOf(table);
    const recipe = { ...known, fields: { ...known.fields, ...fields }, renames } as Recipe;
    const imported = importTrips(table, recipe, schema);
    assert.deepEqual([recipe.name, lacking(recipe, table)], [name, []]);
    assert.deepEqual([imported.trips, imported.skipped], [trips, skipped]);
  });
}
