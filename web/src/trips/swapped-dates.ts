// Dates that a spreadsheet took the wrong way round: crates/trips/src/import/swapped_dates.rs.

import { dateOrder } from "./guess.ts";
import { type Recipe, answerTo } from "./recipe.ts";
import { type Table, filled } from "./table.ts";

const STORED = /^(\d{4})([/-])(\d\d)[/-](\d\d)/;

/** One that may be. All stored dates must allow it, and either others were left as text, or a workbook has one day in many months. */
export function swappedExample(table: Table, { guessed, fields }: Recipe): string | undefined {
  const cells = guessed ? filled(table, fields.started_on?.column ?? fields.started_at?.column ?? "") : [];
  const stored = cells.map((cell) => STORED.exec(cell)).filter((it) => it !== null);
  const [months, days] = [3, 4].map((at) => new Set(stored.map((it) => it[at])));
  const first = stored.find((it) => it[3] !== it[4]);
  if (!first || stored.some((it) => it[4] > "12")) return undefined;
  const isMonthly = first[2] === "/" && days.size === 1 && months.size > 1;
  return isMonthly || dateOrder(cells) !== undefined ? first[0] : undefined;
}

/** A cell with its date as the driver meant it. */
export const asMeant = (recipe: Recipe, cell: string) =>
  answerTo(recipe, "dates_swapped") ? cell.replace(STORED, "$1$2$4$2$3") : cell;
