// From a file that has been opened to a receipt.

import { useMemo, useRef, useState } from "preact/hooks";
import type { Driver } from "../saving/driver.ts";
import type { Export } from "../trips/export.ts";
import { type Imported, importTrips } from "../trips/import.ts";
import { oddity } from "../trips/plausible.ts";
import { type Field, type Recipe, answerTo, lacking, withSource } from "../trips/recipe.ts";
import { remembered, remembering } from "../trips/remembering.ts";
import type { Skipped } from "../trips/table.ts";
import { ignoring } from "../trips/telling.ts";
import { type Trip, distinct } from "../trips/trip.ts";
import { questions } from "../trips/unused.ts";
import { locale, t, translated } from "../ui/language.ts";
import { Download } from "../ui/parts.tsx";
import { Doing, useTerms } from "../ui/work.tsx";
import { AskForCity } from "./city.tsx";
import { Columns } from "./columns.tsx";
import { Compare } from "./compare.tsx";
import { Contribute } from "./contribute.tsx";
import { Mapping, OF_ROWS, Renames, zoned } from "./mapping.tsx";
import { Pay } from "./pay.tsx";
import { Agreement, Doubts } from "./rows.tsx";
import { Statuses } from "./statuses.tsx";
import type { Wallet } from "./store.ts";
import type { Own } from "./wallet.ts";

const MOST_LISTED = 20;

export function Opened({
  opened,
  recalled,
  sending,
  onSending,
  ...own
}: Own & { opened: Export; recalled?: Driver; sending: boolean; onSending(is: boolean): void }) {
  const { table, recipe: known } = opened;
  const [schema, listing] = useTerms(own.pool);
  const [earlier] = useState(() => remembered(own.wallet.answers, opened));
  const [answered] = useState(() => answeredBy(opened, earlier));
  const [isFilledIn, setFilledIn] = useState(answered.fields.length + answered.columns.length > 0);
  const [recipe, setRecipe] = useState(() => zoned(table, earlier ?? known));
  const imported = useMemo(() => importTrips(opened, recipe, schema), [recipe, schema.cities.length, locale]);
  const trips = useMemo(() => distinct(imported.trips), [imported]);
  const isRowOpen = imported.mayBeShifts && answerTo(recipe, "rows_are_trips") === undefined;
  const lacks: Field[] = isRowOpen
    ? ["rows_are_trips"]
    : imported.lacks.filter((it) => known.guessed || !OF_ROWS.includes(it));
  // The device's zone is only offered, so the driver must see it.
  const offered: Field[] = known.fields.started_at?.zone === "" ? ["started_at"] : [];
  const fields = useAllSoFar([...offered, ...answered.fields, ...lacks], (field) => field);
  const columns = useAllSoFar([...answered.columns, ...imported.questions], ({ column }) => column);
  const stranger = [...imported.strangers].find(([name, field]) => field === "city" && !recipe.renames?.[name]);
  const unlisted = stranger?.[0] ?? (lacks.includes("city") ? "" : undefined);
  // Another reading puts other rows in doubt.
  const reread = (next: Recipe) =>
    setRecipe(
      zoned(
        table,
        OF_ROWS.reduce((rest, it) => withSource(rest, it), next),
      ),
    );
  const editing = { schema, recipe, onChange: reread };
  const ofRows = { ...editing, onChange: setRecipe };
  const startAfresh = () => {
    editing.onChange(known);
    setFilledIn(false);
  };
  const withAnswers = (kept: Wallet) => ({ ...kept, answers: remembering(kept.answers, opened, recipe) });
  return (
    <>
      <p class="faint" role="status">
        {t("Read as {0}.", translated(known.name))} {known.note && translated(known.note)}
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
        {(known.guessed || fields.length > 0) && <Mapping {...editing} {...{ table, known, lacks }} asked={fields} />}
        {columns.length > 0 && <Columns {...editing} table={table} asked={columns} />}
        <Statuses {...editing} table={table} />
        {imported.strangers.size > 0 && (
          <>
            <Doing work={listing}>{t("Asking whether any cities have been added…")}</Doing>
            <Renames {...editing} strangers={imported.strangers} />
          </>
        )}
        {unlisted !== undefined && <AskForCity key={unlisted} pool={own.pool} name={unlisted} />}
        {imported.doubts.length > 0 && !imported.refusal && <Doubts {...ofRows} doubts={imported.doubts} />}
      </div>
      <div role="alert">
        {imported.refusal && <p class="notice bad">{t("This cannot be sent: {0}.", imported.refusal)}</p>}
      </div>
      {imported.disputed && (
        <button onClick={() => setRecipe(ignoring(recipe, imported.disputed!))}>
          {t("“{0}” is something else, so ignore it", imported.disputed)}
        </button>
      )}
      {imported.skipped.length > 0 && <LeftOut {...imported} />}
      {imported.lost.length > 0 && <Agreement {...ofRows} lost={imported.lost.length} />}
      <Oddities trips={trips} />
      {trips.length > 0 && <Pay trips={trips} payments={imported.payments} />}
      {trips.length > 0 && <Compare pool={own.pool} trips={trips} />}
      {trips.length > 0 && (
        <Contribute
          key={JSON.stringify([recipe, trips.length, own.wallet.resets])}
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

/** What a remembered recipe has answered, which must be in view to be checked. */
function answeredBy({ table, recipe: known }: Export, earlier?: Recipe) {
  if (!earlier) return { fields: [], columns: [] };
  const columns = [known, { ...earlier, ignored: known.ignored }].flatMap((it) => questions(table, it));
  const isChanged = (field: Field) => {
    const [said, guessed] = [earlier.fields[field], known.fields[field]];
    const differs = (["column", "value", "by_app", "unit"] as const).some((part) => said?.[part] !== guessed?.[part]);
    return differs && !columns.some(({ column }) => column === said?.column);
  };
  const changed = (Object.keys({ ...known.fields, ...earlier.fields }) as Field[]).filter(isChanged);
  return { fields: [...lacking(known, table), ...changed], columns };
}

/** A question stays in view once it is answered, so that the answer can be changed. */
function useAllSoFar<T>(questions: T[], nameOf: (question: T) => string): T[] {
  const all = useRef(new Map<string, T>()).current;
  for (const question of questions) if (!all.has(nameOf(question))) all.set(nameOf(question), question);
  return [...all.values()];
}

function Oddities({ trips }: { trips: Trip[] }) {
  const odd = useMemo(() => trips.filter(oddity), [trips]);
  if (odd.length === 0) return null;
  return (
    <div class="notice warn">
      {t("Check {0} {0|trip|trips} in your file before you send it:", odd.length)}
      <ul>
        {odd.slice(0, MOST_LISTED).map((trip) => (
          <li>{`${trip.started_at.slice(0, 16).replace("T", " ")}: ${oddity(trip)}`}</li>
        ))}
      </ul>
    </div>
  );
}

function LeftOut({ skipped }: Imported) {
  const hasSeveralFiles = skipped.some(({ file }) => file !== skipped[0].file);
  const line = ({ file, row, reason }: Skipped) =>
    t("Row {0}: {1}", hasSeveralFiles ? `${row} (${file})` : String(row), reason);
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
