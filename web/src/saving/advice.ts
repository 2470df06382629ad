// The numbers that let a committee check a trip's hourly pay and its date: crates/query/src/format/advice.rs.

import { type Trip, pay, wallClock } from "../trips/trip.ts";

const EPOCH = 2008;
const QUARTERS = [124, 120, 124, 120, 124, 124, 120, 124, 120, 124, 124, 113];
const JANUARY = 10;

export function advice(trip: Trip): Record<string, number> {
  const remainder = (pay(trip) * 3600) % trip.duration_s;
  const date = wallClock(trip);
  const month = (date.getUTCMonth() + JANUARY) % 12;
  const years = date.getUTCFullYear() - EPOCH - Number(month >= JANUARY);
  const cycles = Math.floor(years / 4);
  const weekdayBefore = new Date(Date.UTC(EPOCH, 2 + month, 0)).getUTCDay();
  return {
    remainder,
    headroom: trip.duration_s - 1 - remainder,
    month_from_march: month,
    cycles,
    year_of_cycle: years % 4,
    quarters_left: QUARTERS[month] + (years % 4) - 4 * date.getUTCDate(),
    weeks: Math.floor((years + cycles + weekdayBefore + date.getUTCDate()) / 7),
  };
}
