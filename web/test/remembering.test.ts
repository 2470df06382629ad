// Which of a driver's answers hold for their next file.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type EarlierAnswers, earlierMemory } from "../src/trips/earlier-answers.ts";
import type { Export } from "../src/trips/importer.ts";
import {
  type Memory,
  doubting,
  isSuggested,
  memoryOf,
  recalled,
  remembering,
  unvouched,
} from "../src/trips/remembering.ts";
import { type Said, replacing } from "../src/trips/said.ts";
import { pay } from "../src/trips/trip.ts";
import earlier from "./fixtures/earlier-answers.json";
import rowless from "./fixtures/rowless-memories.json";
import { notes, schema } from "./support/reading.ts";

const values = { city: "chicago", platform: "lyft", service: "ride", currency: "usd" };
const USUAL = {
  ...Object.fromEntries(Object.entries(values).map(([field, value]) => [field, { value }])),
  started_at: { zone: "America/Chicago" },
};

const readBy = (memory: Memory, opened: Export) => opened.read(recalled(memory, opened, schema).said, schema);

function sent(lines: string[], more: Partial<Said> = {}, memories: Memory[] = []): Memory[] {
  const [opened, said] = [notes(...lines), { ...more, fields: { ...USUAL, ...more.fields } }];
  const form = opened.read(said, schema);
  assert.ok(form.trips.length > 0, JSON.stringify(form));
  return structuredClone(remembering(memories, opened, form, said));
}

/** How a file is read, and what the driver must confirm: all of it, or some rows. */
function picked(memories: Memory[] | undefined, lines: string[]) {
  const opened = notes(...lines);
  const filled = recalled(memoryOf(memories, opened)!, opened, schema);
  const form = opened.read(filled.said, schema);
  return { ...form, toConfirm: isSuggested(filled) ? "all" : unvouched(filled, filled.said, form, opened, schema) };
}

/** Sends a first file, and returns what reads the rows of a later one. */
function after([header, ...rows]: string[], more?: Partial<Said>) {
  const memories = sent([header, ...rows], more);
  assert.equal(memoryOf(memories, notes(`${header},Bonus`, ...rows)), undefined, "nothing holds for other headings");
  return (...later: string[]) => picked(memories, [header, ...later]);
}

const HEADER = "Date,Time,Minutes,Miles,Pay";
const [A, B, C, D] = [15, 16, 17, 18].map((day) => `6/${day}/2024,5:30 PM,20,3,${day}`);

test("answers apply only to a file that has every row for which they were given", () => {
  const later = after([HEADER, A, B, C, "Total,,,,48"]);
  for (const rows of [
    [A, B, C],
    [A, B, C, D, "Total,,,,66"],
    [D, C, B, A],
  ])
    assert.deepEqual(later(...rows).toConfirm, []);
  for (const rows of [[D], [A, D], [A, B, D], [A, B, `${C}.50`]]) {
    const { toConfirm, trips } = later(...rows);
    assert.deepEqual([toConfirm, trips.length], ["all", rows.length]);
  }
});

test("tables with the same headings each keep their own answers", () => {
  const elsewhere = { fields: { city: { value: "new-york" }, started_at: { zone: "America/New_York" } } };
  const memories = sent([HEADER, A, C], {}, sent([HEADER, B], elsewhere, sent([HEADER, A])));
  assert.equal(memories.length, 2);
  const [first, second] = [picked(memories, [HEADER, A, C, D]), picked(memories, [HEADER, B, D])];
  assert.deepEqual([first.trips[2].city, first.toConfirm], ["chicago", []]);
  assert.deepEqual([second.trips[1].city, second.toConfirm], ["new-york", []]);
});

test("under another title the old rows need a confirmation, and other rows get no city, app or unit", () => {
  const [header, title] = [HEADER.replace("Miles", "Distance"), "Uber Eats in Miami - km"];
  const memories = sent([header, A], { fields: { distance_m: { unit: "miles" } } });
  assert.equal(picked(memories, [title, header, A, B]).toConfirm, "all");
  assert.deepEqual(picked(memories, [title, header, B]).lacks.slice(0, 5), [
    "city",
    "platform",
    "service",
    "currency",
    "distance_m",
  ]);
});

test("after a withdrawal the answers are only suggested", () => {
  const { toConfirm, trips } = picked(doubting(sent([HEADER, A])), [HEADER, A]);
  assert.deepEqual([toConfirm, trips[0].city], ["all", "chicago"]);
});

test("another app takes back the kind of work, and another city the zone and the currency", () => {
  const left = (field: "city" | "platform", value: string) =>
    Object.entries(replacing({ fields: USUAL }, field, value).fields).flatMap(([name, it]) => (it ? name : []));
  assert.deepEqual(left("platform", "doordash"), ["city", "platform", "currency", "started_at"]);
  assert.deepEqual(left("city", "miami"), ["city", "platform", "service"]);
  assert.equal(left("city", "chicago").length, 5);
});

