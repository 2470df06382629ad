// Asking which rows in doubt are trips, and whether those that cannot be read may be left out.

import { useState } from "preact/hooks";
import type { Doubt } from "../trips/form.ts";
import { telling } from "../trips/said.ts";
import { began, pay } from "../trips/trip.ts";
import { reworded, t } from "../ui/language.ts";
import { money } from "../ui/words.ts";
import type { Editing } from "./mapping.tsx";

export function Doubts({ said, onChange, form: { doubts } }: Editing) {
  const [ticked, setTicked] = useState(new Set<number>());
  const isAnswered = said.fields.real_trips !== undefined;
  const answer = (rows: Set<number>) => onChange(telling(said, "real_trips", { value: [...rows].join() || "none" }));
  const tick = (some: Doubt[], label: string) => {
    const isTicked = some.every(({ row }) => ticked.has(row));
    const toggle = () => {
      const next = new Set(ticked);
      some.forEach(({ row }) => (isTicked ? next.delete(row) : next.add(row)));
      setTicked(next);
      if (isAnswered) answer(next);
    };
    return (
      <label class="tick">
        <input type="checkbox" checked={isTicked} onChange={toggle} />
        {label}
      </label>
    );
  };
  const line = ({ row, trip }: Doubt) => t("Row {0}: {1}", String(row), `${began(trip)}, ${money(pay(trip))}`);
  const group = (reason: string) => {
    const some = doubts.filter((it) => it.reason === reason);
    return (
      <>
        <p class="faint">{t("Asked because {0}:", reworded(reason))}</p>
        {some.length > 1 && tick(some, t("All {0} of these", some.length))}
        {some.map((it) => tick([it], line(it)))}
      </>
    );
  };
  return (
    <section class="card">
      <h2>{t("Are these rows trips?")}</h2>
      <p>{t("Tick each that is one trip which you completed. The rest are left out.")}</p>
      {[...new Set(doubts.map(({ reason }) => reason))].map(group)}
      {!isAnswered && (
        <button class="main" onClick={() => answer(ticked)}>
          {ticked.size > 0 ? t("The ticked rows are trips") : t("None of these is a trip")}
        </button>
      )}
    </section>
  );
}

export function Agreement({ said, onChange, form }: Editing) {
  const lost = form.lost.length;
  return (
    <p class="notice warn" role="alert">
      {t(
        "Without the rows that cannot be used, your pay may be misstated. Correct the file or your answers if you can.",
      )}{" "}
      <button onClick={() => onChange(telling(said, "leave_out", { value: String(lost) }))}>
        {t("Go on without {0} {0|row|rows}", lost)}
      </button>
    </p>
  );
}
