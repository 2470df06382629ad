// The page's importer, on the files and the expectations that hold the Rust one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { zipSync } from "fflate";
import { type Picked, openExport } from "../src/trips/export.ts";
import { importTrips } from "../src/trips/import.ts";
import type { Recipe } from "../src/trips/recipe.ts";
import { Unusable, attempt } from "../src/trips/table.ts";
import { sheetsOf } from "../src/trips/workbook.ts";
import { cases } from "./support/cases.ts";
import { schema, told } from "./support/reading.ts";

const zip = (files: Picked[]) => [
  { name: "export.zip", bytes: zipSync(Object.fromEntries(files.map(({ name, bytes }) => [name, bytes]))) },
];

for (const { about, picked, zipped, name, fields = {}, ignored, renames, lacks, asks, refused, ...outcome } of cases) {
  test(about, () => {
    if (outcome.unread) return assert.equal(outcome.unread, refused);
    const opened = attempt(() => openExport(zipped ? zip(picked) : picked));
    if (opened instanceof Unusable) return assert.equal(opened.message, refused);
    const recipe = { ...told(opened, fields, ignored), renames } as Recipe;
    const { trips, skipped, payments, refusal, ...open } = importTrips(opened, recipe, schema);
    const doubts = open.doubts.map(({ row, reason }) => [row, reason]);
    if (outcome.doubts) return assert.deepEqual([open.lacks, doubts, trips], [["real_trips"], outcome.doubts, []]);
    if (outcome.lost) return assert.deepEqual([open.lost.map(({ row }) => row), trips], [outcome.lost, []]);
    assert.deepEqual([recipe.name, open.lacks], [name ?? recipe.name, lacks?.[0] ?? []]);
    if (lacks) return;
    if (!refused)
      assert.deepEqual(
        open.questions.map(({ column, field }) => [column, field]),
        asks ?? [],
      );
    if (asks) return assert.deepEqual(trips, []);
    assert.deepEqual(
      [
        refusal,
        trips.map(
          ({ span_s, shortest_leg_s, is_platform_told, is_typed, other_starts, rereadings, is_day_told, ...stored }) =>
            stored,
        ),
      ],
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

test("so is a workbook that unpacks to too much", async () => {
  const [{ bytes }] = zip([{ name: "xl/workbook.xml", bytes: new Uint8Array(33 << 20).fill(32) }]);
  await assert.rejects(sheetsOf(bytes), /over 32 MB/);
});
