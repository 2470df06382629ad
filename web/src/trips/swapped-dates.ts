// Dates that a spreadsheet took the wrong way round: crates/trips/src/import/swapped_dates.rs.

import { dateIn, respelt } from "./clock.ts";
import { dateOrder } from "./guess.ts";
import { type Recipe, answerTo } from "./recipe.ts";
import { type Table, filled } from "./table.ts";

const STORED = /^(\d{4})([/-])(\d\d?)[/-](\d\d?)/;
const YEARLESS = /^\d\d?[/.-]\d\d?\.?( |$)/;

export const hasStoredDates = ({ rows }: Table) => rows.some(({ cells }) => cells.some((it) => STORED.test(it)));

/** A spreadsheet writes all its dates in one way. If that is in figures, those in words are the driver's own. */
const inFigures = (recipe: Recipe, cell: string) => (recipe.has_stored_dates ? cell : respelt(cell));

/** One that may be. All stored dates must allow it, and either others were left as text, or a workbook has fewer days than months. */
export function swappedExample(table: Table, recipe: Recipe): string | undefined {
  const { guessed, fields } = recipe;
  const cells = guessed ? filled(table, fields.started_on?.column ?? fields.started_at?.column ?? "") : [];
  const stored = cells.flatMap((cell) => {
    const parts = STORED.exec(inFigures(recipe, cell));
    return parts ? [{ cell, month: +parts[3], day: +parts[4], isWorkbooks: parts[2] === "/" }] : [];
  });
  const [months, days] = (["month", "day"] as const).map((part) => new Set(stored.map((it) => it[part])));
  const first = stored.find(({ month, day }) => month !== day);
  if (!first || stored.some(({ day }) => day > 12)) return undefined;
  const isMonthly = first.isWorkbooks && days.size < months.size;
  const hasText = dateOrder(cells) !== undefined || cells.some((it) => YEARLESS.test(it));
  return isMonthly || hasText ? dateIn(first.cell) : undefined;
}

/** A cell with its date as the driver meant it. */
export const asMeant = (recipe: Recipe, cell: string) =>
  answerTo(recipe, "dates_swapped") && STORED.test(inFigures(recipe, cell))
    ? inFigures(recipe, cell).replace(STORED, "$1$2$4$2$3")
    : cell;
