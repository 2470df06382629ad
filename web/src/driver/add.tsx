// Choosing a file, and a sheet of it.

import { useEffect, useMemo, useState } from "preact/hooks";
import { Refusal } from "../pool/trouble.ts";
import { Courier } from "../saving/courier.ts";
import { type Picked, isWorkbook, openExport } from "../trips/export.ts";
import { Unusable, attempt } from "../trips/table.ts";
import { t } from "../ui/language.ts";
import { Choice } from "../ui/parts.tsx";
import { Doing, useLoaded, useWork } from "../ui/work.tsx";
import { Opened } from "./opened.tsx";
import { type Own, driverOf } from "./wallet.ts";

interface Chosen {
  names: string[];
  at: number;
  /** What to open for each sheet of a workbook. Any other files are one sheet, with no name. */
  sheets: Map<string, Picked[]>;
  sheet?: string;
}

const refusal = (name: string, why: Unusable) => t("{0} cannot be used: {1}.", name, why.message);

async function read(files: File[]): Promise<Chosen["sheets"]> {
  const load = async (file: File) => ({ name: file.name, bytes: new Uint8Array(await file.arrayBuffer()) });
  const picked = await Promise.all(files.map(load));
  if (!picked.some(isWorkbook)) return new Map([["", picked]]);
  if (picked.length > 1) throw new Unusable(t("it has several tables, and is not Uber's. Choose one at a time"));
  const { sheetsOf } = await import("../trips/workbook.ts").catch(() => {
    throw new Refusal(t("The reader of workbooks did not load. Check your connection, and reload the page."));
  });
  const sheets = [...(await sheetsOf(picked[0].bytes))];
  return new Map(sheets.map(([sheet, held]) => [sheet, [{ name: picked[0].name, ...held }]]));
}

export function Add(own: Own) {
  const [[chosen, setChosen], reading] = [useState<Chosen>(), useWork()];
  const [sending, setSending] = useState(false);
  const [choices, setChoices] = useState(0);
  const recalled = useRecalled(own, choices);
  // The council's signature takes a slow phone a moment to check, which is best spent while its owner finds the file.
  useEffect(() => void own.pool.bulletin().catch(() => {}), []);
  const pick = (input: HTMLInputElement) => {
    const files = Array.from(input.files ?? []);
    // Or choosing a file again, once it is corrected, would count as no change.
    input.value = "";
    if (files.length === 0) return;
    setChosen(undefined);
    setChoices(choices + 1);
    const names = files.map(({ name }) => name);
    reading.start(async ({ signal }) => {
      const sheets = await read(files).catch((why) => {
        throw why instanceof Unusable ? new Refusal(refusal(names[0], why)) : why;
      });
      const sheet = sheets.size === 1 ? [...sheets.keys()][0] : undefined;
      if (!signal.aborted) setChosen({ names, at: Date.now(), sheets, sheet });
    });
  };
  const files = chosen?.sheet === undefined ? undefined : chosen.sheets.get(chosen.sheet);
  const opened = useMemo(() => files && attempt(() => openExport(files)), [files]);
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
        <Doing work={opened instanceof Unusable ? { ...reading, failure: refusal(chosen!.names[0], opened) } : reading}>
          {t("Reading it…")}
        </Doing>
        {chosen && <p class="faint picked">{chosen.names.join(", ")}</p>}
        {chosen && chosen.sheets.size > 1 && !sending && (
          <Choice
            label={t("Which sheet has your trips? Send one at a time.")}
            value={chosen.sheet}
            options={[["", t("Choose…")], ...[...chosen.sheets.keys()].map((name) => [name])]}
            onChoose={(sheet) => setChosen({ ...chosen, sheet })}
          />
        )}
        {!chosen && (
          <p class="faint">
            {t(
              "The zip that Uber sent you, Argyle's activities, or any Excel or CSV file with a row for each trip. It is read on this device, and none of it is sent until you say so.",
            )}
          </p>
        )}
      </section>
      {opened && !(opened instanceof Unusable) && (
        <Opened
          key={`${chosen!.at} ${chosen!.sheet}`}
          {...own}
          {...{ opened, recalled, sending }}
          onSending={setSending}
        />
      )}
    </>
  );
}

/** The driver with what they have saved, only to say beforehand how many trips are new. Sending asks again. */
function useRecalled({ pool, wallet }: Own, choices: number) {
  const [driver] = useLoaded(async (watch) => {
    if (choices === 0) return undefined;
    const driver = driverOf(wallet);
    await new Courier(pool, driver, watch, false).recall();
    return driver;
  }, `${choices} ${wallet.resets} ${wallet.receipts?.length}`);
  return driver;
}
