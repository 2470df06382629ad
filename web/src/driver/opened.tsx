// From a file that has been opened to a receipt.

import { useMemo, useRef, useState } from "preact/hooks";
import type { Driver } from "../saving/driver.ts";
import { earlierMemory } from "../trips/earlier-answers.ts";
import { type Field, type Form, type Question, byField } from "../trips/form.ts";
import type { Export, Lists } from "../trips/importer.ts";
import {
  type Memory,
  isSuggested,
  memoryOf,
  recalled as recalledFor,
  remembering,
  unvouched,
} from "../trips/remembering.ts";
import { type Said, ignoring, isSilent } from "../trips/said.ts";
import { type Trip, began, latestFirst } from "../trips/trip.ts";
import { type Verdicts, judged, verdictsOfSaved } from "../trips/verdicts.ts";
import { reworded, t, translated } from "../ui/language.ts";
import { useAllSoFar } from "../ui/parts.tsx";
import { Doing, type Work, useTerms } from "../ui/work.tsx";
import { AskForCity } from "./city.tsx";
import { Columns } from "./columns.tsx";
import { Compare } from "./compare.tsx";
import { Contribute } from "./contribute.tsx";
import { Corrections, type Editing, OWN_ZONE, Renames, Unsaid, useAsked } from "./mapping.tsx";
import { Pay } from "./pay.tsx";
import { Preview } from "./preview.tsx";
import { Proposals } from "./proposals.tsx";
import { Agreement, Doubts, LeftOut, OddCells } from "./rows.tsx";
import { Statuses } from "./statuses.tsx";
import type { Wallet } from "./store.ts";
import { NewRows, Suggested } from "./vouching.tsx";
import type { Own } from "./wallet.ts";

const MOST_LISTED = 20;
const NOTHING: Said = { fields: {}, usual_zone: OWN_ZONE };

type Props = Own & { opened: Export; recalled?: Driver; sending: boolean; onSending(is: boolean): void };

export function Opened(props: Props) {
  const { wallet, opened, pool } = props;
  const [memory, setMemory] = useState(() => memoryIn(wallet, opened, pool.charter));
  return <Reading key={!memory} {...props} memory={memory} onForget={() => setMemory(undefined)} />;
}

function memoryIn({ memories, answers }: Wallet, opened: Export, lists: Lists): Memory | undefined {
  return memoryOf(memories, opened) ?? (answers && earlierMemory(answers, opened, opened.read(NOTHING, lists)));
}

