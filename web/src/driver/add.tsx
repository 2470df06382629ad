// From a file to a receipt.

import { useEffect, useMemo, useState } from "preact/hooks";
import { Refusal } from "../pool/trouble.ts";
import { type Export, type Skipped, openExport } from "../trips/export.ts";
import { type Imported, importTrips } from "../trips/import.ts";
import { type Recipe, lacking } from "../trips/recipe.ts";
import { Unusable, attempt } from "../trips/table.ts";
import { distinct } from "../trips/trip.ts";
import { locale, t, translated } from "../ui/language.ts";
import { Download } from "../ui/parts.tsx";
import { Doing, useTerms, useWork } from "../ui/work.tsx";
import { AskForCity } from "./city.tsx";
import { Compare } from "./compare.tsx";
import { Contribute } from "./contribute.tsx";
import { Mapping, Renames, zoned } from "./mapping.tsx";
import { Pay } from "./pay.tsx";
import type { Own } from "./wallet.ts";

const MOST_LISTED = 200;

async function read(files: File[]): Promise<Export> {
  const load = async (file: File) => ({ name: file.name, bytes: new Uint8Array(await file.arrayBuffer()) });
  const picked = await Promise.all(files.map(load));
  const opened = attempt(() => openExport(picked));
  if (opened instanceof Unusable) throw new Refusal(t("{0} cannot be used: {1}.", files[0].name, opened.message));
  return opened;
}

export function Add(own: Own) {
  const [[picked, setPicked], reading] = [useState<{ opened: Export; at: number }>(), useWork()];
  const [sending, setSending] = useState(false);
  // The council's signature takes a slow phone a moment to check, which is best spent while its owner finds the file.
  useEffect(() => void own.pool.bulletin().catch(() => {}), []);
  const pick = (files: File[]) => {
    setPicked(undefined);
    if (files.length > 0) reading.start(async () => setPicked({ opened: await read(files), at: Date.now() }));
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
            onChange={(event) => pick(Array.from(event.currentTarget.files ?? []))}
          />
        </label>
        <Doing work={reading}>{t("Reading it…")}</Doing>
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
  const [recipe, setRecipe] = useState(() => inOwnZone(known));
  const imported = useMemo(
    () => (lacking(recipe, table).length > 0 ? undefined : importTrips(opened, recipe, schema)),
    [recipe, schema.cities.length, locale],
  );
  const trips = useMemo(() => distinct(imported?.trips ?? []), [imported]);
  const stranger = [...(imported?.strangers ?? [])].find(
    ([name, field]) => field === "city" && !recipe.renames?.[name],
  );
  const unlisted = stranger?.[0] ?? (lacking(recipe, table).includes("city") ? "" : undefined);
  const editing = { schema, recipe, onChange: setRecipe };
  return (
    <>
      <p class="faint" role="status">
        {t("Read as {0}.", translated(known.name))} {known.note && translated(known.note)}
      </p>
      <div class="stack" hidden={sending}>
        {(known.guessed || lacking(known, table).length > 0) && <Mapping {...editing} table={table} known={known} />}
        {imported && imported.strangers.size > 0 && (
          <>
            <Doing work={listing}>{t("Asking whether any cities have been added…")}</Doing>
            <Renames {...editing} strangers={imported.strangers} />
          </>
        )}
        {unlisted !== undefined && <AskForCity key={unlisted} pool={own.pool} name={unlisted} />}
      </div>
      <div role="alert">
        {imported?.refusal && <p class="notice bad">{t("This cannot be sent: {0}.", imported.refusal)}</p>}
      </div>
      {trips.length > 0 && <Pay trips={trips} payments={imported?.payments} />}
      {trips.length > 0 && <Compare pool={own.pool} trips={trips} />}
      {imported && imported.skipped.length > 0 && <LeftOut {...imported} />}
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

/** Offers the device's time zone, if the file needs one. */
function inOwnZone(recipe: Recipe): Recipe {
  const { started_at } = recipe.fields;
  return started_at ? { ...recipe, fields: { ...recipe.fields, started_at: zoned(started_at) } } : recipe;
}

function LeftOut({ trips, skipped, refusal }: Imported) {
  const hasSeveralFiles = skipped.some(({ file }) => file !== skipped[0].file);
  const line = ({ file, row, reason }: Skipped) =>
    t("Row {0}: {1}", hasSeveralFiles ? `${row} (${file})` : String(row), reason);
  return (
    <details open={trips.length === 0 && !refusal}>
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
