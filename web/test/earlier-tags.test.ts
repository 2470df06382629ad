// Trips that the first release saved are known again, even where their file is now read better.
// `earlier-tags.json` has the tags that its importer made of these files, under a key of zeros. Never make them afresh.

import assert from "node:assert/strict";
import { test } from "node:test";
import earlier from "../../crates/trips/tests/exports/earlier-tags.json";
import { sift } from "../src/saving/sifting.ts";
import { tagOf } from "../src/saving/tag.ts";
import type { Trip } from "../src/trips/trip.ts";
import { cases } from "./support/cases.ts";
import { open, schema } from "./support/reading.ts";

const tagged = (trip: Trip) => tagOf(new Uint8Array(32), schema.platforms, trip);

for (const [about, tags] of Object.entries(earlier)) {
  test(`nothing counts twice where ${about}`, () => {
    const { picked, said } = cases.find((it) => it.about === about)!;
    const { trips } = open(picked).read(said, schema);
    const file = new Map(trips.map((trip) => [tagged(trip), trip]));
    const { fresh, doubtful } = sift(new Map(tags.map((tag) => [tag, 0])), file, new Set(), tagged);
    assert.deepEqual([fresh, doubtful], [[], []]);
    assert.ok(trips.length > 0);
  });
}
