// Whether a file's usual trip could have happened: crates/trips/src/import/plausible.rs.

import { t } from "../ui/language.ts";
import { amount } from "./amount.ts";
import { type Recipe, answerTo } from "./recipe.ts";
import { type Table, filled, orNaN } from "./table.ts";
import { type Trip, hourlyPay, pay, wallClock } from "./trip.ts";
import { looks, most, says } from "./words.ts";

export const MOST_AT_ONCE = 4;
const SHIFT_S = 90 * 60;
const SHORT_SHIFT_S = 45 * 60;
const FEWEST_DAYS = 3;

/** The refusal of a table that itself counts several trips in its usual row. */
export function countsShifts(table: Table, recipe: Recipe): string | undefined {
  const usual = recipe.guessed ? 2 : MOST_AT_ONCE;
  if (!canHaveShifts(recipe) || !most(counts(table, recipe), (it) => it > usual)) return undefined;
  return t(
    "its rows are shifts or days, since {0} counts several trips in each. The pool takes a row for each trip",
    recipe.count_column!,
  );
}

const counts = (table: Table, { count_column = "" }: Recipe) =>
  filled(table, count_column)
    .filter((it) => !looks(it, "zero"))
    .map((cell) => orNaN(() => amount(cell, "count")) || 0);

/** Whether the rows look like shifts, and the driver has not said that they are trips. */
export function mayBeShifts(table: Table, recipe: Recipe, trips: Trip[]): boolean {
  const { started_at, ended_at, duration_s } = recipe.fields;
  const isCalledSo = [started_at, ended_at, duration_s].some((it) => says(it?.column, "shift"));
  const kept = counts(table, recipe).filter((it) => it <= MOST_AT_ONCE);
  const areSeveral = most(kept, (it) => it > 1);
  const days = new Set(trips.map((trip) => trip.started_at.slice(0, 10))).size;
  const isDaily = days === trips.length && days >= FEWEST_DAYS;
  const shift = isDaily || isTimedRoughly(recipe, trips) ? SHORT_SHIFT_S : SHIFT_S;
  const looksSo =
    canHaveShifts(recipe) && (isCalledSo || areSeveral || most(trips, (trip) => trip.duration_s >= shift));
  return !(answerTo(recipe, "rows_are_trips") ?? !looksSo);
}

const canHaveShifts = ({ guessed, shift_columns }: Recipe) => !!(guessed || shift_columns);

/** Whether lengths are given in hours, or differ but are all whole quarters of one. Trips are timed to the minute. */
function isTimedRoughly({ fields }: Recipe, trips: Trip[]): boolean {
  const lengths = [...new Set(trips.map((trip) => trip.duration_s))];
  const areRound = trips.length >= FEWEST_DAYS && lengths.length > 1 && lengths.every((it) => it % (15 * 60) === 0);
  return fields.duration_s?.unit === "hours" || areRound;
}

/** Why the driver should look at a trip again, though it is just as the file has it. */
export function oddity(trip: Trip): string | undefined {
  if (wallClock(trip).getTime() > Date.now() + 86_400_000) return t("it is in the future");
  if (hourlyPay(trip) > 30_000 && pay(trip) > 10_000) return t("it pays over $300 an hour");
  return trip.duration_s > 6 * 3600 ? t("it lasts over 6 hours") : undefined;
}

export function median(numbers: number[]): number {
  return [...numbers].sort((a, b) => a - b)[(numbers.length - 1) >> 1];
}

/** Why these trips must not be sent, if there is a reason. */
export function doubt(trips: Trip[]): string | undefined {
  if (trips.length === 0) return undefined;
  const usual = (of: (trip: Trip) => number, among = trips) => median(among.map((trip) => Math.floor(of(trip))));
  const minutes = usual((trip) => trip.duration_s / 60);
  // A file that has no distances gives them as zero.
  const moving = trips.filter((trip) => trip.distance_m > 0);
  const speed = usual((trip) => (trip.distance_m * 36) / (trip.duration_s * 10), moving);
  const dollars = usual((trip) => hourlyPay(trip) / 100);
  if (minutes < 2 || minutes > 600) {
    return t("the usual trip here takes {0} minutes. Check the unit of its time", String(minutes));
  }
  if (moving.length > 0 && (speed < 1 || speed > 130))
    return t("the usual trip here goes at {0} km an hour. Check the units", String(speed));
  if (dollars < 3 || dollars > 120) {
    return t("the usual trip here pays {0} dollars an hour. Check the currency and the units", String(dollars));
  }
  return undefined;
}
