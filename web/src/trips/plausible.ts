// Whether a file's usual trip could have happened: crates/trips/src/import/plausible.rs.

import { t } from "../ui/language.ts";
import { type Trip, hourlyPay } from "./trip.ts";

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
