// Showing how a driver's own table has been read, on a few of its rows, so that they can see a mistake.

import type { ComponentChildren } from "preact";
import type { Form } from "../trips/form.ts";
import { type Trip, pay, wallClock } from "../trips/trip.ts";
import { locale, t } from "../ui/language.ts";
import { money, sampled, whole } from "../ui/words.ts";

const METRES_A_MILE = 1609.344;

interface Previewing {
  form: Form;
  /** Unless the driver has agreed that the unused columns do not matter. */
  onConfirm?(): void;
  /** What lets them correct it. */
  children: ComponentChildren;
}

export function Preview({ form, onConfirm, children }: Previewing) {
  const { trips, samples, unused, shared_s } = form;
  const earned = trips.reduce((sum, trip) => sum + pay(trip), 0);
  return (
    <section class={trips.length > 0 ? "card" : undefined}>
      {trips.length > 0 && <h2>{t("How your file is read")}</h2>}
      {samples.length > 0 && (
        <ul class="points">
          {samples.map(([row, at]) => (
            <Sample {...{ form, row }} trip={trips[at]} />
          ))}
        </ul>
      )}
      {trips.length > 0 && (
        <p class="total">{t("In all: {0} {0|trip|trips}, which paid {1}.", trips.length, money(earned))}</p>
      )}
      {shared_s > 0 && (
        <p class="faint">
          {t(
            "Trips that you drove at once share their time, so {0} min do not count twice.",
            Math.round(shared_s / 60),
          )}
        </p>
      )}
      {trips.length > 0 && unused.length > 0 && <p class="picked">{t("Not used: {0}.", unused.join(", "))}</p>}
      {trips.length > 0 && onConfirm && (
        <button class="main" onClick={onConfirm}>
          {t("That is right")}
        </button>
      )}
      {children}
    </section>
  );
}

function Sample({ form, row, trip }: { form: Form; row: number; trip: Trip }) {
  const written = form.cells[row].filter((cell, at) => cell !== "" && !form.unused.includes(form.columns[at]?.[0]));
  return (
    <li>
      <Figures trip={trip} />
      <div class="faint picked">{t("Row {0}: {1}", String(row), written.map(sampled).join(" · "))}</div>
    </li>
  );
}

export function Figures({ trip }: { trip: Trip }) {
  const start = wallClock(trip).toLocaleString(locale, { dateStyle: "medium", timeStyle: "short", timeZone: "UTC" });
  const miles = whole(Math.round((10 * trip.distance_m) / METRES_A_MILE) / 10);
  const parts = [
    t("{0} pay", money(trip.base_pay_cents)),
    ...(trip.tip_cents > 0 ? [t("{0} tip", money(trip.tip_cents))] : []),
    ...(trip.bonus_cents > 0 ? [t("{0} bonus", money(trip.bonus_cents))] : []),
  ];
  return (
    <>
      <strong>{t("{0}: {1} min, {2} mi", start, Math.round(trip.duration_s / 60), miles)}</strong>
      {parts.length > 1 ? `${parts.join(" + ")} = ${money(pay(trip))}` : parts[0]}
    </>
  );
}
