// Rows that can be read as trips, though arithmetic or their looks speak against it: crates/trips/src/import/doubts.rs.

import { t } from "../ui/language.ts";
import { type Recipe, saidOf, withSource } from "./recipe.ts";
import { Reader, type Schema } from "./row.ts";
import { type Row, type Table, Unusable, attempt } from "./table.ts";
import { type Trip, hourlyPay, pay } from "./trip.ts";
import { looks } from "./words.ts";

/** A row that is saved only if the driver says that it is a trip. */
export interface Doubt {
  row: number;
  reason: string;
  trip: Trip;
}

type Read = { row: Row; trip: Trip };

export function doubtsOf(table: Table, recipe: Recipe, schema: Schema, read: Read[]): Doubt[] {
  const { guessed, shift_columns } = recipe;
  const sums = new Set(guessed ? [...sumsAmong(read), ...sumsOfOffers(table, recipe, schema, read.length)] : []);
  const reasons = read.map(({ row, trip }) => {
    const sign = table.signs.get(row.place.row);
    if (!guessed) return (shift_columns && shiftLength(trip)) ?? sign;
    const isTotal = sums.has(row) || row.cells.some((it) => looks(it, "mentions_total"));
    return isTotal ? t("it looks like a total of other rows") : (impossibility(trip) ?? sign);
  });
  const overlaps = overlapping(read.filter((_, at) => guessed && !reasons[at]).map(({ trip }) => trip));
  return read.flatMap(({ row, trip }, at) => {
    const reason = overlaps.has(trip) ? t("it overlaps another row") : reasons[at];
    return reason ? [{ row: row.place.row, reason, trip }] : [];
  });
}

function sumsAmong(read: Read[]): Row[] {
  const isSum = sumsOf(read.map(({ trip }) => trip));
  return read.filter((_, at) => isSum(at)).map(({ row }) => row);
}

/** A total may also count the rows that were not completed. */
function sumsOfOffers(table: Table, recipe: Recipe, schema: Schema, trips: number): Row[] {
  if (!recipe.fields.status || trips === table.rows.length) return [];
  const regardless = withSource(recipe, "status");
  const offers = table.rows.flatMap((row) => {
    const trip = attempt(() => new Reader(table, row, regardless, schema, new Map()).trip());
    return trip instanceof Unusable ? [] : [{ row, trip }];
  });
  return sumsAmong(offers);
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
  return shiftLength(trip);
}

const shiftLength = (trip: Trip) => (trip.duration_s >= 3 * 3600 ? t("it is as long as a shift") : undefined);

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

/** Returns what tells whether a trip has the pay of several just above or below it, and their start or their distance too. */
function sumsOf(trips: Trip[]): (at: number) => boolean {
  const before = [{ cents: 0, distance_m: 0, duration_s: 0 }];
  trips.forEach((trip, at) => {
    const { cents, distance_m, duration_s } = before[at];
    before.push({
      cents: cents + pay(trip),
      distance_m: distance_m + trip.distance_m,
      duration_s: duration_s + trip.duration_s,
    });
  });
  const byCents = new Map(before.map(({ cents }, at) => [cents, at]));
  return (at) => {
    const trip = trips[at];
    const figure = trip.distance_m > 0 ? "distance_m" : "duration_s";
    const isSumOf = (first = NaN, end = NaN) => {
      if (!(first + 2 <= end)) return false;
      const sum = before[end][figure] - before[first][figure];
      // Each was rounded by itself.
      return (
        Math.abs(sum - trip[figure]) <= end - first || [first, end - 1].some((it) => start(trips[it]) === start(trip))
      );
    };
    return (
      isSumOf(byCents.get(before[at].cents - pay(trip)), at) ||
      isSumOf(at + 1, byCents.get(before[at + 1].cents + pay(trip)))
    );
  };
}
