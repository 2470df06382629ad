// Asking whether trips that resemble saved ones are other work, and whether those that overlap them were driven at once.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Stacked } from "../saving/stacking.ts";
import { type Trip, began, pay, wholeSeconds } from "../trips/trip.ts";
import { t } from "../ui/language.ts";
import { Arrival } from "../ui/parts.tsx";
import { money } from "../ui/words.ts";

type Answering = { onAnswer(ticked: Set<Trip>): void };

const minutes = (seconds: number) => Math.round(seconds / 60);
const described = (trip: Trip, seconds: number) => `${began(trip)}, ${minutes(seconds)} min, ${money(pay(trip))}`;

export const Overlaps = ({ trips, onAnswer }: Answering & { trips: Trip[] }) => (
  <Ticks
    labels={new Map(trips.map((it) => [it, described(it, it.duration_s)]))}
    buttons={[t("Go on, and leave these out"), t("Go on, and save the ticked trips")]}
    onAnswer={onAnswer}
  >
    <Arrival>{t("Have you sent these before?")}</Arrival>
    <p>
      {t(
        "Each overlaps a trip that you have saved, or differs from one only in when it began. Tick those that are other trips, such as a second order. The rest are left out, so that no work counts twice.",
      )}
    </p>
  </Ticks>
);

export function AtOnce({ trips, onAnswer }: Answering & { trips: Stacked[] }) {
  const label = ({ trip, keptS }: Stacked) =>
    keptS === undefined
      ? t("{0}: it would keep too little time, and be left out", described(trip, wholeSeconds(trip)))
      : t("{0}: it would keep {1} min", described(trip, wholeSeconds(trip)), minutes(keptS));
  return (
    <Ticks
      labels={new Map(trips.map((it) => [it.trip, label(it)]))}
      buttons={[t("Go on, with their whole lengths"), t("Go on, and count that time once")]}
      onAnswer={onAnswer}
    >
      <Arrival>{t("Did you drive these during trips that are saved?")}</Arrival>
      <p>
        {t(
          "Each overlaps a trip that you saved earlier. Tick those that you drove at the same time. They give up the minutes that already count. The rest keep their whole length.",
        )}
      </p>
    </Ticks>
  );
}

export const Within = ({ trips }: { trips: Trip[] }) => (
  <section class="card">
    <h2>{t("{0} {0|trip|trips} left out", trips.length)}</h2>
    <p class="notice" role="alert">
      {t(
        "Saved trips have nearly all of that time, and cannot be shortened. To count them all, take your trips back under Receipts, and send them in one file.",
      )}
    </p>
    <ul class="faint">
      {trips.map((trip) => (
        <li>{began(trip)}</li>
      ))}
    </ul>
  </section>
);

interface Ticking extends Answering {
  labels: Map<Trip, string>;
  /** What the button says with none ticked, and with some. */
  buttons: [string, string];
  children: ComponentChildren;
}

function Ticks({ labels, buttons, onAnswer, children }: Ticking) {
  const [ticked, setTicked] = useState(new Set<Trip>());
  const toggle = (trip: Trip) =>
    setTicked(new Set([...labels.keys()].filter((it) => ticked.has(it) !== (it === trip))));
  return (
    <section class="card">
      {children}
      {[...labels].map(([trip, label]) => (
        <label class="tick">
          <input type="checkbox" checked={ticked.has(trip)} onChange={() => toggle(trip)} />
          {label}
        </label>
      ))}
      <button class="main" onClick={() => onAnswer(ticked)}>
        {buttons[Number(ticked.size > 0)]}
      </button>
    </section>
  );
}
