// A study's TOML file: crates/query/src/study.rs. The members check the questions themselves.

import { TomlError, parse } from "smol-toml";
import { EVERY, type Heading } from "../pool/frame.ts";
import { ERRORS, type NamedQuestion, encode } from "../pool/jobs.ts";
import { Refusal } from "../pool/trouble.ts";

const MAX_FILE_BYTES = 1 << 20;
const MAX_STUDY_BYTES = 16 << 10;
const FIELDS = ["name", "sql", "formula", "where", "se"];

export interface StudyFile {
  heading: Heading;
  study: NamedQuestion[];
}

export async function readStudy(file: Blob): Promise<StudyFile> {
  if (file.size > MAX_FILE_BYTES) throw new Refusal("A study's file may have at most 1 MB.");
  const { question: tables, ...top } = parsed(await file.arrayBuffer());
  const heading = Object.fromEntries(Object.entries(top).map(atTheTop));
  if (!Array.isArray(tables) || tables.length === 0) throw new Refusal("A study needs a [[question]] for each table.");
  const study = tables.map(named);
  if (encode({ study }).length > MAX_STUDY_BYTES) throw new Refusal("A study's questions may have at most 16 kB.");
  return { heading, study };
}

const isShort = (it: unknown) => typeof it === "string" && it.length <= 16;
const isDate = (it: unknown) => typeof it === "string" && it.length === 10;

/** What each key at the top must be, and how that is said. */
const HEADING = new Map<string, [(value: unknown) => boolean, string]>([
  ["saved", [(it) => Array.isArray(it) && it.length === 2 && it.every(isDate), '["2027-05-20", "2027-08-14"]']],
  ["sample", [isShort, '"1/16"']],
  ["every", [(it) => EVERY.some((known) => known === it), '"week" or "month"']],
  ["from", [isDate, '"2027-05-20"']],
  ["runs", [(it) => Number.isInteger(it) && Number(it) > 0 && Number(it) <= 52, "12, and at most 52"]],
]);

function atTheTop([key, written]: [string, unknown]): [string, unknown] {
  const [isSound, example] = HEADING.get(key) ?? [];
  const keys = [...HEADING.keys()].join(", ");
  if (!isSound) throw new Refusal(`A study has only ${keys} and [[question]] tables, and this file has “${key}”.`);
  // TOML has dates of its own, without quotes.
  const text = (it: unknown) => (it instanceof Date ? it.toISOString() : it);
  const value = Array.isArray(written) ? written.map(text) : text(written);
  if (!isSound(value)) throw new Refusal(`Write the study's ${key} as ${example}.`);
  return [key, value];
}

function parsed(bytes: ArrayBuffer) {
  try {
    return parse(new TextDecoder("utf-8", { fatal: true }).decode(bytes));
  } catch (error) {
    if (error instanceof TomlError) throw new Refusal(`Line ${error.line}: ${error.message.split("\n")[0]}.`);
    throw error instanceof TypeError ? new Refusal("A study's file must be text, saved as UTF-8.") : error;
  }
}

function named(table: unknown, at: number): NamedQuestion {
  const mistake = (what: string) => new Refusal(`Question ${at + 1} of the study: ${what}.`);
  const fields: Record<string, string | undefined> = Object(table);
  for (const [field, value] of Object.entries(fields)) {
    if (!FIELDS.includes(field)) throw mistake(`“${field}” is none of ${FIELDS.join(", ")}`);
    if (typeof value !== "string") throw mistake(`its ${field} must be text, in quotes`);
  }
  const { name, sql, formula, where, se } = fields;
  if (name === undefined) throw mistake("it needs a name");
  if (sql !== undefined && (formula ?? where ?? se) === undefined) return { name, sql };
  if (sql !== undefined || formula === undefined)
    throw mistake("give it either sql, or a formula and perhaps where and se");
  const errors = ERRORS.find((it) => it === (se ?? "classical"));
  if (!errors) throw mistake(`its se must be one of ${ERRORS.join(", ")}`);
  return { name, regression: { formula, filter: where ?? null, errors } };
}
