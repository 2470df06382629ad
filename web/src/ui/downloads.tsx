// An answer's files. They outlive the page, so each says what it is an answer of.

import { fieldsOf } from "../pool/frame.ts";
import type { Caveats } from "../pool/jobs.ts";
import { type Cell, csv } from "./csv.ts";
import { t } from "./language.ts";
import { Download } from "./parts.tsx";
import { short } from "./words.ts";

/** Where an answer is from. */
export interface Source extends Caveats {
  job: string;
  /** In a study, the question's name, and the trips that are left out. */
  study?: { name: string; held_out: string | null };
}

export type Lines = [header: string[], ...rows: Cell[][]];

function fileName(kind: string, { job, version, interim, study }: Source): string {
  if (interim) return `interim-${kind}-version-${version}-job-${short(job)}`;
  const words = study?.name.toLowerCase().match(/[\p{L}\p{N}]+/gu) ?? [kind];
  return `${words.join("-")}-version-${version}-job-${short(job)}`;
}

/** What every row of the CSV ends with. */
function marks({ job, version, interim, study, sample, saved, period }: Source): Record<string, Cell> {
  if (interim) return { interim_version: version };
  // A spreadsheet would take a bare 1/16 for a date.
  const frame = {
    ...(sample && { sample: `${sample} of the drivers` }),
    ...(saved && { saved_from: saved[0], saved_to: saved[1] }),
    ...(period && { period }),
  };
  return study ? { question: study.name, job, version, held_out: study.held_out, ...frame } : {};
}

function fields(source: Source) {
  const { job, version, since, counts_only_new, interim, excluded, may_be_misdated, study } = source;
  const [interim_version, ofStudy] = [interim ? version : undefined, { ...study, ...fieldsOf(source) }];
  return { job, version, since, counts_only_new, interim, interim_version, excluded, may_be_misdated, ...ofStudy };
}

/** The CSV is for spreadsheets. The JSON has the exact fractions and labels, as the command prints them. */
export function downloads(kind: string, lines: () => Lines, exact: object, source?: Source, inFull?: () => Lines) {
  const name = source ? fileName(kind, source) : kind;
  const table = ([header, ...rows]: Lines) => {
    const marked = source ? marks(source) : {};
    return csv(
      [...header, ...Object.keys(marked)],
      rows.map((row) => [...row, ...Object.values(marked)]),
    );
  };
  return (
    <div class="row">
      <Download name={`${name}.csv`} text={() => table(lines())}>
        {source?.interim ? "Download the interim CSV" : t("Download as CSV")}
      </Download>
      {inFull && (
        <Download name={`${name}-in-full.csv`} text={() => table(inFull())}>
          Download with units and withheld rows
        </Download>
      )}
      <Download name={`${name}.json`} text={() => `${JSON.stringify({ ...exact, ...(source && fields(source)) })}\n`}>
        {source?.interim ? "Download the interim JSON" : t("Download exactly, as JSON")}
      </Download>
    </div>
  );
}
