// A file as rows of text, whether it was CSV or JSON: crates/trips/src/import/table.rs.

import Papa from "papaparse";
import { t } from "../ui/language.ts";

export interface Table {
  header: string[];
  rows: Row[];
  /** Where semicolons part the cells, a comma is a decimal point. */
  decimalComma: boolean;
}

export interface Place {
  file: string;
  row: number;
}

export interface Row {
  place: Place;
  cells: string[];
}

/** Why a row, or a whole file, cannot be used. Its message is for the driver. */
export class Unusable extends Error {}

/** What `read` gives, or the reason why it cannot. */
export function attempt<T>(read: () => T): T | Unusable {
  try {
    return read();
  } catch (error) {
    if (error instanceof Unusable) return error;
    throw error;
  }
}

export function parseTable(file: string, whole: string): Table {
  const text = whole.trimStart();
  return /^[[{]/.test(text) ? fromJson(file, text) : fromCsv(file, text);
}

export const find = (table: Table, column: string) =>
  table.header.findIndex((name) => name.toLowerCase() === column.toLowerCase());

/** A column's cells, without the empty ones. */
export function filled(table: Table, column: string): string[] {
  const at = find(table, column);
  return table.rows.map(({ cells }) => cells[at]).filter(Boolean);
}

export function checkWidth({ header }: Table, { cells }: Row) {
  if (cells.length === header.length) return;
  throw new Unusable(t("it has {0} cells, and the header has {1}", cells.length, header.length));
}

/** The one that the header has most of, outside quotes. */
function separator(text: string): string {
  const header = text.split("\n", 1)[0].replace(/"[^"]*"/g, "");
  return [",", ";", "\t", "|"].reduce((best, it) => (header.split(it).length > header.split(best).length ? it : best));
}

function fromCsv(file: string, whole: string): Table {
  const text = whole.replace(/\r\n?/g, "\n");
  const delimiter = separator(text);
  const [header = [], ...rows] = Papa.parse<string[]>(text, { delimiter, newline: "\n" })
    .data.map((row) => row.map((cell) => cell.trim()))
    .filter((row) => row.some(Boolean));
  return { header, rows: numbered(file, 2, rows), decimalComma: delimiter === ";" };
}

function fromJson(file: string, text: string): Table {
  let items: Map<string, string>[];
  try {
    const whole = JSON.parse(text);
    items = (whole.results ?? whole).map((item: unknown) => new Map(flatten("", item)));
  } catch {
    throw new Unusable(t("it is not a JSON list of activities"));
  }
  const header = [...new Set(items.flatMap((item) => [...item.keys()]))].sort();
  const rows = items.map((item) => header.map((name) => item.get(name) ?? ""));
  return { header, rows: numbered(file, 1, rows), decimalComma: false };
}

const numbered = (file: string, first: number, rows: string[][]): Row[] =>
  rows.map((cells, index) => ({ place: { file, row: first + index }, cells }));

/** Each value within an object, under a name such as `income.pay`. */
function flatten(name: string, value: unknown): [string, string][] {
  if (value === null || Array.isArray(value)) return [[name, ""]];
  if (typeof value !== "object") return [[name, String(value).trim()]];
  return Object.entries(value).flatMap(([key, inner]) => flatten(name ? `${name}.${key}` : key, inner));
}
