// Choosing a file, and a sheet of it.

import { useEffect, useErrorBoundary, useState } from "preact/hooks";
import { Refusal } from "../pool/trouble.ts";
import { Courier } from "../saving/courier.ts";
import { type Export, type Picked, Unusable, isTrap, openExport } from "../trips/importer.ts";
import { usualSheet } from "../trips/remembering.ts";
import { fetchImporter, newImporter } from "../ui/importing.ts";
import { reworded, t } from "../ui/language.ts";
import { Choice } from "../ui/parts.tsx";
import { Doing, useLoaded, useWork } from "../ui/work.tsx";
import { Opened } from "./opened.tsx";
import type { Wallet } from "./store.ts";
import { type Own, driverOf } from "./wallet.ts";

interface Chosen {
  files: (Picked & { type: string })[];
  /** Those of a workbook that has several. */
  sheets?: string[];
  sheet?: string;
  opened?: Export;
}

const load = async (file: File) => ({
  name: file.name,
  type: file.type,
  bytes: new Uint8Array(await file.arrayBuffer()),
});

function open(importer: WebAssembly.Instance, { files, sheet }: Chosen, { memories }: Wallet): Partial<Chosen> {
  const found = openExport(importer, files, sheet || undefined);
  if (!Array.isArray(found)) return { opened: found };
  const usual = sheet === undefined ? usualSheet(memories, found) : undefined;
  return { sheets: found, sheet: usual };
}

function whyUnusable(why: unknown, { files }: Chosen): string {
  const picture = files.find(({ type }) => type.startsWith("image/") || type === "application/pdf");
  if (picture)
    return t("{0} is a picture or a PDF, which cannot be read. Choose a table with a row for each trip.", picture.name);
  if (why instanceof Unusable) return t("{0} cannot be used: {1}.", files[0].name, reworded(why.message));
  if (!isTrap(why)) return t("This page has failed: {0}", String(why));
  return t(
    "{0} could not be read to the end, perhaps for lack of memory. Nothing was sent. Try a shorter file.",
    files[0].name,
  );
}

export function Add(own: Own) {
  const [[chosen, setChosen], reading] = [useState<Chosen>(), useWork()];
  const [sending, setSending] = useState(false);
  // A file is read again as each answer is drawn.
  const [failure, forgetFailure] = useErrorBoundary(() => setSending(false));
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
    forgetFailure();
    setChoices(choices + 1);
    read(Promise.all(files.map(load)).then((files) => ({ files })));
  };
  const read = (coming: Promise<Chosen> | Chosen) =>
    reading.start(async ({ signal }) => {
      const [importer, next] = await Promise.all([newImporter(), coming]);
      if (signal.aborted) return;
      forgetFailure();
      try {
        setChosen(next);
        const found = { ...next, ...open(importer, next, own.wallet) };
        setChosen(found);
        if (found.sheet && !found.opened) setChosen({ ...found, ...open(importer, found, own.wallet) });
      } catch (why) {
        throw new Refusal(whyUnusable(why, next));
      }
    });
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
            onClick={fetchImporter}
            onChange={(event) => pick(event.currentTarget)}
          />
        </label>
        <Doing work={failure && chosen ? { ...reading, failure: whyUnusable(failure, chosen) } : reading}>
          {t("Reading it…")}
        </Doing>
        {chosen && <p class="faint picked">{chosen.files.map(({ name }) => name).join(", ")}</p>}
        {chosen?.sheets && !sending && (
          <Choice
            label={t("Which sheet has your trips? Send one at a time.")}
            value={chosen.sheet}
            options={[["", t("Choose…")], ...chosen.sheets.map((name) => [name])]}
            onChoose={(sheet) => read({ ...chosen, sheet, opened: undefined })}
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
      {chosen?.opened && !failure && (
        <Opened
          key={`${choices} ${chosen.sheet}`}
          {...own}
          {...{ recalled, sending }}
          opened={chosen.opened}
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
    const driver = driverOf(pool, wallet);
    await new Courier(pool, driver, watch, false).recall();
    return driver;
  }, `${choices} ${wallet.resets} ${wallet.receipts?.length}`);
  return driver;
}
