// Rows that may be work, and make no trip: crates/trips/src/import/left_out.rs.

import { t, translated } from "../ui/language.ts";
import { type Recipe, saidOf } from "./recipe.ts";
import { type Skipped, type Table, cellAt } from "./table.ts";
import { isCompleted } from "./words.ts";

const FEW = 3;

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
export function statusesOf(table: Table, { fields, renames = {} }: Recipe): Map<string, boolean | undefined> {
  const { column, value = "" } = fields.status ?? {};
  const words = new Set(column === undefined ? [] : table.rows.map((row) => cellAt(table, row, column)));
  const meaning = (word: string) => isCompleted(column, Object.hasOwn(renames, word) ? renames[word] : word);
  return new Map([...words].map((word) => [word, meaning(word || value)]));
}

/** All such rows, if the driver has yet to agree: they are more than a few, or some status is not understood. */
export function unagreed(table: Table, recipe: Recipe, trips: number, skipped: Skipped[]): Skipped[] {
  const reasons = harmless(recipe);
  const lost = skipped.filter(({ reason }) => !reasons.includes(reason));
  const isUnderstood = ![...statusesOf(table, recipe).values()].includes(undefined);
  const few = isUnderstood ? Math.max(1, Math.min(trips / 5, FEW), trips / 100) : 0;
  const said = saidOf(recipe, "leave_out") ?? "";
  return trips === 0 || lost.length <= (/^\d+$/.test(said) ? Number(said) : few) ? [] : lost;
}
