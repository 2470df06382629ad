// Asking which rows in doubt are trips, and what is to become of those that cannot be read.

import { useState } from "preact/hooks";
import { grouped } from "../saving/rereading.ts";
import type { Doubt, Form, Skipped } from "../trips/form.ts";
import { correcting } from "../trips/said.ts";
import { began, pay } from "../trips/trip.ts";
import { type Verdicts, keyOf } from "../trips/verdicts.ts";
import { reworded, t } from "../ui/language.ts";
import { Download, submitted, useAllSoFar } from "../ui/parts.tsx";
import { money } from "../ui/words.ts";
import type { Editing } from "./mapping.tsx";

const MOST_LISTED = 20;

interface Judging {
  form: Form;
  verdicts: Verdicts;
  onJudge(more: Verdicts): void;
}

/** Rows that were settled `before` this file was picked are folded away. */
export function Doubts({ form, verdicts, before, onJudge }: Judging & { before: Verdicts }) {
  const [ticks, setTicks] = useState<Verdicts>({});
  const doubts = form.doubts.map((it) => ({ ...it, key: keyOf(form, it) }));
  type Keyed = Doubt & { key: string };
  const isTicked = ({ key }: Keyed) => verdicts[key] ?? ticks[key] ?? false;
  const open = doubts.filter(({ key }) => verdicts[key] === undefined);
  const saying = (some: Keyed[], is: (doubt: Keyed) => boolean) =>
    Object.fromEntries(some.map((it) => [it.key, is(it)]));
  const tick = (some: Keyed[], label: string) => {
    const areTicked = some.every(isTicked);
    const toggle = () => {
      setTicks({ ...ticks, ...saying(some, () => !areTicked) });
      onJudge(
        saying(
          some.filter(({ key }) => key in verdicts),
          () => !areTicked,
        ),
      );
    };
    return (
      <label class="tick">
        <input type="checkbox" checked={areTicked} onChange={toggle} />
        {label}
      </label>
    );
  };
  const line = ({ row, trip }: Doubt) => t("Row {0}: {1}", String(row), `${began(trip)}, ${money(pay(trip))}`);
  const groups = (all: Keyed[]) =>
    [...grouped(all, (it) => [it.reason])].map(([reason, some]) => (
      <>
        <p class="faint">{t("Asked because {0}:", reworded(reason as string))}</p>
        {some.length > 1 && tick(some, t("All {0} of these", some.length))}
        {some.map((it) => tick([it], line(it)))}
      </>
    ));
  const [settled, fresh] = [true, false].map((is) => doubts.filter(({ key }) => key in before === is));
  const hasTicks = open.some(isTicked);
  return (
    <>
      {fresh.length > 0 && (
        <section class="card">
          <h2>{t("Are these rows trips?")}</h2>
          <p>{t("Tick each that is one trip which you completed. The rest are left out.")}</p>
          {groups(fresh)}
          {open.length > 0 && (
            <button class={hasTicks ? "main" : undefined} onClick={() => onJudge(saying(open, isTicked))}>
              {hasTicks ? t("The ticked rows are trips") : t("None of these is a trip")}
            </button>
          )}
        </section>
      )}
      {settled.length > 0 && (
        <details>
          <summary>{t("{0} {0|row|rows} that you have answered for before", settled.length)}</summary>
          <div class="card">{groups(settled)}</div>
        </details>
      )}
    </>
  );
}

type Odd = Pick<Skipped, "row" | "cell">;

