// Which of a driver's answers hold for their next file.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openExport } from "../src/trips/export.ts";
import { importTrips } from "../src/trips/import.ts";
import { remembered, remembering } from "../src/trips/remembering.ts";
import { schema, told } from "./support/reading.ts";

const HEADER = "Date,Time,Minutes,Miles,Pay,Tolls";
const open = (...lines: string[]) => openExport([{ name: "notes.csv", bytes: Buffer.from(lines.join("\n")) }]);
const said = { city: "chicago", platform: "lyft", service: "ride", currency: "usd", clock: "pm" };
const fields = Object.fromEntries(Object.entries(said).map(([field, value]) => [field, { value }]));
const first = open(HEADER, "6/15/2024,5:30,20,3,10,2");
const answers = remembering([], first, told(first, { ...fields, started_at: { zone: "America/Chicago" } }, ["Tolls"]));

function next(row: string) {
  const opened = open(HEADER, row);
  return importTrips(opened, remembered(answers, opened)!, schema);
}

test("the next file needs no answer, though its dates could be in either order", () => {
  assert.equal(next("7/1/2024,5:30 PM,20,3,10,2").trips[0].started_at, "2024-07-01T17:30:00-05:00");
});

test("its own dates outrank the order that is remembered", () => {
  assert.equal(next("13/7/2024,17:30,20,3,10,2").trips[0].started_at, "2024-07-13T17:30:00-05:00");
});

test("AM or PM is asked each time", () => {
  assert.deepEqual(next("7/13/2024,8:30,20,3,10,2").lacks, ["clock"]);
});

test("nothing holds for other headings", () => {
  assert.equal(remembered(answers, open(`${HEADER},Tip`, "7/13/2024,17:30,20,3,10,2,1")), undefined);
});

test("a kind of work is remembered for its app, and for no other", () => {
  const on = (app: string) => open("Start,Minutes,Miles,Pay,App", `2024-06-15 17:30,20,3,10,${app}`);
  const recipe = told(on("Lyft"), { ...fields, started_at: { zone: "America/Chicago" } });
  const kept = remembering([], on("Lyft"), recipe);
  const read = (app: string, answers = kept) => importTrips(on(app), remembered(answers, on(app))!, schema);
  assert.equal(read("Lyft").trips[0].service, "ride");
  assert.deepEqual(read("DoorDash").lacks, ["service"]);
  assert.deepEqual(read("DoorDash", [[kept[0][0], recipe]]).lacks, ["service"], "as an earlier release kept it");
});

test("what an empty status means is asked each time", () => {
  const opened = open(
    "Start,Minutes,Miles,Pay,Status",
    "2024-06-15 17:30,20,3,10,",
    "2024-06-15 18:30,25,4,9,declined",
  );
  const recipe = told(opened, { ...fields, started_at: { zone: "America/Chicago" }, status: { value: "completed" } });
  const again = remembered(remembering([], opened, recipe), opened)!;
  assert.deepEqual(
    [recipe, again].map((it) => importTrips(opened, it, schema).trips.length),
    [1, 0],
  );
});
