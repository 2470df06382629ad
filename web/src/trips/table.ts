// An export as rows of text, whether it was CSV or JSON: crates/trips/src/import/table.rs.

import Papa from "papaparse";

export interface Table {
  header: string[];
  rows: string[][];
  /** The number by which the first row is known. */
  firstRow: number;
}

/** Why a row, or a whole file, cannot be used. Its message is for the driver. */
export class Unusable extends Error {}

export function parseTable(whole: string): Table {
  const text = whole.trimStart();
  return /^[[{]/.test(text) ? fromJson(text) : fromCsv(text);
}

export const find = (table: Table, column: string) =>
  table.header.findIndex((name) => name.toLowerCase() === column.toLowerCase());

function fromCsv(text: string): Table {
  const records = Papa.parse<string[]>(text.replace(/\r\n?/g, "\n"), { delimiter: ",", newline: "\n" }).data;
  const [header = [], ...rows] = records
    .map((row) => row.map((cell) => cell.trim()))
    .filter((row) => row.some(Boolean));
  return { header, rows, firstRow: 2 };
}

function fromJson(text: string): Table {
  let items: Map<string, string>[];
  try {
    const whole = JSON.parse(text);
    items = (whole.results ?? whole).map((item: unknown) => new Map(flatten("", item)));
  } catch {
    throw new Unusable("it is not a JSON list of activities");
  }
  const header = [...new Set(items.flatMap((item) => [...item.keys()]))].sort();
  return { header, rows: items.map((item) => header.map((name) => item.get(name) ?? "")), firstRow: 1 };
}

/** Each value within an object, under a name such as `income.pay`. */
function flatten(name: string, value: unknown): [string, string][] {
  if (value === null || Array.isArray(value)) return [[name, ""]];
  if (typeof value !== "object") return [[name, String(value).trim()]];
  return Object.entries(value).flatMap(([key, inner]) => flatten(name ? `${name}.${key}` : key, inner));
}
