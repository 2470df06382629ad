// Notes that keep an evening's date for the trips after midnight: crates/trips/src/import/nights.rs.

import { ownOffset, timeOfDay, timestamp, wallSeconds } from "./clock.ts";
import { type Recipe, dayOf, orderOf } from "./recipe.ts";
import { cellOf } from "./source.ts";
import { asMeant } from "./swapped-dates.ts";
import { type Table, orNaN } from "./table.ts";
import { NOON_S, firstHour, fromHour } from "./twelve-hours.ts";

const LONGEST_PAUSE_S = 8 * 3600;
const DAWN_S = 6 * 3600;
const EVENINGS_END_S = 2 * 3600;

interface Start {
  row: number;
  /** The midnight at which its date begins, or else the date as it is written. */
  day: number | string;
  cell: string;
  /** Since midnight. */
  seconds: number;
  /** As it is dated, or NaN. */
  moment: number;
}

/** The starts that may be on the day after their date, by their rows and in their order. */
export function pastMidnight(table: Table, recipe: Recipe): Map<number, string> {
  const first = firstHour(recipe);
  const starts = (recipe.guessed ? table.rows : []).flatMap((row): Start[] => {
    const cell = cellOf(recipe.fields.started_at, table, row);
    const seconds = timeOfDay(first === undefined ? cell : fromHour(cell, first));
    if (isNaN(seconds) || ownOffset(cell) !== undefined) return [];
    const date = dayOf(recipe, table, row);
    const midnight = orNaN(() =>
      wallSeconds(timestamp(`${asMeant(recipe, date)} 00:00`, orderOf(recipe), undefined, "UTC")),
    );
    return [{ row: row.place.row, day: midnight || date, cell, seconds, moment: midnight + seconds }];
  });
  const days: Start[][] = [];
  starts.forEach((it, at) => (starts[at - 1]?.day === it.day ? days.at(-1)!.push(it) : days.push([it])));
  const hours = days.reduce((sum, day) => sum + direction(day), 0);
  const dates = days.slice(1).reduce((sum, [it], at) => sum + (Math.sign(it.moment - days[at][0].moment) || 0), 0);
  const isBackward = (hours || dates) < 0;
  // One step back may be a trip that was noted late.
  const isSurelyBackward =
    hours < -1 || (hours <= 0 && days.slice(1).some((below, at) => turnsAtMidnight(days[at], below)));
  const found = days.flatMap((day) => {
    const own = direction(day);
    const down = isSurelyBackward && own <= 0 ? [] : nightIn(day);
    const up = isBackward || own < 0 ? nightIn([...day].reverse()) : [];
    return down.length === 0 || (up.length > 0 && own <= 0) ? up : down;
  });
  return new Map(found.sort((a, b) => a.row - b.row).map(({ row, cell }) => [row, cell]));
}

/** The starts that follow an evening through midnight. */
function nightIn(inTurn: Start[]): Start[] {
  let isNight = false;
  return inTurn.slice(1).filter(({ seconds }, at) => {
    const step = seconds - inTurn[at].seconds;
    const goesOn = seconds < DAWN_S || Math.abs(step) < LONGEST_PAUSE_S / 2;
    isNight = step + 2 * NOON_S < LONGEST_PAUSE_S || (isNight && goesOn);
    return isNight && seconds < NOON_S;
  });
}

/** Whether a date has only the end of the evening that is listed below it, and so nights have their own dates. */
const turnsAtMidnight = (day: Start[], [evening]: Start[]) =>
  day.every(({ moment }) => moment >= evening.moment && moment < evening.moment + EVENINGS_END_S);

/** Negative if a day's latest rows come first. A leap may go either way round the clock, and shows nothing. */
function direction(day: Start[]): number {
  const steps = day.slice(1).map((it, at) => it.seconds - day[at].seconds);
  return steps.reduce((sum, step) => sum + (Math.abs(step) <= NOON_S ? Math.sign(step) : 0), 0);
}