test("an order of dates that the old rows showed holds only beside them", () => {
  const [later, either] = [after([HEADER, A]), "7/1/2024,5:30 PM,20,3,10"];
  assert.equal(later(A, either).trips[1].started_at, "2024-07-01T17:30:00-05:00");
  assert.deepEqual(later(either).lacks, ["started_on"]);
});

test("its own dates outrank the order that was said", () => {
  const later = after([HEADER, "6/5/2024,17:30,20,3,10"], { fields: { started_on: { unit: "month-first" } } });
  assert.equal(later("13/7/2024,17:30,20,3,10").trips[0].started_at, "2024-07-13T17:30:00-05:00");
  assert.equal(later("7/1/2024,17:30,20,3,10").trips[0].started_at, "2024-07-01T17:30:00-05:00");
});

test("AM or PM holds for the old rows, is confirmed for new ones, and is asked of another table", () => {
  const [old, fresh] = ["6/15/2024,5:30,20,3,10", "7/13/2024,8:30,20,3,10"];
  const later = after([HEADER, old], { fields: { clock: { value: "pm" } } });
  assert.deepEqual([later(old).trips[0].started_at, later(old).toConfirm], ["2024-06-15T17:30:00-05:00", []]);
  assert.deepEqual(later(fresh, old).toConfirm, [2]);
  assert.deepEqual(later(fresh).lacks, ["clock"]);
});

test("trips after midnight are asked about only if they are new", () => {
  const night = (day: number) => ["10:05 PM", "11:15 PM", "12:15 AM"].map((it) => `6/${day}/2024,${it},20,3,10`);
  const later = after([HEADER, ...night(13)], { fields: { next_day: { value: "yes" } } });
  const { trips, toConfirm } = later(...night(13), D);
  assert.deepEqual([trips[2].started_at, toConfirm], ["2024-06-14T00:15:00-05:00", []]);
  assert.deepEqual(later(...night(13), ...night(20)).toConfirm, [7]);
});

test("a corrected cell goes with its row, and to no other", () => {
  const odd = (day: number) => `6/${day}/2024,6:30 PM,20,6..2,10`;
  const later = after([HEADER, A, B, odd(16)], { corrections: [[4, "Miles", "6.2"]] });
  const lost = (...rows: string[]) => later(...rows).lost.map(({ row }) => row);
  assert.equal(later(odd(16), A, B, C).trips[0].distance_m, 9978);
  assert.deepEqual(lost(A, B, odd(17), odd(16)), [4]);
  assert.deepEqual(lost(A, B, odd(16), odd(16)), [4, 5]);
  assert.deepEqual(lost(C, D, odd(16)), [4]);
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

test("what an empty status means holds for the same table, until that has a new word", () => {
  const rows = ["2024-06-15 17:30,20,3,10,", "2024-06-15 18:30,25,4,9,declined"];
  const later = after(["Start,Minutes,Miles,Pay,Status", ...rows], { fields: { status: { value: "completed" } } });
  const fresh = "2024-06-22 17:30,20,3,10,";
  assert.equal(later(...rows, fresh).trips.length, 2);
  assert.deepEqual(later(fresh, rows[1].replace("15", "22")).trips, []);
  assert.deepEqual(
    later(...rows, `${fresh}completed`).lost.map(({ row }) => row),
    [2],
  );
});

// The fixture was written by the release of rules 4. Never make it afresh.
test("the answers that were kept with no rows are suggested", () => {
  const { toConfirm, trips } = picked(rowless as Memory[], ["Date,Time,Minutes,Distance,Pay,Tolls", `${A},2`]);
  assert.deepEqual([toConfirm, trips[0].city, trips[0].distance_m], ["all", "chicago", 3000]);
});

// The fixture was written by the release of rules 3. Never make it afresh.
test("the answers that an earlier release kept are suggested, for the same columns", () => {
  const memoryFor = (opened: Export) =>
    earlierMemory(earlier as EarlierAnswers, opened, opened.read({ fields: {} }, schema));
  const [header, row] = ["Date,Time,Minutes,Distance,Fare,Tip,In hand,Tolls", "7/13/2024,5:30 PM,20,4,10,1,3,2"];
  const [trip] = readBy(memoryFor(notes(header, row))!, notes(header, row)).trips;
  assert.deepEqual(
    [trip.started_at, trip.city, trip.platform, trip.distance_m, trip.base_pay_cents, trip.tip_cents],
    ["2024-07-13T17:30:00-05:00", "chicago", "lyft", 4000, 1000, 400],
  );
  assert.ok(isSuggested(recalled(memoryFor(notes(header, row))!, notes(header, row), schema)));
  assert.equal(memoryFor(notes(`${header},Bonus`, `${row},2`)), undefined);
  assert.equal(memoryFor(notes(header.replace("Tolls", "Fuel"), row)), undefined);
});
