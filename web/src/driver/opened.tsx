// From a file that has been opened to a receipt.

import { useMemo, useRef, useState } from "preact/hooks";
import type { Driver } from "../saving/driver.ts";
import { earlierMemory } from "../trips/earlier-answers.ts";
import { type Field, type Form, type Question, type Skipped, byField } from "../trips/form.ts";
import type { Export, Lists } from "../trips/importer.ts";
import { memoryOf, recalled as recalledFor, remembering } from "../trips/remembering.ts";
import { type Said, ignoring, without } from "../trips/said.ts";
import { began, latestFirst } from "../trips/trip.ts";
import { reworded, t, translated } from "../ui/language.ts";
import { Download } from "../ui/parts.tsx";
import { Doing, useTerms } from "../ui/work.tsx";
import { AskForCity } from "./city.tsx";
import { Columns } from "./columns.tsx";
import { Compare } from "./compare.tsx";
import { Contribute } from "./contribute.tsx";
import { Mapping, OF_ROWS, OWN_ZONE, Renames } from "./mapping.tsx";
import { Pay } from "./pay.tsx";
import { Agreement, Doubts } from "./rows.tsx";
import { Statuses } from "./statuses.tsx";
import type { Wallet } from "./store.ts";
import type { Own } from "./wallet.ts";

const MOST_LISTED = 20;
const NOTHING: Said = { fields: {}, usual_zone: OWN_ZONE };

export function Opened({
  opened,
  recalled,
  sending,
  onSending,
  ...own
}: Own & { opened: Export; recalled?: Driver; sending: boolean; onSending(is: boolean): void }) {
  const [schema, listing] = useTerms(own.pool);
  const [earlier] = useState(() => saidBefore(own.wallet, opened, schema));
  const [said, setSaid] = useState(earlier ?? NOTHING);
  const form = opened.read(said, schema);
  const [answered] = useState(() => answeredBy(form, said));
  const [isFilledIn, setFilledIn] = useState(answered.fields.length + answered.columns.length > 0);
  const trips = useMemo(() => latestFirst(form.trips), [form]);
  // The device's zone is only offered, so the driver must see it.
  const offered: Field[] = form.fields.started_at?.zone ? ["started_at"] : [];
  const lacks = form.lacks.filter((it) => !OF_ROWS.includes(it));
  const guesses = byField(form.fields).filter(([, it]) => form.guessed && it.column && !it.is_told);
  const fields = useAllSoFar(
    [...guesses.map(([field]) => field), ...offered, ...answered.fields, ...lacks],
    (field) => field,
  );
  const columns = useAllSoFar([...answered.columns, ...form.questions], ({ column }) => column);
  const ambiguities = useAllSoFar(form.ambiguities, (it) => Object.keys(it)[0]);
  const stranger = form.strangers.find(([name, field]) => field === "city" && !said.renames?.[name]);
  const unlisted = stranger?.[0] ?? (lacks.includes("city") ? "" : undefined);
  // Another reading puts other rows in doubt.
  const editing = { schema, form, said, onChange: (next: Said) => setSaid(without(next, OF_ROWS)) };
  const ofRows = { ...editing, onChange: setSaid };
  const startAfresh = () => {
    setSaid(NOTHING);
    setFilledIn(false);
  };
  const withAnswers = (kept: Wallet) => ({ ...kept, memories: remembering(kept.memories, opened, form, said) });
  return (
    <>
      <p class="faint" role="status">
        {t("Read as {0}.", translated(form.name))} {form.note && translated(form.note)}
      </p>
      <div class="stack" hidden={sending}>
        {isFilledIn && (
          <p class="notice">
            {t("Your answers from last time are filled in. Check that they hold for these trips.")}{" "}
            <button class="quiet" onClick={startAfresh}>
              {t("Answer afresh")}
            </button>
          </p>
        )}
        {(form.guessed || fields.length > 0) && <Mapping {...editing} asked={fields} ambiguities={ambiguities} />}
        {columns.length > 0 && <Columns {...editing} asked={columns} />}
        <Statuses {...editing} />
        {form.strangers.length > 0 && (
          <>
            <Doing work={listing}>{t("Asking whether any cities have been added…")}</Doing>
            <Renames {...editing} />
          </>
        )}
        {unlisted !== undefined && <AskForCity key={unlisted} pool={own.pool} name={unlisted} />}
        {form.doubts.length > 0 && !form.refusal && <Doubts {...ofRows} />}
      </div>
      <div role="alert">
        {form.refusal && <p class="notice bad">{t("This cannot be sent: {0}.", reworded(form.refusal))}</p>}
      </div>
      {form.disputed && (
        <button onClick={() => setSaid(ignoring(said, form, form.disputed!))}>
          {t("“{0}” is something else, so ignore it", form.disputed)}
        </button>
      )}
      {form.skipped.length > 0 && <LeftOut {...form} />}
      {form.lost.length > 0 && <Agreement {...ofRows} />}
      <Oddities {...form} />
      {trips.length > 0 && <Pay trips={trips} payments={form.payments} />}
      {trips.length > 0 && <Compare pool={own.pool} trips={trips} />}
      {trips.length > 0 && (
        <Contribute
          key={JSON.stringify([said, trips.length, own.wallet.resets])}
          {...own}
          trips={trips}
          recalled={recalled}
          onSending={onSending}
          withAnswers={withAnswers}
        />
      )}
    </>
  );
}

function saidBefore({ memories, answers }: Wallet, opened: Export, lists: Lists): Said | undefined {
  const memory = memoryOf(memories, opened) ?? (answers && earlierMemory(answers, opened, opened.read(NOTHING, lists)));
  return memory && recalledFor(memory, opened, lists, OWN_ZONE);
}

/** What was answered last time, which must be in view to be checked. */
function answeredBy(form: Form, { fields, cleared = [], ignored = [] }: Said) {
  const told = byField(fields);
  const question = (column: string, field: Field): Question => {
    const [, sample = ""] = form.columns.find(([heading]) => heading === column) ?? [];
    return { column, field, sample };
  };
  const added = told.flatMap(([field, { plus = [] }]) => plus.map((it) => question(it.column!, field)));
  const own = told.filter(([, { plus, ...rest }]) => Object.values(rest).some(Boolean)).map(([field]) => field);
  return { fields: [...own, ...cleared], columns: [...added, ...ignored.map((it) => question(it, "base_pay_cents"))] };
}

/** A question stays in view once it is answered, so that the answer can be changed. */
function useAllSoFar<T>(questions: T[], nameOf: (question: T) => string): T[] {
  const all = useRef(new Map<string, T>()).current;
  for (const question of questions) if (!all.has(nameOf(question))) all.set(nameOf(question), question);
  return [...all.values()];
}

function Oddities({ trips, oddities: odd }: Form) {
  if (odd.length === 0) return null;
  return (
    <div class="notice warn">
      {t("Check {0} {0|trip|trips} in your file before you send it:", odd.length)}
      <ul>
        {odd.slice(0, MOST_LISTED).map(([at, reason]) => (
          <li>{`${began(trips[at])}: ${reworded(reason)}`}</li>
        ))}
      </ul>
    </div>
  );
}

function LeftOut({ skipped }: Form) {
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
