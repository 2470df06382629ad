// Made-up trips, as Uber would export them.

import { strToU8, zipSync } from "fflate";

const TRIPS =
  "city_name,currency_code,product_type_name,request_timestamp_local,begintrip_timestamp_local," +
  "dropoff_timestamp_local,request_timestamp_utc,trip_distance_miles,status,driver_upfront_fare_local,original_fare_local";
const PAYMENTS = "city_name,amount_local,currency_code,classification,category,recognize_timestamp_local";
const HOUR = 3_600_000;

const dollars = (cents: number) => (cents / 100).toFixed(2);

/** Whether a trip meets the hours from 1:00 to 3:00 of a Sunday on which the clocks change. */
function nearsChangeOfClocks(from: number, to: number): boolean {
  const midnight = new Date(to - (to % (24 * HOUR)));
  const week = `${midnight.getUTCMonth() + 1}/${Math.ceil(midnight.getUTCDate() / 7)}`;
  const changes = midnight.getUTCDay() === 0 && ["3/2", "11/1"].includes(week);
  return changes && from < midnight.getTime() + 3 * HOUR && to >= midnight.getTime() + HOUR;
}

/** So many trips in one city, and a cancelled one. A longer export repeats a shorter. `cents` is the pay after `cut`. */
export function uberExport(city: string, count: number, first = Date.UTC(2025, 5, 2, 7, 11, 43)) {
  const trips = Array.from({ length: count }, (_, index) => {
    const seconds = 613 + ((index * 397) % 1200);
    const cents = seconds - 66 - ((index * 89) % 300);
    const due = first + index * 3.2 * HOUR;
    // A trip that meets a change of the clocks would be left out, as its length is not known.
    const local = nearsChangeOfClocks(due, due + 1000 * seconds) ? due + 2.6 * HOUR : due;
    return { local, seconds, cents, cut: Math.round(cents / 3) };
  });
  const rows = trips.map(({ local, seconds, cents, cut }) => {
    const times = [0, 240_000, seconds * 1000, 5 * HOUR].map((ms) => new Date(local + ms).toISOString());
    const fare = dollars(cents + cut);
    return `${city},USD,uberX,${times},${(seconds / 210).toFixed(2)},completed,${fare},${fare}`;
  });
  const lines = trips.flatMap(({ local, cents, cut }) => {
    const time = new Date(local).toISOString().slice(0, 19).replace("T", " ");
    return [
      `${city},${dollars(cents + cut)},USD,transport.fare.driver_upfront_fare,driver_payment_fares,${time}`,
      `${city},${dollars(-cut)},USD,intermediary.commission,commission,${time}`,
    ];
  });
  const cancelled = `${city},USD,uberX,,,,,0,rider_canceled,,`;
  const zip = zipSync({
    "Uber Data/Driver/driver_lifetime_trips-0.csv": strToU8([TRIPS, ...rows, cancelled].join("\n")),
    "Uber Data/Driver/driver_payments-0.csv": strToU8([PAYMENTS, ...lines].join("\n")),
  });
  const sum = (of: "cents" | "seconds" | "cut") => trips.reduce((sum, trip) => sum + trip[of], 0);
  return { zip, trips, cents: sum("cents"), seconds: sum("seconds"), cut: sum("cut") };
}

/** Years of trips, as Uber's zip and as a driver's own table, by the files' names. Neither needs an answer. */
export function lifetime(count: number): Record<string, Uint8Array> {
  const { zip, trips } = uberExport("Chicago", count, Date.UTC(2018, 0, 2, 7, 11, 43));
  const rows = trips.map(({ local, seconds, cents }, at) => {
    const [start, miles] = [new Date(local).toISOString().slice(0, 16).replace("T", " "), (seconds / 210).toFixed(1)];
    return `Chicago,Lyft,ride,USD,${start},${Math.round(seconds / 60)},${miles},$${dollars(cents)},$${dollars((at * 37) % 400)}`;
  });
  const table = ["City,App,Service,Currency,Start,Minutes,Miles,Base pay,Tip", ...rows].join("\n");
  return { "uber.zip": zip, "notes.csv": strToU8(table) };
}
