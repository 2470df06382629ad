// Notes that keep an evening's date for the trips after midnight: crates/trips/src/import/nights.rs.

import { ownOffset, timeOfDay } from "./clock.ts";
import { type Recipe, dayOf } from "./recipe.ts";
import { cellOf } from "./source.ts";
import type { Table } from "./table.ts";
import { NOON_S, firstHour, fromHour } from "./twelve-hours.ts";

const LONGEST_PAUSE_S = 8 * 3600;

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
    return [{ row: row.place.row, day: unpadded(dayOf(recipe, table, row)), cell, seconds }];
  });
  const days: Start[][] = [];
  starts.forEach((it, at) => (starts[at - 1]?.day === it.day ? days.at(-1)!.push(it) : days.push([it])));
  const usual = days.reduce((sum, day) => sum + direction(day), 0);
  const found = days.flatMap((day) => {
    if ((direction(day) || usual) < 0) day.reverse();
    let isNight = false;
    return day.slice(1).filter(({ seconds }, at) => {
      const step = seconds - day[at].seconds;
      isNight = step + 2 * NOON_S < LONGEST_PAUSE_S || (isNight && Math.abs(step) < LONGEST_PAUSE_S / 2);
      return isNight && seconds < NOON_S;
    });
  });
  return new Map(found.sort((a, b) => a.row - b.row).map(({ row, cell }) => [row, cell]));
}

const unpadded = (day: string) => day.replace(/(^|[^a-zA-Z\d])0*/g, " ");

/** Negative if a day's latest rows come first. A leap may go either way round the clock, and shows nothing. */
function direction(day: Start[]): number {
  const steps = day.slice(1).map((it, at) => it.seconds - day[at].seconds);
  return steps.reduce((sum, step) => sum + (Math.abs(step) <= NOON_S ? Math.sign(step) : 0), 0);
}
