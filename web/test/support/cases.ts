// The files and the expectations that hold both importers.

import { readFileSync } from "node:fs";
import expected from "../../../crates/trips/tests/exports/expected.json";
import tables from "../../../crates/trips/tests/exports/tables.json";
import { isWorkbook } from "../../src/trips/export.ts";
import { sheetsOf } from "../../src/trips/workbook.ts";

const file = (name: string) => ({ name, bytes: readFileSync(`../crates/trips/tests/exports/${name}`) });

/** Each gives only how it differs from the usual answers and the usual trip. */
const speltOut = tables.cases.map(({ fields, trips, skipped = [], ...rest }) => ({
  ...rest,
  fields: { ...tables.fields, ...fields },
  trips: trips?.map((trip) => ({ ...tables.trip, ...trip })),
  skipped: skipped.map(([row, reason]) => ({ file: rest.files?.[0].split("/").at(-1) ?? "table.csv", row, reason })),
}));

const all: Record<string, any>[] = [...expected.cases, ...speltOut].map((it: Record<string, any>) => ({
  ...it,
  picked: it.files?.map(file) ?? [{ name: "table.csv", bytes: Buffer.from(it.lines.join("\n")) }],
}));

/** A case with its sheet in a workbook's place, or else with why there is none. The page asks where the command refuses. */
async function withSheet(it: Record<string, any>): Promise<Record<string, any>> {
  const [{ name, bytes }] = it.picked;
  if (!isWorkbook({ name, bytes })) return it;
  const sheets = await sheetsOf(bytes).catch((why: Error) => why);
  if (sheets instanceof Error) return { ...it, unread: sheets.message };
  const names = [...sheets.keys()];
  if (names.length > 1 && !it.sheet)
    return { ...it, unread: `it is not known which sheet has the trips: ${names.join(", ")}` };
  return { ...it, picked: [{ name, ...sheets.get(it.sheet ?? names[0]) }] };
}

export const cases = await Promise.all(all.map(withSheet));
