// An export as trips, and the reason for every other row: crates/trips/src/import/mod.rs.

import { t } from "../ui/language.ts";
import { type Doubt, doubtsOf, isReal } from "./doubts.ts";
import type { Export } from "./export.ts";
import { twin, unagreed } from "./left-out.ts";
import { pastMidnight } from "./nights.ts";
import { countsShifts, doubt, mayBeShifts } from "./plausible.ts";
import { type Field, type Recipe, answerTo, dayOf, lacking, sourcesOf } from "./recipe.ts";
import { rereadings } from "./rereadings.ts";
import { Reader, type Schema } from "./row.ts";
import { columnsOf } from "./source.ts";
import { type Skipped, Unusable, attempt, checkSingle } from "./table.ts";
import { Mismatch, checkColumns, checkIncluded, checkRow, checkSigns, overrule } from "./totals.ts";
import { type Trip, pay, wallClock } from "./trip.ts";
import { type Sums, total } from "./uber/payments.ts";
import { type Question, questions } from "./unused.ts";

export interface Imported {
  trips: Trip[];
  skipped: Skipped[];
  /** What the driver has yet to say of fields, and of columns. While there is any, there are no trips. */
  lacks: Field[];
  questions: Question[];
  /** The rows that the driver is asked about, or has been. */
  doubts: Doubt[];
  /** The rows that they have yet to agree to leave out. */
  lost: Skipped[];
  /** Why none of it may be sent. There are then no trips. */
  refusal?: string;
  /** The column on whose word it is refused, which the driver may say is something else. */
  disputed?: string;
  /** Whether it is that the rows look like shifts, which the driver may deny. */
  mayBeShifts?: boolean;
  /** The export's payments: all of them, and those behind these trips. */
  payments?: { all: Sums; imported: Sums };
  /** The file's names that the cooperative does not list, each with its field. The driver may rename them. */
  strangers: Map<string, Field>;
}

export function importTrips(opened: Export, recipe: Recipe, schema: Schema): Imported {
  const { table } = opened;
  const none: Imported = {
    trips: [],
    skipped: [],
    lacks: [],
    questions: [],
    doubts: [],
    lost: [],
    strangers: new Map(),
  };
  const refusal = countsShifts(table, recipe);
  if (refusal) return { ...none, refusal };
  const open = { ...none, lacks: lacking(recipe, table), questions: questions(table, recipe) };
  if (open.lacks.length > 0) return open;
  const imported = attempt(() => {
    for (const [, source] of sourcesOf(recipe)) columnsOf(source).forEach((column) => checkSingle(table, column));
    if (open.questions.length > 0) return open;
    const next_day_rows = new Set(answerTo(recipe, "next_day") ? pastMidnight(table, recipe).keys() : []);
    const settled = { ...recipe, is_overruled: overrule(table, recipe), next_day_rows };
    return { ...none, ...readRows(opened, settled, schema) };
  });
  const disputed = imported instanceof Mismatch ? recipe.fields.total_cents?.column : undefined;
  if (imported instanceof Unusable) return { ...open, refusal: imported.message, disputed };
  if (imported === open) return open;
  const refused = (refusal: string) => ({ ...imported, trips: [], payments: undefined, refusal });
  const why = doubt(imported.trips);
  if (why) return refused(why);
  if (mayBeShifts(table, recipe, imported.trips))
    return {
      ...refused(t("its rows look like shifts or days. The pool takes a row for each trip")),
      mayBeShifts: true,
    };
  const waiting = { ...imported, trips: [], payments: undefined };
  if (imported.doubts.length > 0 && isReal(recipe, imported.doubts[0].row) === undefined)
    return { ...waiting, lacks: ["real_trips"] };
  const lost = unagreed(table, recipe, imported.trips.length, imported.skipped);
  return lost.length > 0 ? { ...waiting, lost, lacks: ["leave_out"] } : imported;
}

function readRows(opened: Export, recipe: Recipe, schema: Schema) {
  const { table, payments, spans } = opened;
  checkIncluded(table, recipe);
  checkSigns(table, recipe);
  checkColumns(table, recipe);
  const strangers: Imported["strangers"] = new Map();
  const skipped = [...opened.skipped];
  const used = new Map<string, { at: number; trip: Trip }>();
  const all = table.rows.map((row) => attempt(() => new Reader(table, row, recipe, schema, strangers).trip()));
  const readable = all.flatMap((trip, at) => (trip instanceof Unusable ? [] : [{ row: table.rows[at], trip }]));
  const doubts = doubtsOf(table, recipe, schema, readable);
  const disowned = new Set(doubts.map(({ row }) => row).filter((row) => isReal(recipe, row) === false));
  table.rows.forEach((row, at) => {
    const trip = disowned.has(row.place.row) ? new Unusable(t("you have said that it is no trip")) : all[at];
    const key = JSON.stringify(trip);
    if (trip instanceof Unusable || used.has(key)) {
      const differs = () =>
        recipe.guessed && table.rows[used.get(key)!.at].cells.some((it, at) => it !== row.cells[at]);
      const reason = trip instanceof Unusable ? trip.message : differs() ? twin() : t("it repeats another row");
      for (const place of spans?.[at].places ?? [row.place]) skipped.push({ ...place, reason });
    } else {
      checkRow(table, recipe, row, pay(trip));
      used.set(key, { at, trip });
    }
  });
  skipped.sort((a, b) => (a.file === b.file ? a.row - b.row : a.file < b.file ? -1 : 1));
  const read = [...used.values()];
  return {
    trips: read.map(({ at, trip }) => withTraits(opened, recipe, schema, at, trip)),
    skipped,
    doubts,
    strangers,
    payments: payments && { all: payments.all, imported: total(read.map(({ at }) => payments.byRow[at])) },
  };
}

/** A trip that rests on the driver's word may come again with another word, and so is known by its time. */
function withTraits(
  { table, spans, recipe: untold }: Export,
  recipe: Recipe,
  schema: Schema,
  at: number,
  trip: Trip,
): Trip {
  const [stated, told] = [untold, recipe].map((it) => new Reader(table, table.rows[at], it, schema, new Map()));
  if (recipe.own_columns && JSON.stringify(attempt(() => stated.trip())) === JSON.stringify(trip)) return trip;
  const span = spans?.[at];
  return {
    ...trip,
    span_s: span?.seconds ?? trip.duration_s,
    ...(span?.shortestLeg !== undefined && { shortest_leg_s: span.shortestLeg }),
    is_platform_told: stated.platform() !== trip.platform,
    is_typed: !!recipe.guessed,
    other_starts: told.otherStarts(trip.started_at),
    rereadings: rereadings(table, table.rows[at], recipe, wallClock(trip).getTime() / 1000),
    is_day_told: dayOf(recipe, table, table.rows[at]) === "",
  };
}
