// The driver's own trips and pay, worked out on the device.

import { type Trip, hourlyPay, pay, wallClock } from "../trips/trip.ts";
import { Figures, Table } from "../ui/parts.tsx";
import { counted, money, titled, whole } from "../ui/words.ts";

const MOST_LISTED = 500;
const DAY = new Intl.DateTimeFormat("en-US", { dateStyle: "medium", timeZone: "UTC" });
const START = new Intl.DateTimeFormat("en-US", {
  month: "short",
  day: "numeric",
  hour: "numeric",
  minute: "2-digit",
  timeZone: "UTC",
});

/** The trips come latest first. */
export function Pay({ trips }: { trips: Trip[] }) {
  const total = (of: (trip: Trip) => number) => trips.reduce((sum, trip) => sum + of(trip), 0);
  const [earned, driving, waiting] = [total(pay), total((trip) => trip.duration_s), total((trip) => trip.wait_s)];
  const figures: [string, string][] = [
    [money((earned * 3600) / driving), "an hour on trips"],
    [money((earned * 3600) / (driving + waiting)), waiting > 0 ? "an hour with waits" : "with waits (none listed)"],
    [money(earned), "earned"],
    [whole(trips.length), trips.length === 1 ? "trip" : "trips"],
  ];
  const row = (trip: Trip) => [
    <>
      {START.format(wallClock(trip))}, {Math.round(trip.duration_s / 60)} min
      <div class="faint">
        {titled(trip.platform)}, {titled(trip.city)}
      </div>
    </>,
    money(pay(trip)),
    money(hourlyPay(trip)),
  ];
  return (
    <section class="card">
      <h2>Your pay</h2>
      <Figures figures={figures} />
      <p class="faint">
        {DAY.formatRange(wallClock(trips.at(-1)!), wallClock(trips[0]))}, before fuel and other costs. Only you see
        this.
      </p>
      <details>
        <summary>
          {trips.length > MOST_LISTED
            ? `See the latest ${MOST_LISTED} trips`
            : `See the ${counted(trips.length, "trip")}`}
        </summary>
        <Table
          label="Your trips"
          columns={["Trip", "Pay", "An hour"]}
          words={1}
          rows={trips.slice(0, MOST_LISTED).map(row)}
        />
      </details>
    </section>
  );
}