function Reading({
  opened,
  recalled,
  sending,
  onSending,
  memory,
  onForget,
  ...own
}: Props & { memory?: Memory; onForget(): void }) {
  const [schema, listing] = useTerms(own.pool);
  const [filled] = useState(() => memory && recalledFor(memory, opened, schema, OWN_ZONE));
  const [said, setSaid] = useState(filled?.said ?? NOTHING);
  const [given, setGiven] = useState<Verdicts>({});
  const [isConfirmed, setConfirmed] = useState(false);
  // They outlast `recalled`, which is gone for a moment after each sending.
  const before = useRef({ ...filled?.verdicts }).current;
  useMemo(() => {
    if (!recalled) return;
    const tag = (trip: Trip) => recalled.tag(schema, trip);
    // Each verdict may bring up the next question. One that the driver gave on this device stands.
    for (;;) {
      const saved = verdictsOfSaved(judged(opened, said, schema, before), recalled.saved.keys(), tag);
      if (Object.keys(saved).every((key) => key in before)) return;
      Object.assign(before, { ...saved, ...before });
    }
  }, [said, recalled, schema.cities.length]);
  const verdicts = { ...before, ...given };
  const form = useMemo(
    () => judged(opened, said, schema, verdicts),
    [said, JSON.stringify(verdicts), schema.cities.length],
  );
  const trips = useMemo(() => latestFirst(form.trips), [form]);
  const [answered] = useState(() => answeredBy(form, said));
  const asked = useAsked(form, said, answered.fields);
  const editing = { schema, form, said, onChange: setSaid };
  const judging = { form, verdicts, onJudge: (more: Verdicts) => setGiven({ ...given, ...more }) };
  const isSuggestion = !!filled && isSuggested(filled);
  const newRows = useMemo(() => (filled ? unvouched(filled, said, form, opened, schema) : []), [form]);
  const hasUnused = form.unused.length > 0 && !filled?.continues;
  // One press answers for all that is in view.
  const doubt = isSuggestion ? "file" : newRows.length > 0 ? "rows" : hasUnused ? "columns" : undefined;
  const toConfirm = isConfirmed ? undefined : doubt;
  const confirming = { form, onConfirm: () => setConfirmed(true) };
  const isAnswered = !isSilent(said) || form.proposals.length + form.doubts.length + form.lost.length > 0;
  const withAnswers = (kept: Wallet) => ({
    ...kept,
    memories: remembering(kept.memories, opened, form, said, verdicts),
  });
  return (
    <>
      <p class="faint" role="status">
        {t("Read as {0}.", translated(form.name))} {form.note && translated(form.note)}
      </p>
      <div class="stack" hidden={sending}>
        {(isSuggestion || answered.fields.length + answered.columns.length > 0) && (
          <p class={isSuggestion ? "notice warn" : "notice"}>
            {isSuggestion
              ? t("This file does not continue one that you have sent. Your answers for another are suggested.")
              : t("Your answers from last time are filled in. Check that they hold for these trips.")}{" "}
            <button class="quiet" onClick={onForget}>
              {t("Answer afresh")}
            </button>
          </p>
        )}
        <Unsaid {...editing} asked={asked} />
        <Questions {...editing} answered={answered.columns} listing={listing} pool={own.pool} />
        <Proposals {...judging} proposals={form.proposals} before={before} />
        {form.doubts.length > 0 && !form.refusal && <Doubts {...judging} before={before} />}
        <OddCells {...editing} before={before} />
        {form.guessed && (
          <Preview form={form} onConfirm={toConfirm === "columns" ? confirming.onConfirm : undefined}>
            <Corrections {...editing} asked={asked} />
          </Preview>
        )}
        {trips.length > 0 && toConfirm === "file" && <Suggested {...confirming} />}
        {toConfirm === "rows" && <NewRows {...confirming} rows={newRows} />}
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
      <Agreement {...judging} />
      <Oddities {...form} />
      {trips.length > 0 && <Pay trips={trips} payments={form.payments} />}
      {trips.length > 0 && <Compare pool={own.pool} trips={trips} />}
      {trips.length > 0 && !toConfirm && (
        <Contribute
          key={JSON.stringify([said, given, trips.length, own.wallet.resets])}
          {...own}
          {...{ trips, recalled, onSending, withAnswers, isAnswered }}
          isGuessed={form.guessed}
        />
      )}
    </>
  );
}

/** All that is asked of the file's columns and its names. */
function Questions({
  answered,
  listing,
  pool,
  ...editing
}: Editing & { answered: Question[]; listing: Work; pool: Own["pool"] }) {
  const { form, said } = editing;
  const columns = useAllSoFar([...answered, ...form.questions], ({ column }) => column);
  const stranger = form.strangers.find(([name, field]) => field === "city" && !said.renames?.[name]);
  const unlisted = stranger?.[0] ?? (form.lacks.includes("city") ? "" : undefined);
  return (
    <>
      {unlisted !== undefined && <AskForCity key={unlisted} pool={pool} name={unlisted} />}
      {columns.length > 0 && <Columns {...editing} asked={columns} />}
      <Statuses {...editing} />
      {form.strangers.length > 0 && (
        <>
          <Doing work={listing}>{t("Asking whether any cities have been added…")}</Doing>
          <Renames {...editing} />
        </>
      )}
    </>
  );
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
