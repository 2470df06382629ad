// From a file to a receipt.

import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { Refusal } from "../pool/trouble.ts";
import { type Export, openExport } from "../trips/export.ts";
import { type Imported, importTrips } from "../trips/import.ts";
import { oddity } from "../trips/plausible.ts";
import { type Field, type Recipe, answerTo } from "../trips/recipe.ts";
import { type Skipped, Unusable, attempt } from "../trips/table.ts";
import { ignoring } from "../trips/telling.ts";
import { type Trip, distinct } from "../trips/trip.ts";
import { locale, t, translated } from "../ui/language.ts";
import { Download } from "../ui/parts.tsx";
import { Doing, useTerms, useWork } from "../ui/work.tsx";
import { AskForCity } from "./city.tsx";
import { Columns } from "./columns.tsx";
import { Compare } from "./compare.tsx";
import { Contribute } from "./contribute.tsx";
import { Mapping, Renames, zoned } from "./mapping.tsx";
import { Pay } from "./pay.tsx";
import type { Own } from "./wallet.ts";

const MOST_LISTED = 20;

async function read(files: File[]): Promise<Export> {
  const load = async (file: File) => ({ name: file.name, bytes: new Uint8Array(await file.arrayBuffer()) });
  const picked = await Promise.all(files.map(load));
  const opened = attempt(() => openExport(picked));
  if (opened instanceof Unusable) throw new Refusal(t("{0} cannot be used: {1}.", files[0].name, opened.message));
  return opened;
}

export function Add(own: Own) {
  const [[picked, setPicked], reading] = [useState<{ opened: Export; at: number; names: string }>(), useWork()];
  const [sending, setSending] = useState(false);
  // The council's signature takes a slow phone a moment to check, which is best spent while its owner finds the file.
  useEffect(() => void own.pool.bulletin().catch(() => {}), []);
  const pick = (input: HTMLInputElement) => {
    const files = Array.from(input.files ?? []);
    // Or choosing a file again, once it is corrected, would count as no change.
    input.value = "";
    if (files.length === 0) return;
    setPicked(undefined);
    const names = files.map(({ name }) => name).join(", ");
    reading.start(async ({ signal }) => {
      const opened = await read(files);
      if (!signal.aborted) setPicked({ opened, names, at: Date.now() });
    });
  };
  return (
    <>
      <section class="card">
        <label>
          {t("Your export")}
          <input
            class="picker"
            type="file"
            multiple
            disabled={sending}
            onChange={(event) => pick(event.currentTarget)}
          />
        </label>
        <Doing work={reading}>{t("Reading it…")}</Doing>
        {picked && <p class="faint picked">{picked.names}</p>}
        {!picked && (
          <p class="faint">
            {t(
              "The zip that Uber sent you, Argyle's activities, or any CSV with a row for each trip. It is read on this device, and nothing is sent until you say so.",
            )}
          </p>
        )}
      </section>
      {picked && <Opened key={picked.at} {...own} opened={picked.opened} sending={sending} onSending={setSending} />}
    </>
  );
}

function Opened({
  opened,
  sending,
  onSending,
  ...own
}: Own & { opened: Export; sending: boolean; onSending(is: boolean): void }) {
  const { table, recipe: known } = opened;
  const [schema, listing] = useTerms(own.pool);
  const [recipe, setRecipe] = useState(() => zoned(known));
  const imported = useMemo(() => importTrips(opened, recipe, schema), [recipe, schema.cities.length, locale]);
  const trips = useMemo(() => distinct(imported.trips), [imported]);
  const isRowOpen = imported.mayBeShifts && answerTo(recipe, "rows_are_trips") === undefined;
  const lacks: Field[] = isRowOpen ? ["rows_are_trips"] : imported.lacks;
  // The device's zone is only offered, so the driver must see it.
  const offered: Field[] = known.fields.started_at?.zone === "" ? ["started_at"] : [];
  const fields = useAllSoFar([...offered, ...lacks], (field) => field);
  const columns = useAllSoFar(imported.questions, ({ column }) => column);
  const stranger = [...imported.strangers].find(([name, field]) => field === "city" && !recipe.renames?.[name]);
  const unlisted = stranger?.[0] ?? (lacks.includes("city") ? "" : undefined);
  const editing = { schema, recipe, onChange: (next: Recipe) => setRecipe(zoned(next)) };
  return (
    <>
      <p class="faint" role="status">
        {t("Read as {0}.", translated(known.name))} {known.note && translated(known.note)}
      </p>
      <div class="stack" hidden={sending}>
        {(known.guessed || fields.length > 0) && <Mapping {...editing} {...{ table, known, lacks }} asked={fields} />}
        {columns.length > 0 && <Columns {...editing} table={table} asked={columns} />}
        {imported.strangers.size > 0 && (
          <>
            <Doing work={listing}>{t("Asking whether any cities have been added…")}</Doing>
            <Renames {...editing} strangers={imported.strangers} />
          </>
        )}
        {unlisted !== undefined && <AskForCity key={unlisted} pool={own.pool} name={unlisted} />}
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
      <Oddities trips={trips} />
      {trips.length > 0 && <Pay trips={trips} payments={imported.payments} />}
      {trips.length > 0 && <Compare pool={own.pool} trips={trips} />}
      {trips.length > 0 && (
        <Contribute
          key={JSON.stringify([recipe, trips.length, own.wallet.resets])}
          {...own}
          trips={trips}
          onSending={onSending}
        />
      )}
    </>
  );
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
