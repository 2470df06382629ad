// Known trips in many layouts, whose driver answers truthfully and only what is asked. `SEED=2 FILES=20000` draws others.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isWorkbook, openExport } from "../src/trips/export.ts";
import { importTrips } from "../src/trips/import.ts";
import { statusesOf } from "../src/trips/left-out.ts";
import type { Source } from "../src/trips/source.ts";
import { Unusable, attempt } from "../src/trips/table.ts";
import type { Trip } from "../src/trips/trip.ts";
import { sheetsOf } from "../src/trips/workbook.ts";
import { Dice } from "./support/dice.ts";
import { type Case, byCommand, byPage } from "./support/importers.ts";
import { type Layout, layOut } from "./support/layouts.ts";
import { type Offer, two } from "./support/notebook.ts";
import { schema, told } from "./support/reading.ts";

const MOST_ANSWERS = 30;

/** The case with one more answer, unless nothing is asked. */
function answered({ notebook, taken }: Layout, said: Case): Case | undefined {
  const opened = attempt(() => openExport(said.files));
  if (opened instanceof Unusable) return undefined;
  const { fields, ignored = [], renames } = said as Case & { fields: Record<string, Source> };
  const recipe = { ...told(opened, fields, ignored), renames };
  const { lacks, questions, doubts, lost } = importTrips(opened, recipe, schema);
  const saying = (field: string, source: Source) => ({
    ...said,
    fields: { ...fields, [field]: { ...fields[field], ...source } },
  });
  const field = lacks.find((it) => notebook.fields[it] && !fields[it]?.column && !fields[it]?.value);
  if (field) return saying(field, notebook.fields[field]);
  if (questions.length > 0) {
    const use = notebook.uses.get(questions[0].column);
    return use ? saying(...use) : { ...said, ignored: [...ignored, questions[0].column] };
  }
  const [word] = [...statusesOf(opened.table, recipe)].find(([, meaning]) => meaning === undefined) ?? [];
  if (word !== undefined) {
    const value = notebook.statuses.get(word) ? "completed" : "not-completed";
    return word ? { ...said, renames: { ...renames, [word]: value } } : saying("status", { value });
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

test("both importers ask alike, and then give just the trips that were driven, or the cause why they cannot", async () => {
  const dice = new Dice(Number(process.env.SEED ?? 1));
  const steps: { layout: Layout; said: Case }[] = [];
  for (let left = Number(process.env.FILES ?? 400); left > 0; left--) {
    const layout = await layOut(dice);
    const { file, notebook, cause } = layout;
    const sheet = isWorkbook(file) && (await sheetsOf(file.bytes)).get("June");
    const talk: Case[] = [];
    for (
      let said: Case | undefined = { files: [{ ...file, ...sheet }], fields: {} };
      said;
      said = answered(layout, said)
    )
      assert.ok(talk.push(said) < MOST_ANSWERS, `the questions do not end:\n${layout.lines.join("\n")}`);
    steps.push(...[dice.pick(talk), ...talk.slice(-3)].map((said) => ({ layout, said })));

    const outcome = byPage(talk.at(-1)!);
    const story = [...layout.lines, JSON.stringify({ ...talk.at(-1), files: undefined }), JSON.stringify(outcome)];
    const driven = cause ? [] : notebook.offers.filter((it) => it.isTaken).map(trueFigures);
    assert.deepEqual((outcome.trips ?? []).map(figuresOf), driven, story.join("\n"));
    if (cause) assert.match(JSON.stringify(outcome), cause, story.join("\n"));
  }
  const outcomes = byCommand(steps.map(({ layout, said }) => ({ ...said, files: [layout.file] })));
  steps.forEach(({ layout: { lines }, said }, at) =>
    assert.deepEqual({ lines, ...outcomes[at] }, { lines, ...byPage(said) }),
  );
});
