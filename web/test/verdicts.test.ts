// What a driver says of a row holds wherever that row comes again, and for no other.

import assert from "node:assert/strict";
import { test } from "node:test";
import { tagOf } from "../src/saving/tag.ts";
import type { Field } from "../src/trips/form.ts";
import { telling } from "../src/trips/said.ts";
import type { Trip } from "../src/trips/trip.ts";
import { type Verdicts, judged, keyOf, keyOfChange, verdictsOfSaved } from "../src/trips/verdicts.ts";
import { notes, schema } from "./support/reading.ts";

const said = { fields: { city: { value: "chicago" }, platform: { value: "lyft" }, service: { value: "ride" } } };
const stacked = telling(said, "shared_time" as Field, { value: "yes" });
const file = (...rows: string[]) => notes("Start,Minutes,Miles,Pay,Order ID", ...rows.map((it) => `2024-06-${it}`));
const read = (verdicts: Verdicts, ...rows: string[]) => judged(file(...rows), stacked, schema, verdicts);
const tag = (trip: Trip) => tagOf(new Uint8Array(32), schema.platforms, trip);

const STACK = ["15 13:00,20,3,7,A101", "15 13:04,26,4,8,A102"];
const PLAIN = "14 13:00,30,5,10,A100";

test("a row in doubt is settled though it has moved, and another in its place is asked about", () => {
  const first = read({}, ...STACK);
  for (const isTrip of [true, false]) {
    const verdicts = { [keyOf(first, first.doubts[0])]: isTrip };
    assert.equal(read(verdicts, PLAIN, ...STACK).trips.length, isTrip ? 3 : 2);
    assert.deepEqual(read(verdicts, ...STACK.map((it) => it.replace("15", "22"))).lacks, ["real_trips"]);
  }
});

test("leave to drop one row is no leave to drop another", () => {
  const first = read({}, PLAIN, "15 13:00,20,,7,A101");
  const verdicts = { [keyOf(first, first.lost[0])]: true };
  assert.equal(read(verdicts, "15 13:00,20,,7,A101", PLAIN).trips.length, 1);
  assert.deepEqual(read(verdicts, PLAIN, "22 13:00,20,,9,A103").trips, []);
});

test("a saved trip is a trip, but one that only resembles it is asked about", () => {
  const first = read({}, ...STACK);
  const saved = read({ [keyOf(first, first.doubts[0])]: true }, ...STACK).trips.map(tag);
  const settled = (...rows: string[]) => read(verdictsOfSaved(read({}, ...rows), saved, tag), ...rows);
  assert.equal(settled(PLAIN, ...STACK).trips.length, 3);
  assert.deepEqual(settled(...STACK, "15 13:04,27,4,8,A103").lacks, ["real_trips"]);
});

test("each question is put in turn, and a second order that is like the first keeps its pay", () => {
  const rows = ["15 13:00,20,3,7", "15 13:10,30,4,8", "16 18:00,30,3,6", "16 18:00,30,3,6"];
  const opened = notes("Start,Minutes,Miles,Pay", ...rows.map((it) => `2024-06-${it}`));
  const outcome = (...answers: boolean[]) => {
    const verdicts: Verdicts = {};
    for (const answer of answers) {
      const open = judged(opened, said, schema, verdicts).proposals.at(-1)!;
      for (const row of open.rows) verdicts[keyOfChange(open, row)] = answer;
    }
    const { proposals, trips } = judged(opened, said, schema, verdicts);
    return [
      proposals.map(({ key }) => key),
      trips.map((it) => `${Math.round(it.duration_s / 60)} ${it.base_pay_cents}`),
    ];
  };
  const both = ["copies", "shared_time"];
  assert.deepEqual(outcome(), [["copies"], []]);
  assert.deepEqual(outcome(false), [both, []]);
  assert.deepEqual(outcome(false, true), [both, ["15 700", "25 800", "15 600", "15 600"]]);
  assert.deepEqual(outcome(true, false), [both, ["20 700", "30 800", "30 600"]]);
});

test("a template's unused rows are not listed as rows that cannot be used", () => {
  const rows = ["2024-06-15 13:00,20,3,7,7,21", ",,,,0,#DIV/0!", ",,,,0,#DIV/0!"];
  const form = notes("Start,Minutes,Miles,Pay,Total,$/hour", ...rows).read(said, schema);
  assert.deepEqual([form.trips.length, form.skipped], [1, []]);
});
