// A trip as the bits of an upload row. The charter says where each lies: crates/query/src/format/spelling.rs.

import { type Trip, hourlyPay, SERVICES, wallClock } from "../trips/trip.ts";
import { advice } from "./advice.ts";

interface Bits {
  start: number;
  max: number;
}

interface Place {
  start: number;
  radix: number;
}

type Spelling =
  | { plain: { known: number | null; bits: Bits } }
  | { indexed: { lead: Place; tiers: [{ buckets: number }, Place[]][]; slack: Bits | null } };

export interface RowFormat {
  width: number;
  attributes: { name: string; min: number; max: number; spelling: Spelling }[];
  advice: [name: string, spelling: Spelling][];
}

/** The public length of a run: a multiple of four with at most three significant bits. */
export function paddedRows(trips: number): number {
  const step = Math.max(4, 2 ** (31 - Math.clz32(trips)) / 4);
  return Math.ceil(trips / step) * step;
}

/** The positions of the bits that are set. The first, `present`, always is. */
export function setBits(format: RowFormat, platforms: string[], trip: Trip): number[] {
  const values = { ...attributes(trip, platforms), ...advice(trip) };
  const advised = format.advice.map(([name, spelling]) => ({ name, min: 0, spelling }));
  const bits = [...format.attributes, ...advised].flatMap(({ name, min, spelling }) => {
    const value = values[name];
    if (value === undefined) throw new Error(`this page is too old to know a trip's ${name}`);
    return value === null ? [] : spell(spelling, value - min);
  });
  return [0, ...bits];
}

function attributes(trip: Trip, platforms: string[]): Record<string, number | null | undefined> {
  const clock = wallClock(trip);
  return {
    platform: platforms.indexOf(trip.platform),
    service: SERVICES.indexOf(trip.service),
    year: clock.getUTCFullYear(),
    month: clock.getUTCMonth() + 1,
    day: clock.getUTCDate(),
    hour: clock.getUTCHours(),
    second: clock.getUTCMinutes() * 60 + clock.getUTCSeconds(),
    weekday: clock.getUTCDay(),
    duration: trip.duration_s,
    wait: trip.wait_s,
    distance: trip.distance_m,
    base_pay: trip.base_pay_cents,
    tip: trip.tip_cents,
    bonus: trip.bonus_cents,
    rider_fare: trip.rider_fare_cents,
    surge: trip.surge_pct,
    hourly_pay: hourlyPay(trip),
  };
}

function spell(spelling: Spelling, value: number): number[] {
  if ("plain" in spelling) {
    const { known, bits } = spelling.plain;
    return [...(known === null ? [] : [known]), ...inBits(bits, value)];
  }
  const { lead, tiers, slack } = spelling.indexed;
  const set = slack ? inBits(slack, slack.max - value) : [];
  let [rest, bucket] = [value, 0];
  for (const [{ buckets }, places] of tiers) {
    const capacity = places.reduce((product, { radix }) => product * radix, buckets);
    if (rest < capacity) {
      for (const place of [...places].reverse()) {
        set.push(...inPlace(place, rest % place.radix));
        rest = Math.floor(rest / place.radix);
      }
      return [...set, ...inPlace(lead, bucket + rest)];
    }
    [rest, bucket] = [rest - capacity, bucket + buckets];
  }
  throw new RangeError("the value is beyond its index");
}

/** The weights are powers of two, but for a last one that tops them up to `max`. */
function inBits({ start, max }: Bits, value: number): number[] {
  const set = [];
  for (let bit = 31 - Math.clz32(max); bit >= 0; bit--) {
    if (value >= 2 ** bit) {
      set.push(start + bit);
      value -= Math.min(2 ** bit, max + 1 - 2 ** bit);
    }
  }
  return set;
}

function inPlace({ start, radix }: Place, digit: number): number[] {
  if (radix !== 2) return [start + digit];
  return digit === 1 ? [start] : [];
}
