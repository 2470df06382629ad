// Rows that can be read as trips, though arithmetic or their looks speak against it: crates/trips/src/import/doubts.rs.

import { t } from "../ui/language.ts";
import { standIn } from "./amount.ts";
import { timeOfDay } from "./clock.ts";
import { type Field, type Recipe, saidOf, withSource } from "./recipe.ts";
import { Reader, type Schema } from "./row.ts";
import { cellOf, sumOf } from "./source.ts";
import { type Summand, sumsAmong } from "./sums.ts";
import { type Row, type Table, Unusable, attempt, cellAt, orNaN } from "./table.ts";
import { EARNED } from "./totals.ts";
import { type Trip, hourlyPay, pay } from "./trip.ts";
import { looks } from "./words.ts";

const SHIFT_S = 3 * 3600;

/** A row that is saved only if the driver says that it is a trip. */
export interface Doubt {
  row: number;
  reason: string;
  trip: Trip;
}

type Read = { row: Row; trip: Trip };

export function doubtsOf(table: Table, recipe: Recipe, schema: Schema, read: Read[]): Doubt[] {
  const { guessed, shift_columns } = recipe;
  const sums = new Set(
    guessed ? [...sumsAmong(read.map(summand)), ...sumsOfOffers(table, recipe, schema, read.length)] : [],
  );
  const reasons = read.map(({ row, trip }) => {
    const sign = table.signs.get(row.place.row);
    if (!guessed) {
      const count = cellAt(table, row, recipe.count_column);
      const isShort = trip.service === "delivery" || (count && orNaN(() => standIn(count, "count")) > 1);
      return (shift_columns && shiftLength(trip, isShort ? SHIFT_S / 2 : SHIFT_S)) ?? sign;
    }
    const isTotal =
      sums.has(row.place.row) || row.cells.some((it) => looks(it, "mentions_total") || looks(it, "total"));
    return isTotal
      ? t("it looks like a total of other rows")
      : (impossibility(trip) ?? sign ?? unreadCell(table, recipe, row));
  });
  const overlaps = overlapping(read.filter((_, at) => guessed && !reasons[at]).map(({ trip }) => trip));
  return read.flatMap(({ row, trip }, at) => {
    const reason = overlaps.has(trip) ? t("it overlaps another row") : reasons[at];
    return reason ? [{ row: row.place.row, reason, trip }] : [];
  });
}

/** A total may also count the rows that were not completed, or cannot be read. */
function sumsOfOffers(table: Table, recipe: Recipe, schema: Schema, trips: number): number[] {
  if (trips === table.rows.length) return [];
  const regardless = withSource(recipe, "status");
  const offers = table.rows.map((row) => {
    const sum = (field: Field) => sumOf(recipe.fields[field], table, row, field) || 0;
    const cents = EARNED.map(sum).reduce((a, b) => a + b);
    const trip = attempt(() => new Reader(table, row, regardless, schema, new Map()).trip());
    if (!(trip instanceof Unusable)) return { ...summand({ row, trip }), cents };
    return { row: row.place.row, cents, metres: sum("distance_m"), seconds: sum("duration_s"), start: "" };
  });
  return sumsAmong(offers);
}

const summand = ({ row, trip }: Read): Summand => ({
  row: row.place.row,
  cents: pay(trip),
  metres: trip.distance_m,
  seconds: trip.duration_s,
  start: trip.started_at.slice(0, 19),
});

/** A total that is no amount, or an end that was not needed and is no time, may say what became of the trip. */
function unreadCell(table: Table, { fields: { total_cents, ended_at } }: Recipe, row: Row): string | undefined {
  const [total, end] = [total_cents, ended_at].map((it) => cellOf(it, table, row));
  const cells = [isNaN(sumOf(total_cents, table, row, "total_cents")) && total, isNaN(timeOfDay(end)) && end];
  const cell = cells.find((it) => it && !it.startsWith("#"));
  return cell ? t('it has "{0}" in place of a figure', cell) : undefined;
}

/** Whether the driver says that a row in doubt is a trip, by an answer such as 4,7-9, all or none. */
export function isReal(recipe: Recipe, row: number): boolean | undefined {
  const found = (saidOf(recipe, "real_trips") ?? "").split(",").map((part) => {
    const [, word, first, last = first] = /^(?:(all|none)|(\d+)(?:-(\d+))?)$/.exec(part.trim()) ?? [];
    return word ? word === "all" : first ? +first <= row && row <= +last : undefined;
  });
  return found.includes(undefined) ? undefined : found.includes(true);
}

const start = (trip: Trip) => Math.floor(Date.parse(trip.started_at) / 1000);

const end = (trip: Trip) => start(trip) + trip.duration_s;

function impossibility(trip: Trip): string | undefined {
  if (trip.distance_m > 45 * trip.duration_s) return t("it goes at over 100 miles an hour");
  if (hourlyPay(trip) > (pay(trip) > 10_000 ? 30_000 : 60_000)) return t("it pays over $300 an hour");
  if (pay(trip) === 0) return t("it pays nothing");
  if (trip.rider_fare_cents === trip.base_pay_cents)
    return t("its pay is all that the customer paid, before the app's cut");
  return shiftLength(trip, SHIFT_S);
}

const shiftLength = (trip: Trip, shift: number) =>
  trip.duration_s >= shift ? t("it is as long as a shift") : undefined;

/** The longer of each two trips that share over half of the shorter's time. */
function overlapping(trips: Trip[]): Set<Trip> {
  const found = new Set<Trip>();
  let [last] = trips.sort((a, b) => start(a) - start(b));
  for (const next of trips) {
    const [shorter, longer] = next.duration_s < last.duration_s ? [next, last] : [last, next];
    const shared = Math.min(end(last), end(next)) - start(next);
    if (2 * shared > shorter.duration_s && JSON.stringify(next) !== JSON.stringify(last)) {
      found.add(longer);
      last = shorter;
    } else if (end(next) > end(last)) last = next;
  }
  return found;
}
