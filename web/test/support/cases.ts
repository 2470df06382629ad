// The files and the expectations that hold the importer.

import { readFileSync } from "node:fs";
import expected from "../../../crates/trips/tests/exports/expected.json";
import tables from "../../../crates/trips/tests/exports/tables.json";

const file = (name: string) => ({ name, bytes: readFileSync(`../crates/trips/tests/exports/${name}`) });

/** Each gives only how it differs from the usual answers and the usual trip. */
const speltOut = tables.cases.map(({ fields, trips, skipped = [], ...rest }) => ({
  ...rest,
  fields: { ...tables.fields, ...fields },
  trips: trips?.map((trip) => ({ ...tables.trip, ...trip })),
  skipped: skipped.map(([row, reason]) => ({ file: rest.files?.[0].split("/").at(-1) ?? "table.csv", row, reason })),
}));

export const cases: Record<string, any>[] = [...expected.cases, ...speltOut].map((it: Record<string, any>) => ({
  ...it,
  picked: it.files?.map(file) ?? [{ name: "table.csv", bytes: Buffer.from(it.lines.join("\n")) }],
  said: { fields: it.fields ?? {}, ignored: it.ignored, renames: it.renames, corrections: it.corrections },
}));
