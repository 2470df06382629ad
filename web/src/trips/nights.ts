// Notes that keep an evening's date for the trips after midnight: crates/trips/src/import/nights.rs.

import { ownOffset, timeOfDay, timestamp } from "./clock.ts";
import { type Recipe, dayOf, orderOf } from "./recipe.ts";
import { cellOf } from "./source.ts";
import { asMeant } from "./swapped-dates.ts";
import { type Table, orNaN } from "./table.ts";
import { NOON_S, firstHour, fromHour } from "./twelve-hours.ts";

interface Start {
  row: number;
  day: string;
  cell: string;
  /** Since midnight. */
  seconds: number;
}

/** The starts that may be on the day after their date, by their rows and in their order. */
export function pastMidnight(table: Table, recipe: Recipe): Map<number, string> {
  const first = firstHour(recipe);
  const starts = (recipe.guessed ? table.rows : []).flatMap((row): Start[] => {
    const cell = cellOf(recipe.fields.started_at, table, row);
    const seconds = timeOfDay(first === undefined ? cell : fromHour(cell, first));
    if (isNaN(seconds) || ownOffset(cell) !== undefined) return [];
    return [{ row: row.place.row, day: dayOf(recipe, table, row), cell, seconds }];
  });
  if (starts.slice(1).reduce((sum, own, at) => sum + step(recipe, starts[at], own), 0) < 0) starts.reverse();
  let isNight = false;
  const found = starts.filter(({ day, seconds }, at) => {
    isNight = starts[at - 1]?.day === day && (isNight || seconds + NOON_S < starts[at - 1].seconds);
    return isNight && seconds < NOON_S;
  });
  return new Map(found.sort((a, b) => a.row - b.row).map(({ row, cell }) => [row, cell]));
}

/** Whether a row is later than the one above it, as a sign. A leap within one date may go either way round the clock. */
function step(recipe: Recipe, above: Start, own: Start): number {
  const date = ({ day }: Start) =>
    orNaN(() => Date.parse(timestamp(`${asMeant(recipe, day)} 12:00`, orderOf(recipe), undefined, "UTC"))) || 0;
  if (above.day !== own.day) return Math.sign(date(own) - date(above));
  return Math.abs(own.seconds - above.seconds) > NOON_S ? 0 : Math.sign(own.seconds - above.seconds);
}
