// Rows that may be work, and make no trip: crates/trips/src/import/left_out.rs.

import { t, translated } from "../ui/language.ts";
import { timeOfDay } from "./clock.ts";
import { type Recipe, renamed, saidOf } from "./recipe.ts";
import { cellOf, sumOf } from "./source.ts";
import { type Row, type Skipped, type Table, cellAt } from "./table.ts";
import { isCompleted } from "./words.ts";

const FEW = 3;

export const twin = () =>
  t(
    "it has the time and the figures of another row, so they would count once. If both are orders, make one row of them",
  );

/** The reasons by which no work is lost. */
const harmless = ({ checks = [] }: Recipe) => [
  t("the trip was not completed"),
  t("it repeats another row"),
  t("it is a row of totals"),
  t("it holds no trip"),
  t("you have said that it is no trip"),
  t("this whole file is left out, since it lists neither Uber's trips nor its payments"),
  ...checks.map((it) => translated(it.otherwise)).filter((it) => it !== t("the pay is not in US dollars")),
];

/** Each word of the column of statuses, the empty one too, and whether it is known to mean a completed trip or not to. */
export function statusesOf(table: Table, recipe: Recipe): Map<string, boolean | undefined> {
  const { column, value = "" } = recipe.fields.status ?? {};
  const words = new Set(column === undefined ? [] : table.rows.map((row) => cellAt(table, row, column)));
  const meaning = (word: string) => isCompleted(column, renamed(recipe, word));
  return new Map([...words].map((word) => [word, meaning(word || value)]));
}

/** All such rows, if the driver has yet to agree: they are more than a few, or something is not understood. */
export function unagreed(table: Table, recipe: Recipe, trips: number, skipped: Skipped[]): Skipped[] {
  const reasons = harmless(recipe);
  const lost = skipped.filter(({ reason }) => !reasons.includes(reason));
  const isUnderstood =
    ![...statusesOf(table, recipe).values()].includes(undefined) && lost.every((it) => it.reason !== twin());
  const few =
    isUnderstood && !hasOddTotal(table, recipe, lost) ? Math.max(1, Math.min(trips / 5, FEW), trips / 100) : 0;
  const said = saidOf(recipe, "leave_out") ?? "";
  return trips === 0 || lost.length <= (/^\d+$/.test(said) ? Number(said) : few) ? [] : lost;
}

/** Whether one of them has no start, and pays more than any row that has. It may be a total that does not add up. */
function hasOddTotal(table: Table, { fields }: Recipe, lost: Skipped[]): boolean {
  if (lost.length === 0) return false;
  const pay = (row: Row) => sumOf(fields.base_pay_cents, table, row, "cents") || 0;
  const timed = table.rows.filter((row) => !isNaN(timeOfDay(cellOf(fields.started_at, table, row))));
  const most = timed.reduce((most, row) => Math.max(most, pay(row)), 0);
  const rows = new Set(lost.map(({ row }) => row));
  return table.rows.some((row) => pay(row) > most && rows.has(row.place.row));
}
