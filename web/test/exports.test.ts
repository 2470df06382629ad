// The page's importer, on the files and the expectations that hold the Rust one.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { zipSync } from "fflate";
import expected from "../../crates/trips/tests/exports/expected.json";
import { type Picked, openExport } from "../src/trips/export.ts";
import { importTrips } from "../src/trips/import.ts";
import { type Recipe, lacking } from "../src/trips/recipe.ts";
import { Unusable, attempt } from "../src/trips/table.ts";
import { schema, told } from "./support/reading.ts";

const file = (name: string) => ({ name, bytes: readFileSync(`../crates/trips/tests/exports/${name}`) });
const zip = (files: Picked[]) => [
  { name: "export.zip", bytes: zipSync(Object.fromEntries(files.map(({ name, bytes }) => [name, bytes]))) },
];

for (const { about, files, zipped, name, fields = {}, renames, lacks, refused, ...outcome } of expected.cases) {
  test(about, () => {
    const opened = attempt(() => openExport(zipped ? zip(files.map(file)) : files.map(file)));
    if (opened instanceof Unusable) return assert.equal(opened.message, refused);
    const recipe = { ...told(opened, fields), renames } as Recipe;
    assert.deepEqual([recipe.name, lacking(recipe, opened.table)], [name ?? recipe.name, lacks?.[0] ?? []]);
    if (lacks) return;
    const { trips, skipped, payments, refusal } = importTrips(opened, recipe, schema);
    assert.deepEqual(
      [refusal, trips.map(({ span_s, shortest_leg_s, is_platform_told, ...stored }) => stored)],
      [refused, outcome.trips ?? []],
    );
    if (!refused) assert.deepEqual([skipped, payments], [outcome.skipped, outcome.payments]);
  });
}

test("a zip that is cut short, or unpacks to too much, is refused", () => {
  const [{ name, bytes }] = zip([{ name: "trips.csv", bytes: new Uint8Array(101 << 20).fill(32) }]);
  assert.throws(() => openExport([{ name, bytes }]), /over 100 MB/);
  assert.throws(() => openExport([{ name, bytes: bytes.subarray(0, 1000) }]), /damaged/);
});
