// Dates that a spreadsheet took the wrong way round: crates/trips/src/import/swapped_dates.rs.

import { dateIn, respelt } from "./clock.ts";
import { dateOrder } from "./guess.ts";
import { type Recipe, answerTo } from "./recipe.ts";
import { type Table, filled } from "./table.ts";

const STORED = /^(\d{4})([/-])(\d\d?)[/-](\d\d?)/;

/** One that may be. All stored dates must allow it, and either others were left as text, or a workbook has fewer days than months. */
export function swappedExample(table: Table, { guessed, fields }: Recipe): string | undefined {
  const cells = guessed ? filled(table, fields.started_on?.column ?? fields.started_at?.column ?? "") : [];
  const stored = cells.flatMap((cell) => {
    const parts = STORED.exec(respelt(cell));
    return parts ? [{ cell, month: +parts[3], day: +parts[4], isWorkbooks: parts[2] === "/" }] : [];
  });
  const [months, days] = (["month", "day"] as const).map((part) => new Set(stored.map((it) => it[part])));
  const first = stored.find(({ month, day }) => month !== day);
  if (!first || stored.some(({ day }) => day > 12)) return undefined;
  const isMonthly = first.isWorkbooks && days.size < months.size;
  return isMonthly || dateOrder(cells) !== undefined ? dateIn(first.cell) : undefined;
}

/** A cell with its date as the driver meant it. */
export const asMeant = (recipe: Recipe, cell: string) =>
  answerTo(recipe, "dates_swapped") && STORED.test(respelt(cell)) ? respelt(cell).replace(STORED, "$1$2$4$2$3") : cell;
