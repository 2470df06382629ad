// From a file to a receipt.

import { useEffect, useMemo, useState } from "preact/hooks";
import { Refusal } from "../pool/trouble.ts";
import { type Imported, importTrips } from "../trips/import.ts";
import { type Recipe, lacking, recipeOf } from "../trips/recipe.ts";
import { type Table, Unusable, parseTable } from "../trips/table.ts";
import { distinct } from "../trips/trip.ts";
import { Download } from "../ui/parts.tsx";
import { counted } from "../ui/words.ts";
import { Doing, useTerms, useWork } from "../ui/work.tsx";
import { Contribute } from "./contribute.tsx";
import { Mapping, Renames } from "./mapping.tsx";
import { Pay } from "./pay.tsx";
import type { Own } from "./wallet.ts";

const MOST_BYTES = 50 << 20;
const MOST_LISTED = 200;

async function read(file: File): Promise<Table> {
  try {
    if (file.size > MOST_BYTES) throw new Unusable("it is over 50 MB");
    const text = await file.text();
    if (text.startsWith("PK\x03\x04")) throw new Unusable("it is a zip or a spreadsheet. Unzip it, or save it as CSV");
    const table = parseTable(text);
    if (table.rows.length === 0 || text.includes("\0")) throw new Unusable("it holds no table of trips");
    return table;
  } catch (error) {
    throw error instanceof Unusable ? new Refusal(`${file.name} cannot be used: ${error.message}.`) : error;
  }
}

export function Add(own: Own) {
  const [[picked, setPicked], reading] = [useState<{ table: Table; at: number }>(), useWork()];
  const [sending, setSending] = useState(false);
  // The council's signature takes a slow phone a moment to check, which is best spent while its owner finds the file.
  useEffect(() => void own.pool.bulletin().catch(() => {}), []);
  const pick = (file?: File) => {
    setPicked(undefined);
    if (file) reading.start(async () => setPicked({ table: await read(file), at: Date.now() }));
  };
  return (
    <>
      <section class="card">
        <label>
          Your export
          <input
            class="picker"
            type="file"
            disabled={sending}
            onChange={(event) => pick(event.currentTarget.files?.[0])}
          />
        </label>
        <Doing work={reading}>Reading it…</Doing>
        {!picked && (
          <p class="faint">
            Uber's <code>driver_lifetime_trips-0.csv</code>, Argyle's activities, or any CSV with a row for each trip.
            It is read on this device, and nothing is sent until you say so.
          </p>
        )}
      </section>
      {picked && <Export key={picked.at} {...own} table={picked.table} sending={sending} onSending={setSending} />}
    </>
  );
}

function Export({
  table,
  sending,
  onSending,
  ...own
}: Own & { table: Table; sending: boolean; onSending(is: boolean): void }) {
  const [schema, listing] = useTerms(own.pool);
  const known = useMemo(() => recipeOf(table), []);
  const [recipe, setRecipe] = useState<Recipe>(known);
  const imported = useMemo(
    () => (lacking(recipe, table).length > 0 ? undefined : importTrips(table, recipe, schema)),
    [recipe, schema.cities.length],
  );
  const trips = useMemo(() => distinct(imported?.trips ?? []), [imported]);
  const editing = { schema, recipe, onChange: setRecipe };
  return (
    <>
      <p class="faint" role="status">
        Read as {known.name}, with {counted(table.rows.length, "row")}. {known.note}
      </p>
      <div class="stack" hidden={sending}>
        {lacking(known, table).length > 0 && <Mapping {...editing} table={table} known={known} />}
        {imported && imported.strangers.size > 0 && (
          <>
            <Doing work={listing}>Asking whether any cities have been added…</Doing>
            <Renames {...editing} strangers={imported.strangers} />
          </>
        )}
      </div>
      {trips.length > 0 && <Pay trips={trips} />}
      {imported && imported.skipped.length > 0 && <Skipped {...imported} />}
      {trips.length > 0 && (
        <Contribute key={JSON.stringify([recipe, trips.length])} {...own} trips={trips} onSending={onSending} />
      )}
    </>
  );
}

function Skipped({ trips, skipped }: Imported) {
  return (
    <details open={trips.length === 0}>
      <summary>{counted(skipped.length, "row")} cannot be used</summary>
      <ul class="faint">
        {skipped.slice(0, MOST_LISTED).map(({ row, reason }) => (
          <li>
            Row {row}: {reason}
          </li>
        ))}
      </ul>
      {skipped.length > MOST_LISTED && (
        <p>
          <Download
            name="unusable-rows.txt"
            text={() => skipped.map(({ row, reason }) => `Row ${row}: ${reason}\n`).join("")}
          >
            Download the whole list
          </Download>
        </p>
      )}
    </details>
  );
}