/** Asks for each cell that alone keeps its row from being a trip. One that has been answered stays, to be changed. */
export function OddCells({ form, said, onChange, before }: Editing & { before: Verdicts }) {
  // Names and statuses are asked about once for all their rows.
  const named = (["city", "platform", "service", "status"] as const).map((it) => form.fields[it]?.column);
  const { trips, lost, skipped, lacks, proposals, refusal } = form;
  // If no row makes a trip, there is nothing to go on with, and so none counts as lost.
  const isAllLost = trips.length + lost.length + lacks.length + proposals.length === 0 && !refusal;
  const open = (isAllLost ? skipped : lost).filter(({ cell }) => cell && !(cell.text && named.includes(cell.column)));
  const given = (said.corrections ?? []).map(([row, column, text]) => ({ row, cell: { column, text } }));
  const nameOf = ({ row, cell }: Odd) => t("Row {0}: {1}", String(row), cell!.column);
  const givenFor = ({ row, cell }: Odd) => said.corrections?.find((it) => it[0] === row && it[1] === cell!.column)?.[2];
  const areOpen = new Set(open.map(nameOf));
  const cells = useAllSoFar<Odd>([...given, ...open], ({ row, cell }) => `${row} ${cell!.column}`).filter(
    (it) => areOpen.has(nameOf(it)) || givenFor(it) !== undefined,
  );
  const [settled] = useState(() => new Set(given.map(nameOf)));
  for (const it of open) if (before[keyOf(form, it)]) settled.add(nameOf(it));
  const [old, fresh] = [true, false].map((is) => cells.filter((it) => settled.has(nameOf(it)) === is));
  const ask = (odd: Odd) => {
    const { row, cell } = odd;
    const { column, text } = cell!;
    const why = form.skipped.find((it) => it.row === row && it.cell?.column === column)?.reason;
    const name = nameOf(odd);
    return (
      <form key={name} class="origin" onSubmit={submitted(({ text }) => onChange(correcting(said, row, column, text)))}>
        <label>
          {name}
          <input name="text" defaultValue={givenFor(odd) ?? text} autocomplete="off" />
        </label>
        <button aria-label={`${t("Use this")}: ${name}`}>{t("Use this")}</button>
        <p class="faint" role="status">
          {why ? reworded(why) : t("It is read as you have typed it.")}
        </p>
      </form>
    );
  };
  const most = MOST_LISTED + given.length;
  return (
    <>
      {fresh.length > 0 && (
        <section class="card">
          <h2>{t("What should these cells say?")}</h2>
          <p>
            {t(
              "Without them, their trips cannot be counted. If there are many, correct your file and choose it again.",
            )}
          </p>
          {fresh.slice(0, most).map(ask)}
        </section>
      )}
      {old.length > 0 && (
        <details>
          <summary>
            {t("{0} {0|row|rows} that you have answered for before", new Set(old.map(({ row }) => row)).size)}
          </summary>
          <div class="card">{old.slice(0, most).map(ask)}</div>
        </details>
      )}
    </>
  );
}

export function Agreement({ form, verdicts, onJudge }: Judging) {
  const keys = form.lost.map((it) => keyOf(form, it));
  if (keys.every((it) => verdicts[it])) return null;
  return (
    <p class="notice warn" role="alert">
      {t(
        "Without the rows that cannot be used, your pay may be misstated. Correct the file or your answers if you can.",
      )}{" "}
      <button onClick={() => onJudge(Object.fromEntries(keys.map((it) => [it, true])))}>
        {t("Go on without {0} {0|row|rows}", keys.length)}
      </button>
    </p>
  );
}

export function LeftOut({ skipped }: Form) {
  const hasSeveralFiles = skipped.some(({ file }) => file !== skipped[0].file);
  const line = ({ file, row, reason }: Skipped) =>
    t("Row {0}: {1}", hasSeveralFiles ? `${row} (${file})` : String(row), reworded(reason));
  return (
    <details open>
      <summary>{t("{0} {0|row|rows} cannot be used", skipped.length)}</summary>
      <ul class="faint">
        {skipped.slice(0, MOST_LISTED).map((it) => (
          <li>{line(it)}</li>
        ))}
      </ul>
      {skipped.length > MOST_LISTED && (
        <p>
          <Download name="unusable-rows.txt" text={() => skipped.map((it) => `${line(it)}\n`).join("")}>
            {t("Download the whole list")}
          </Download>
        </p>
      )}
    </details>
  );
}
