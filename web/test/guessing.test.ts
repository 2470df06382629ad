// Nothing is saved on a guess: known trips, in random habits and traps, come out as they were driven or not at all.
// `SEED=2 FILES=500` draws others, and more.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Field, Form } from "../src/trips/form.ts";
import { Unusable } from "../src/trips/importer.ts";
import { telling } from "../src/trips/said.ts";
import type { Trip } from "../src/trips/trip.ts";
import { Dice } from "./support/dice.ts";
import { type Driven, HABITS, Diary } from "./support/diary.ts";
import { newImporter, open, schema } from "./support/reading.ts";
import { TRAPS } from "./support/traps.ts";

const [SEED, FILES] = [Number(process.env.SEED ?? 1), Number(process.env.FILES ?? 20)];
const importer = newImporter();

const figuresOf = (it: Trip) =>
  [it.started_at.slice(0, 16), it.duration_s, it.distance_m, it.base_pay_cents, it.tip_cents + it.bonus_cents]
    .concat(it.surge_pct, it.platform, it.city)
    .join();

const trueFigures = ({ start, minutes, tenths, pay, tip, surge, app, city }: Driven) =>
  [start.toISOString().slice(0, 16), 60 * minutes, Math.round(160.9344 * tenths), pay, tip, surge, app, city].join();

/** The driver answers truthfully, and only what is asked. They never agree to lose a row, or to ignore a column. */
function outcomeOf(diary: Diary): Partial<Form> {
  try {
    const opened = open([{ name: "notes.csv", bytes: Buffer.from(diary.text().join("\n")) }], undefined, importer);
    for (let { said } = diary; ;) {
      const form = opened.read(said, schema);
      const asked = [...form.lacks, ...(form.proposals ?? []).map(({ key }) => key as Field)];
      const field = asked.find((it) => it in diary.answers && !said.fields[it]);
      if (!field) return form;
      said = telling(said, field, { value: diary.answers[field] });
    }
  } catch (why) {
    if (why instanceof Unusable) return { refusal: why.message };
    throw why;
  }
}

function check(diary: Diary, mustGoIn?: boolean) {
  const { trips = [], lacks, questions, proposals, doubts, lost, refusal } = outcomeOf(diary);
  const open = JSON.stringify({ said: diary.said, lacks, questions, proposals, doubts, lost, refusal });
  if (trips.length === 0 && !mustGoIn) return;
  assert.deepEqual(trips.map(figuresOf), diary.trips.map(trueFigures), [...diary.text(), open].join("\n"));
}

test("trips go in unasked, in any mixture of plain habits", () => {
  const dice = new Dice(SEED);
  for (let left = 10 * FILES; left > 0; left--) {
    const diary = new Diary(dice);
    Object.values(HABITS).forEach((habit) => dice.chance(0.4) && habit(diary));
    check(diary, true);
  }
});

for (const [name, { set, isAnswerable }] of Object.entries(TRAPS)) {
  test(`no trip is wrong for ${name}`, () => {
    const dice = new Dice(SEED);
    for (let left = FILES; left > 0; left--) {
      const diary = new Diary(dice);
      for (const habit of ["stores", "a title"]) if (dice.chance(0.3)) HABITS[habit](diary);
      set(diary);
      check(diary, isAnswerable);
    }
  });
}

test("memory goes by the cells that a file has, and not by its width", () => {
  const rows = Array.from({ length: 5000 }, (_, at) => {
    const start = new Date(Date.UTC(2020, 0, 1 + Math.floor(at / 10), 13 + (at % 10))).toISOString();
    return `${start.slice(0, 16)},${10 + (at % 13)},${2 + (at % 7)}.5,${6 + (at % 5)}.${10 + (at % 89)}`;
  });
  const megabytes = (headings: string, cells: string) => {
    const own = newImporter();
    const text = [`Start,Minutes,Miles,Pay${headings}`, ...rows.map((it) => it + cells)].join("\n");
    const said = telling(new Diary(new Dice(1)).said, "real_trips", { value: "all" });
    const { trips } = open([{ name: "notes.csv", bytes: Buffer.from(text) }], undefined, own).read(said, schema);
    assert.equal(trips.length, rows.length);
    return (own.exports.memory as WebAssembly.Memory).buffer.byteLength / 2 ** 20;
  };
  const [narrow, commas] = [megabytes("", ""), ",".repeat(990)];
  assert.ok(megabytes(commas, "") < narrow + 4);
  // Its text of 5 MB is held a few times while it is opened.
  assert.ok(megabytes(commas, commas) < narrow + 40);
});
