// The driver's own trips and pay, worked out on the device.

import { useState } from "preact/hooks";
import type { Form, Sums } from "../trips/form.ts";
import { type Trip, hourlyPay, pay, wallClock } from "../trips/trip.ts";
import { locale, t } from "../ui/language.ts";
import { Figures, Table } from "../ui/parts.tsx";
import { money, named, whole } from "../ui/words.ts";

const MOST_LISTED = 500;

const total = (trips: Trip[], of: (trip: Trip) => number) => trips.reduce((sum, trip) => sum + of(trip), 0);
const dates = (options: Intl.DateTimeFormatOptions) => new Intl.DateTimeFormat(locale, { ...options, timeZone: "UTC" });

/** The trips come latest first. */
export function Pay({ trips, payments }: Pick<Form, "trips" | "payments">) {
  const earned = total(trips, pay);
  const working = total(trips, (trip) => trip.duration_s);
  const waiting = total(trips, (trip) => trip.wait_s);
  const figures: [string, string][] = [
    [money((earned * 3600) / working), t("an hour on trips")],
    waiting > 0
      ? [money((earned * 3600) / (working + waiting)), t("an hour with waits")]
      : [money(total(trips, (trip) => trip.tip_cents)), t("in tips")],
    [money(earned), t("earned")],
    [whole(trips.length), t("{0|trip|trips}", trips.length)],
  ];
  const days = dates({ dateStyle: "medium" }).formatRange(wallClock(trips.at(-1)!), wallClock(trips[0]));
  return (
    <section class="card">
      <h2>{t("Your pay")}</h2>
      <Figures figures={figures} />
      <p class="faint">{t("{0}, before fuel and other costs. Only you see this.", days)}</p>
      <p class="faint">{t("These trips took {0} hours in all.", whole(Math.round(working / 36) / 100))}</p>
      <Cut trips={trips} />
      {payments && <Statement {...payments} />}
      <Trips trips={trips} />
    </section>
  );
}

/** Tips are on neither side of it. */
function Cut({ trips }: { trips: Trip[] }) {
  const priced = trips.filter((trip) => trip.rider_fare_cents !== null);
  const fares = total(priced, (trip) => trip.rider_fare_cents!);
  const cut = fares - total(priced, (trip) => trip.base_pay_cents + trip.bonus_cents);
  if (fares === 0)
    return <p class="faint">{t("This file does not say what customers paid, so the app's cut is not known.")}</p>;
  if (cut < 0)
    return (
      <p>{t("With bonuses, the app paid you {0} more than customers paid it, so it kept no cut.", money(-cut))}</p>
    );
  return (
    <div>
      <h3>{t("The app's cut: {0}%", Math.round((100 * cut) / fares))}</h3>
      <p>
        {t(
          "Customers paid {0} for {1} {1|trip|trips}, before tips. {2} of that did not reach you.",
          money(fares),
          priced.length,
          money(cut),
        )}
      </p>
    </div>
  );
}

function Statement({ all, imported }: NonNullable<Form["payments"]>) {
  const kinds: [keyof Sums, string][] = [
    ["fares", t("Fares")],
    ["commission", t("Commission")],
    ["bonuses", t("Bonuses")],
    ["tips", t("Tips")],
    ["passed_on", t("Tolls, tax, cash")],
    ["unknown", t("Unknown")],
  ];
  const rows = kinds
    .filter(([kind]) => all[kind] !== 0)
    .map(([kind, name]) => [name, money(imported[kind]), money(all[kind] - imported[kind])]);
  return (
    <details>
      <summary>{t("Check it against Uber's payments")}</summary>
      <Table
        label={t("Uber's payments")}
        columns={[t("Line"), t("These trips"), t("Left out")]}
        words={1}
        rows={rows}
      />
      <p class="faint">
        {t("Tolls, tax and cash are not counted as pay. Riders or orders that you carried together make one trip.")}
      </p>
    </details>
  );
}

/** Its rows take a slow phone a second to format, so they wait until they are asked for. */
function Trips({ trips }: { trips: Trip[] }) {
  const [isOpen, setOpen] = useState(false);
  const start = dates({ month: "short", day: "numeric", hour: "numeric", minute: "2-digit" });
  const row = (trip: Trip) => [
    <>
      {start.format(wallClock(trip))}, {Math.round(trip.duration_s / 60)} min
      <div class="faint">
        {named(trip.platform)}, {named(trip.city)}
      </div>
    </>,
    money(pay(trip)),
    money(hourlyPay(trip)),
  ];
  return (
    <details onToggle={(event) => setOpen(event.currentTarget.open)}>
      <summary>
        {trips.length > MOST_LISTED
          ? t("See the latest {0} trips", MOST_LISTED)
          : t("See the {0} {0|trip|trips}", trips.length)}
      </summary>
      <Table
        label={t("Your trips")}
        columns={[t("Trip"), t("Pay"), t("An hour")]}
        words={1}
        rows={trips.slice(0, isOpen ? MOST_LISTED : 0).map(row)}
      />
    </details>
  );
}
