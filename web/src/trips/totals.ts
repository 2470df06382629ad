// Holding what was read to a table's own totals: crates/trips/src/import/totals.rs.

import { t } from "../ui/language.ts";
import { signedIn } from "./amount.ts";
import { type Recipe, answerTo, dayOf, sourcesOf } from "./recipe.ts";
import { type Source, cellOf, partsOf, sumOf, term } from "./source.ts";
import { type Row, type Table, Unusable, attempt, cellAt, orNaN } from "./table.ts";
import { says } from "./words.ts";

export const EARNED = ["base_pay_cents", "tip_cents", "bonus_cents"] as const;
/** Each part may have been rounded by itself. */
const SLACKS = [-2, -1, 0, 1, 2];
const MOST_IGNORED = 10;

/** A column of totals differs from what was read. The driver may say that it is something else. */
export class Mismatch extends Unusable {}

const dollars = (cents: number) => `${cents < 0 ? "-" : ""}$${(Math.abs(cents) / 100).toFixed(2)}`;

const totalOf = (table: Table, { fields: { total_cents } }: Recipe, row: Row) =>
  cellOf(total_cents, table, row) ? sumOf(total_cents, table, row, "total_cents") : NaN;

/** Whether a row's pay, tip and bonus come to its total as they stand, which shows that the pay includes neither. */
export function addsUp(table: Table, recipe: Recipe, row: Row): boolean | undefined {
  let gap = totalOf(table, recipe, row);
  for (const field of EARNED)
    gap -= recipe.fields[field] && !isNaN(gap) ? sumOf(recipe.fields[field], table, row, field) : NaN;
  return isNaN(gap) ? undefined : SLACKS.includes(gap);
}

/** Whether that shows a column to come on top of the pay: some row with an amount in it adds up, and no row fails to. */
export function showApart(table: Table, recipe: Recipe, part: Source): boolean {
  const sums = table.rows.map((row) => addsUp(table, recipe, row));
  const hasAmount = (row: Row) => !SLACKS.includes(orNaN(() => term(part, table, row, "cents")) || 0);
  return !sums.includes(false) && table.rows.some((row, at) => sums[at] && hasAmount(row));
}

/** Whether it is money that came by hand, which no figure of an app includes. */
const isCash = ({ column, is_subtracted }: Source) => !is_subtracted && says(column, "cash");

/** Each field that the pay may include, with the question whether it does. */
export const INCLUDED = [
  ["tip_cents", "pay_has_tips"],
  ["bonus_cents", "pay_has_bonus"],
] as const;

/** Whether some row adds up, and no ignored amount could square its total with the driver's word that the pay includes more. */
export function overrule(table: Table, recipe: Recipe): boolean {
  const said = INCLUDED.filter(([, question]) => answerTo(recipe, question));
  return table.rows.some((row) => {
    if (said.length === 0 || !addsUp(table, recipe, row)) return false;
    const included = said.reduce((sum, [field]) => sum + term(recipe.fields[field]!, table, row, field), 0);
    return attempt(() => checkRow(table, recipe, row, totalOf(table, recipe, row) - included));
  });
}

/** Pay that is said to include tips, where the only ones are added, may include those or others that the file does not give. */
export function checkIncluded(table: Table, recipe: Recipe) {
  for (const [field, question] of INCLUDED) {
    const { column, plus } = recipe.fields[field] ?? {};
    if (column || !answerTo(recipe, question)) continue;
    const added = plus?.find((it) => !isCash(it) && !showApart(table, recipe, it))?.column;
    if (added)
      throw new Unusable(t("{0} is added on top of the pay, and yet the pay is said to include such amounts", added));
  }
}

/** A column is taken off whichever sign it is written with, so it must keep to one. The other would be a refund. */
export function checkSigns(table: Table, recipe: Recipe) {
  for (const [field, { plus = [] }] of sourcesOf(recipe)) {
    for (const { is_subtracted, ...written } of plus) {
      const has = (sign: number) => table.rows.some((row) => sign * orNaN(() => term(written, table, row, field)) > 0);
      if (is_subtracted && has(1) && has(-1))
        throw new Unusable(
          t(
            "{0} has amounts of both signs. Write those that are to be taken off with a minus, and add the column",
            written.column!,
          ),
        );
    }
  }
}

/** A row's total must be what its trip earned, give or take what the driver has said is not pay, or has added in cash. */
export function checkRow(table: Table, recipe: Recipe, row: Row, earned: number) {
  const total = totalOf(table, recipe, row);
  if (isNaN(total)) return;
  const { column, unit } = recipe.fields.total_cents!;
  const added = EARNED.flatMap((field) => recipe.fields[field]?.plus ?? []).filter((it) => it.is_told && isCash(it));
  // What an app keeps back from its payout is never pay.
  const isKeptBack = total < earned && says(column, "payout") && added.length === 0;
  const ignored = [...(isKeptBack ? [] : (recipe.ignored ?? [])), ...added.map((it) => it.column)].map((it) =>
    orNaN(() => signedIn(table, cellAt(table, row, it) || "0", "cents", unit)),
  );
  let gaps = [total - earned];
  for (const amount of ignored.filter(Boolean).slice(0, MOST_IGNORED))
    gaps = gaps.flatMap((gap) => [gap, gap - amount, gap + amount]);
  if (gaps.some((gap) => SLACKS.includes(gap))) return;
  const values = [String(row.place.row), column!, dollars(total), dollars(earned)];
  throw new Mismatch(t("in row {0}, {1} is {2}, but the pay, the tip and the bonus come to {3}", ...values));
}

/** A row of totals must add up the rows since an earlier one or the start of a day, or else the whole table. */
export function checkColumns(table: Table, recipe: Recipe) {
  if (table.totals.length === 0) return;
  const days = table.rows.map((row) => dayOf(recipe, table, row));
  for (const part of [...EARNED, "total_cents" as const].flatMap((field) => partsOf(recipe.fields[field]))) {
    // As in a spreadsheet, text adds nothing.
    const amount = (row: Row) => orNaN(() => term(part, table, row, "cents")) || 0;
    const whole = table.rows.reduce((sum, row) => sum + amount(row), 0);
    const earlier = new Set([0]);
    let soFar = 0;
    let at = 0;
    for (const totals of table.totals) {
      const before = soFar;
      for (; table.rows[at]?.place.row < totals.place.row; at++) {
        if (days[at] !== days[at - 1]) earlier.add(soFar);
        soFar += amount(table.rows[at]);
      }
      const stated = amount(totals);
      if (stated !== 0 && !SLACKS.some((slack) => earlier.has(soFar - stated + slack) || stated + slack === whole)) {
        const values = [String(totals.place.row), dollars(stated), part.column!, dollars(soFar - before)];
        throw new Unusable(
          t(
            "row {0} gives {1} as the total of {2}, but the rows above it come to {3}. Correct it, or delete that row",
            ...values,
          ),
        );
      }
      earlier.add(soFar);
    }
  }
}
