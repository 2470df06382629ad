// Asking whether trips that resemble saved ones are other work.

import { useState } from "preact/hooks";
import { type Trip, began, pay } from "../trips/trip.ts";
import { t } from "../ui/language.ts";
import { Arrival } from "../ui/parts.tsx";
import { money } from "../ui/words.ts";

export function Overlaps({ trips, onAnswer }: { trips: Trip[]; onAnswer(others: Set<Trip>): void }) {
  const [others, setOthers] = useState(new Set<Trip>());
  const toggle = (trip: Trip) => setOthers(new Set(trips.filter((it) => others.has(it) !== (it === trip))));
  return (
    <section class="card">
      <Arrival>{t("Have you sent these before?")}</Arrival>
      <p>
        {t(
          "Each overlaps a trip that you have saved, or differs from one only in when it began. Tick those that are other trips, such as a second order. The rest are left out, so that no work counts twice.",
        )}
      </p>
      {trips.map((trip) => (
        <label class="tick">
          <input type="checkbox" checked={others.has(trip)} onChange={() => toggle(trip)} />
          {began(trip)}, {Math.round(trip.duration_s / 60)} min, {money(pay(trip))}
        </label>
      ))}
      <button class="main" onClick={() => onAnswer(others)}>
        {others.size > 0 ? t("Go on, and save the ticked trips") : t("Go on, and leave these out")}
      </button>
    </section>
  );
}
