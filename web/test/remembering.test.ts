// Which of a driver's answers hold for their next file.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type EarlierAnswers, earlierMemory } from "../src/trips/earlier-answers.ts";
import type { Export } from "../src/trips/importer.ts";
import { type Memory, memoryOf, recalled, remembering } from "../src/trips/remembering.ts";
import type { Said } from "../src/trips/said.ts";
import { pay } from "../src/trips/trip.ts";
import earlier from "./fixtures/earlier-answers.json";
import { notes, schema } from "./support/reading.ts";

const values = { city: "chicago", platform: "lyft", service: "ride", currency: "usd", clock: "pm" };
const USUAL = {
  ...Object.fromEntries(Object.entries(values).map(([field, value]) => [field, { value }])),
  started_at: { zone: "America/Chicago" },
};

const readBy = (memory: Memory, opened: Export) => opened.read(recalled(memory, opened, schema), schema);

/** Sends a first file, and returns what reads the rows of a later one. */
function after([header, ...rows]: string[], more: Partial<Said> = {}) {
  const [first, said] = [notes(header, ...rows), { ...more, fields: { ...USUAL, ...more.fields } }];
  const form = first.read(said, schema);
  assert.ok(form.trips.length > 0, JSON.stringify(form));
  const memories = JSON.parse(JSON.stringify(remembering([], first, form, said)));
  assert.equal(memoryOf(memories, notes(`${header},Bonus`, ...rows)), undefined, "nothing holds for other headings");
  return (...later: string[]) => {
    const opened = notes(header, ...later);
    return readBy(memoryOf(memories, opened)!, opened);
  };
}

const next = after(["Date,Time,Minutes,Miles,Pay,Tolls", "6/15/2024,5:30,20,3,10,2"], { ignored: ["Tolls"] });

test("the next file needs no answer, though its dates could be in either order", () => {
  assert.equal(next("7/1/2024,5:30 PM,20,3,10,2").trips[0].started_at, "2024-07-01T17:30:00-05:00");
});

test("its own dates outrank the order that is remembered", () => {
  assert.equal(next("13/7/2024,17:30,20,3,10,2").trips[0].started_at, "2024-07-13T17:30:00-05:00");
  const said = { fields: { started_on: { unit: "month-first" } } };
  const later = after(["Date,Time,Minutes,Miles,Pay", "6/5/2024,17:30,20,3,10"], said);
  assert.equal(later("13/7/2024,17:30,20,3,10").trips[0].started_at, "2024-07-13T17:30:00-05:00");
  assert.equal(later("7/1/2024,17:30,20,3,10").trips[0].started_at, "2024-07-01T17:30:00-05:00");
});

test("AM or PM is asked each time", () => {
  assert.deepEqual(next("7/13/2024,8:30,20,3,10,2").lacks, ["clock"]);
});

test("the answers hold though the cells are of other kinds", () => {
  const tips = { fields: { tip_cents: { column: "Cash tips" }, pay_has_tips: { value: "no" } } };
  const later = after(["Start,Duration,Miles,Pay,Cash tips", "2024-06-15 17:30,26 min,7,$14,$5"], tips);
  const { trips } = later("2024-06-22 17:30,1 hr 5 min,30,$46,", "2024-06-22 19:30,20 min,3,$9,");
  assert.deepEqual([trips.map(pay), trips[0].duration_s], [[4600, 900], 3900]);
});

test("only what is new is asked: a first tip, or a kind of work with no known name", () => {
  const later = after(["Start,Minutes,Miles,Pay,Type,Cash tips", "2024-06-15 17:30,26,7,$14,UberX,"]);
  assert.deepEqual(later("2024-06-22 17:30,26,7,$14,UberX,$4").lacks, ["tip_cents"]);
  const form = later("2024-06-22 17:30,26,7,$14,UberX,", "2024-06-22 18:30,20,5,$9,Plush,");
  assert.deepEqual([form.lacks, form.questions, form.strangers], [[], [], [["Plush", "service"]]]);
});

test("notes that were ignored are asked about again only for a new remark on money or a trip that fell through", () => {
  const rows = ["2024-06-15 17:30,20,3,10,$5 toll", "2024-06-15 18:30,25,4,9,rain"];
  const later = after(["Start,Minutes,Miles,Pay,Notes", ...rows], { ignored: ["Notes"] });
  const asked = (note: string) => later(...rows, `2024-06-22 17:30,20,3,10,${note}`).questions.map((it) => it.column);
  assert.deepEqual(["snow", "cancelled", "$3 cash"].map(asked), [[], ["Notes"], ["Notes"]]);
});

test("a kind of work is remembered for its app, and for no other", () => {
  const later = after(["Start,Minutes,Miles,Pay,App", "2024-06-15 17:30,20,3,10,Lyft"]);
  assert.equal(later("2024-06-15 17:30,20,3,10,Lyft").trips[0].service, "ride");
  assert.deepEqual(later("2024-06-15 17:30,20,3,10,DoorDash").lacks, ["service"]);
});

test("what an empty status means is asked each time", () => {
  const rows = ["2024-06-15 17:30,20,3,10,", "2024-06-15 18:30,25,4,9,declined"];
  const later = after(["Start,Minutes,Miles,Pay,Status", ...rows], { fields: { status: { value: "completed" } } });
  assert.deepEqual(later(...rows).trips, []);
});

// The fixture was written by the release of rules 3. Never make it afresh.
test("the answers that an earlier release kept still hold, for the same columns", () => {
  const memoryFor = (opened: Export) =>
    earlierMemory(earlier as EarlierAnswers, opened, opened.read({ fields: {} }, schema));
  const [header, row] = ["Date,Time,Minutes,Distance,Fare,Tip,In hand,Tolls", "7/1/2024,5:30 PM,20,4,10,1,3,2"];
  const [trip] = readBy(memoryFor(notes(header, row))!, notes(header, row)).trips;
  assert.deepEqual(
    [trip.started_at, trip.city, trip.platform, trip.distance_m, trip.base_pay_cents, trip.tip_cents],
    ["2024-07-01T17:30:00-05:00", "chicago", "lyft", 4000, 1000, 400],
  );
  assert.equal(memoryFor(notes(`${header},Bonus`, `${row},2`)), undefined);
  assert.equal(memoryFor(notes(header.replace("Tolls", "Fuel"), row)), undefined);
});
