// One file is sent twice, with any answers about it each time. None of its trips may pass for new work.

import assert from "node:assert/strict";
import { test } from "node:test";
import { sift } from "../src/saving/sifting.ts";
import { tagOf } from "../src/saving/tag.ts";
import type { Trip } from "../src/trips/trip.ts";
import { Dice } from "./support/dice.ts";
import { startNetwork } from "./support/network.ts";
import { notes, schema } from "./support/reading.ts";

const LINES = ["Date,Start,Minutes,Distance,Pay,Tip", "3/9/2024,11:20,20,3,10,2", "3/9/2024,12:15,25,4,12,3"];

/** As the page has them, and as the command does. */
function answers(dice: Dice) {
  const values = {
    clock: dice.pick(["am", "pm", "from-6pm", "24-hour"]),
    next_day: dice.pick(["yes", "no"]),
    pay_has_tips: dice.pick(["yes", "no"]),
    platform: dice.pick(["uber", "lyft"]),
    added_s: dice.pick(["0", "300"]),
    city: "chicago",
    service: "ride",
    currency: "usd",
  };
  const zone = dice.pick(["America/Chicago", "America/Denver"]);
  const order = dice.pick(["month-first", "day-first"]);
  const unit = dice.pick(["miles", "km"]);
  const said = Object.entries(values);
  return {
    fields: {
      ...Object.fromEntries(said.map(([field, value]) => [field, { value }])),
      started_at: { zone },
      started_on: { unit: order },
      distance_m: { unit },
    },
    options: [
      ...said.map((it) => `--set=${it.join("=")}`),
      `--timezone=${zone}`,
      `--map=started_on=Date:${order}`,
      `--map=distance_m=Distance:${unit}`,
    ],
  };
}

type Tagged = Map<string, Trip>;

const tag = (trip: Trip) => tagOf(new Uint8Array(32), schema.platforms, trip);
const tagged = (trips: Trip[]): Tagged => new Map(trips.map((trip) => [tag(trip), trip]));

const freshAfter = (first: Tagged, second: Tagged) =>
  sift(new Map([...first.keys()].map((tag) => [tag, 0])), second, new Set(), tag).fresh;

test("the page knows a file again, whichever answers are corrected", () => {
  const dice = new Dice(1);
  const files = [2, 3].map((lines) => notes(...LINES.slice(0, lines)));
  for (let left = 1000; left > 0; left--) {
    const rows = 1 + dice.below(2);
    const said = [answers(dice).fields, answers(dice).fields];
    const [first, second] = said.map((fields) => tagged(files[rows - 1].read({ fields }, schema).trips));
    const fresh = freshAfter(first, second);
    assert.deepEqual([second.size, fresh], [rows, []], JSON.stringify(said));
  }
});

test("so it does one that has ends and lengths, whose starts move with each answer about the length", () => {
  const dice = new Dice(3);
  const file = notes(LINES[0].replace("Start", "Dropoff time"), ...LINES.slice(1));
  for (let left = 300; left > 0; left--) {
    const said = [answers(dice).fields, answers(dice).fields];
    const [first, second] = said.map((fields) => tagged(file.read({ fields }, schema).trips));
    assert.deepEqual([second.size, freshAfter(first, second)], [2, []], JSON.stringify(said));
  }
});

test("and one whose year is corrected, together with what its pay includes", () => {
  const sent = (year: string, pay_has_tips: string) => {
    const fields = { ...answers(new Dice(1)).fields, pay_has_tips: { value: pay_has_tips } };
    return tagged(notes(...LINES.map((it) => it.replace("2024", year))).read({ fields }, schema).trips);
  };
  const second = sent("2024", "yes");
  assert.deepEqual([second.size, freshAfter(sent("2023", "no"), second)], [2, []]);
});

test("another day is new work, though two of its three trips began at the same hours", () => {
  const [first, second] = [
    ["15", "19:10", "10"],
    ["20", "20:30", "14"],
  ].map(([day, last, pay]) => {
    const lines = ["Start,Minutes,Miles,Pay", ...["17:00", "18:00", last].map((it) => `${it},20,3,${pay}`)];
    const fields = { ...answers(new Dice(1)).fields, started_on: { value: `2024-06-${day}` } };
    return tagged(notes(...lines).read({ fields }, schema).trips);
  });
  assert.equal(freshAfter(first, second).length, 3);
});

test("a day's notes are known again though they have grown, and their date and their pay are corrected", () => {
  const day = (trips: number, minute: string, date: string, pay: number) => {
    const rows = Array.from({ length: trips }, (_, at) => `${13 + at}:${minute},20,3,${pay}`);
    const fields = { ...answers(new Dice(1)).fields, started_on: { value: date } };
    return tagged(notes("Start,Minutes,Miles,Pay", ...rows).read({ fields }, schema).trips);
  };
  for (const [before, after, minute] of [
    [6, 8, "03"],
    [3, 4, "00"],
    [3, 9, "03"],
  ] as const) {
    const fresh = freshAfter(day(before, minute, "2024-06-16", 12), day(after, minute, "2024-06-15", 10));
    assert.equal(fresh.length, after - before);
  }
});

test("a few trips of a routine are not new once their dates are corrected, and one that is like another by chance is", () => {
  const fields = { city: { value: "chicago" }, platform: { value: "uber" }, service: { value: "ride" } };
  const week = (...rows: string[]) => tagged(notes("Start,Minutes,Miles,Pay", ...rows).read({ fields }, schema).trips);
  const others = (month: string) =>
    [13, 14, 15, 16, 17, 18, 19].map((it) => `2024-${month}-${it} 13:${it},${it},3,${month}.${it}`);
  const routine = (month: string, time: string) => [13, 14, 15].map((it) => `2024-${month}-${it} ${time},20,4,12`);
  const saved = week(...others("06"), ...routine("06", "17:00"));
  assert.equal(saved.size, 10);
  assert.equal(freshAfter(saved, week(...others("07"), ...routine("07", "17:00"))).length, 7);
  assert.equal(freshAfter(saved, week(...others("07"), ...routine("07", "18:25"))).length, 10);
});

test("the command knows a file again, whichever answers are corrected", async (context) => {
  const network = await startNetwork("--nodes 4 --committee 4 --version-gap 0 --reviewers 0 --min-drivers 1");
  context.after(() => network.stop());
  const [dice, file] = [new Dice(2), network.write("notes.csv", LINES.join("\n"))];
  const keys = ["01", "02", "03"].map((byte) => network.write(`${byte}.key`, `${byte.repeat(32)}\n`));
  const sendings = keys.map(async (key) => {
    for (const { options } of Array.from({ length: 6 }, () => answers(dice)))
      await network.run("contribute", file, "--key", key, "--other-trips=none", ...options);
  });
  await Promise.all(sendings);
  assert.deepEqual((await network.run("query", "SELECT count(*) FROM trips")).at(-1).rows, [[2 * keys.length]]);
});
