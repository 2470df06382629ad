// Known trips in many layouts, whose driver answers truthfully and only what is asked. `SEED=2 FILES=20000` draws others.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Field, Form } from "../src/trips/form.ts";
import { Unusable } from "../src/trips/importer.ts";
import { type Said, type Told, renaming, telling } from "../src/trips/said.ts";
import type { Trip } from "../src/trips/trip.ts";
import { Dice } from "./support/dice.ts";
import { type Layout, layOut } from "./support/layouts.ts";
import { type Offer, two } from "./support/notebook.ts";
import { newImporter, open, schema } from "./support/reading.ts";

const MOST_ANSWERS = 30;

/** One more answer, unless nothing is asked. */
function answered({ notebook, taken }: Layout, form: Form, said: Said): Said | undefined {
  const { fields, ignored = [] } = said;
  const { lacks, questions, statuses, doubts, lost } = form;
  const saying = (field: string, told: Told) => telling(said, field as Field, told);
  const field = lacks.find((it) => notebook.fields[it] && !fields[it]?.column && !fields[it]?.value);
  if (field) return saying(field, notebook.fields[field]);
  if (questions.length > 0) {
    const use = notebook.uses.get(questions[0].column);
    return use ? saying(...use) : { ...said, ignored: [...ignored, questions[0].column] };
  }
  const [word] = statuses.find(([, meaning]) => meaning === null) ?? [];
  if (word !== undefined) {
    const value = notebook.statuses.get(word) ? "completed" : "not-completed";
    return word ? renaming(said, word, value) : saying("status", { value });
  }
  const real = doubts.map(({ row }) => row).filter((row) => taken.includes(row));
  if (lacks.includes("real_trips")) return saying("real_trips", { value: real.join() || "none" });
  const mayLeave = lost.length > 0 && !lost.some(({ row }) => taken.includes(row));
  return mayLeave ? saying("leave_out", { value: String(lost.length) }) : undefined;
}

const figuresOf = (it: Trip) => [it.started_at, it.duration_s, it.distance_m, it.base_pay_cents, it.tip_cents];

const trueFigures = ({ day, start, end, tenths, pay, tip, cash }: Offer) => [
  `2024-06-${two(day)}T${two(Math.floor(start / 60))}:${two(start % 60)}:00-05:00`,
  60 * (end - start),
  Math.round(160.9344 * tenths),
  pay,
  tip + cash,
];

const importer = newImporter();

/** Answers until nothing is asked. */
function outcomeOf(layout: Layout): Partial<Form> & { said?: Said } {
  try {
    const opened = open([layout.file], undefined, importer);
    for (let said: Said = { fields: {} }, left = MOST_ANSWERS; left > 0; left--) {
      const { trips, skipped, refusal, lacks } = opened.read(said, schema);
      const next = answered(layout, opened.read(said, schema), said);
      if (!next) return { trips, skipped, refusal, lacks, said };
      said = next;
    }
  } catch (why) {
    if (why instanceof Unusable) return { refusal: why.message };
    throw why;
  }
  assert.fail(`the questions do not end:\n${layout.lines.join("\n")}`);
}

test("the importer asks, and then gives just the trips that were driven, or the cause why it cannot", async () => {
  const dice = new Dice(Number(process.env.SEED ?? 1));
  for (let left = Number(process.env.FILES ?? 400); left > 0; left--) {
    const layout = await layOut(dice);
    const { notebook, cause, lines } = layout;
    const outcome = outcomeOf(layout);
    const story = [...lines, JSON.stringify(outcome)].join("\n");
    const driven = cause ? [] : notebook.offers.filter((it) => it.isTaken).map(trueFigures);
    assert.deepEqual((outcome.trips ?? []).map(figuresOf), driven, story);
    if (cause) assert.match(JSON.stringify(outcome), cause, story);
  }
});
