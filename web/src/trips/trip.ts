// A trip in the clear, as only its driver ever sees it: crates/query/src/trip.rs.

import { type Bytes, join, option, text, u8, u32 } from "../sharing/borsh.ts";

export const SERVICES = ["ride", "delivery", "grocery", "parcel"];

export interface Trip {
  /** RFC 3339 with the local offset, spelt as the Rust client spells it. */
  started_at: string;
  city: string;
  platform: string;
  service: string;
  duration_s: number;
  wait_s: number;
  distance_m: number;
  base_pay_cents: number;
  tip_cents: number;
  bonus_cents: number;
  rider_fare_cents: number | null;
  surge_pct: number;
  /** If it was read from an app's export, or from notes: the seconds from its start to its end. It is not stored. */
  span_s?: number;
  /** Nor is this: if several rides or deliveries were merged into it, the length of the shortest, each counted from the trip's start. */
  shortest_leg_s?: number;
  /** Nor this: whether its platform is the driver's word, and not the file's. */
  is_platform_told?: boolean;
  /** Nor whether it is from the driver's own notes. */
  is_typed?: boolean;
  /** Nor whether it is from Ledgerline's own columns, which the driver has completed. */
  is_own?: boolean;
  /** Nor the seconds from its start to the other times of its row that could be taken for the start. */
  other_starts?: number[];
  /** Nor those to where other answers about the clock and the dates would have put it. */
  rereadings?: number[];
  /** Nor whether its date is the driver's word. */
  is_day_told?: boolean;
  /** The seconds that were taken off its duration, since other trips were under way too. */
  shared_s?: number;
}

export const pay = (trip: Trip) => trip.base_pay_cents + trip.tip_cents + trip.bonus_cents;

/** Its length before it shared any with other trips. */
export const wholeSeconds = (trip: Trip) => trip.duration_s + (trip.shared_s ?? 0);

/** Cents an hour of paid time, rounded down. */
export const hourlyPay = (trip: Trip) => Math.floor((pay(trip) * 3600) / trip.duration_s);

/** What the driver's clock showed, as the date's UTC fields. */
export const wallClock = (trip: Trip) => new Date(`${trip.started_at.slice(0, 19)}Z`);

export function encodeTrip(trip: Trip): Bytes {
  const { duration_s, wait_s, distance_m, base_pay_cents, tip_cents, bonus_cents } = trip;
  return join(
    ...[trip.started_at, trip.city, trip.platform].map(text),
    u8(SERVICES.indexOf(trip.service)),
    ...[duration_s, wait_s, distance_m, base_pay_cents, tip_cents, bonus_cents].map(u32),
    option(trip.rider_fare_cents, u32),
    u32(trip.surge_pct),
  );
}

export const latestFirst = (trips: Trip[]) => [...trips].sort((a, b) => (a.started_at < b.started_at ? 1 : -1));

/** Its start on the driver's clock, to the minute. */
export const began = (trip: Trip) => trip.started_at.slice(0, 16).replace("T", " ");
