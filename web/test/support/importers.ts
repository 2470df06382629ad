// The page's importer and the command's, with their outcomes in one form.

import { execFileSync } from "node:child_process";
import { dirname } from "node:path";
import { type Picked, openExport } from "../../src/trips/export.ts";
import { importTrips } from "../../src/trips/import.ts";
import { Unusable, attempt } from "../../src/trips/table.ts";
import { added, ignoring } from "../../src/trips/telling.ts";
import { questions } from "../../src/trips/unused.ts";
import { PROGRAM } from "./network.ts";
import { schema, told } from "./reading.ts";

export type Case = {
  files: Picked[];
  fields: object;
  ignored?: string[];
  renames?: Record<string, string>;
  answer?: string;
};

export function byPage({ files, fields, ignored, renames, answer }: Case) {
  const opened = attempt(() => openExport(files));
  if (opened instanceof Unusable) return { refused: opened.message };
  let recipe = told({ ...opened, recipe: { ...opened.recipe, renames } }, fields, ignored);
  for (const { column, field } of answer ? questions(opened.table, recipe) : []) {
    const isAdded = answer === "add" && /_(cents|s)$/.test(field);
    recipe = isAdded ? added(recipe, opened.table, field, { column }) : ignoring(recipe, column);
  }
  const {
    trips,
    skipped,
    payments,
    refusal,
    lacks,
    doubts,
    lost,
    questions: asks,
  } = importTrips(opened, recipe, schema);
  if (lacks.includes("real_trips")) return { doubts: doubts.map(({ row, reason }) => ({ row, reason })) };
  if (lost.length > 0) return { lost };
  if (lacks.length > 0) return { asks: true };
  if (asks.length > 0 && !refusal) return { asks };
  return refusal ? { refused: refusal } : JSON.parse(JSON.stringify({ trips, skipped, payments }));
}

export function byCommand(cases: Case[]) {
  const { cities, platforms } = schema;
  const line = ({ files, ...said }: Case) =>
    JSON.stringify({ cities, platforms, ...said, files: files.map(({ name, bytes }) => [name, [...bytes]]) });
  const options = { input: cases.map(line).join("\n"), encoding: "utf8", maxBuffer: Infinity } as const;
  const lines = execFileSync(`${dirname(PROGRAM)}/examples/import_exports`, options).trimEnd();
  return lines.split("\n").map((it) => JSON.parse(it));
}
