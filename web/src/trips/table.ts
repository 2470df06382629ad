// A file as rows of text, whether it was CSV or JSON: crates/trips/src/import/table.rs.

import Papa from "papaparse";
import { t } from "../ui/language.ts";
import { strayQuote } from "./quoting.ts";

/** A number whose mark can only be a decimal one. */
const FRACTION = /^\$?\d+([.,])\d\d?( ?[a-z]+)?$/;
const JSON_VALUE = /"[^"\\]*(?:\\.[^"\\]*)*"|-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?/g;

export interface Table {
  file: string;
  header: string[];
  rows: Row[];
  /** Where semicolons part the cells, a comma is a decimal point. */
  decimalComma: boolean;
  /** The decimal marks that its cells show. */
  marks: string;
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
  const text = whole.trim();
  return /^[[{]/.test(text) ? fromJson(file, text) : fromCsv(file, whole);
}

export const find = (table: Table, column: string) =>
  table.header.findIndex((name) => name.toLowerCase() === column.toLowerCase());

export function checkSingle({ header }: Table, column: string) {
  if (header.filter((name) => name.toLowerCase() === column.toLowerCase()).length > 1)
    throw new Unusable(t("there are two columns named {0}", column));
}

/** Whether the table leaves it open what this mark means in such as 4.800. */
export const doubts = ({ decimalComma, marks }: Table, mark: string) => (decimalComma ? marks !== mark : marks === ",");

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
  const header = text.split("\n", 1)[0].replace(/"[^"]*"?/g, "");
  return [",", ";", "\t", "|"].reduce((best, it) => (header.split(it).length > header.split(best).length ? it : best));
}

function fromCsv(file: string, whole: string): Table {
  const text = whole.replace(/\r\n?/g, "\n").replace(/^\ufeff+/, "");
  const delimiter = separator(text.trim());
  const line = strayQuote(text, delimiter);
  if (line) {
    throw new Unusable(
      t(
        "line {0} has a stray quote. A quote within a cell must be doubled, and the whole cell put in quotes",
        String(line),
      ),
    );
  }
  const [header = [], ...rows] = Papa.parse<string[]>(`${text}\n`, { delimiter, newline: "\n" })
    .data.map((row) => row.map((cell) => cell.trim()))
    .filter((row) => row.some(Boolean));
  const marks = [...new Set(rows.flat().map((cell) => FRACTION.exec(cell)?.[1]))].join("");
  return { file, header, rows: numbered(file, 2, rows), decimalComma: delimiter === ";", marks };
}

function fromJson(file: string, text: string): Table {
  let items: Map<string, string>[];
  try {
    const whole = JSON.parse(text.replace(JSON_VALUE, quoted));
    items = (whole.results ?? whole).map((item: unknown) => byName(flatten("", item)));
  } catch {
    throw new Unusable(t("it is not a JSON list of activities"));
  }
  const header = [...new Set(items.flatMap((item) => [...item.keys()]))].sort();
  const rows = items.map((item) => header.map((name) => item.get(name) ?? ""));
  return { file, header, rows: numbered(file, 1, rows), decimalComma: false, marks: "" };
}

/** Numbers are put in quotes, so that they keep their digits and meet no float. Half a character is no text. */
function quoted(value: string): string {
  if (value.includes("\\u") && /\p{Surrogate}/u.test(JSON.parse(value))) throw new SyntaxError(value);
  return value.startsWith('"') ? value : `"${value}"`;
}

function byName(values: [string, string][]): Map<string, string> {
  const named = new Map(values);
  if (named.size < values.length) throw new SyntaxError("two values have one name");
  return named;
}

const numbered = (file: string, first: number, rows: string[][]): Row[] =>
  rows.map((cells, index) => ({ place: { file, row: first + index }, cells }));

/** Each value within an object, under a name such as `income.pay`. */
function flatten(name: string, value: unknown): [string, string][] {
  if (value === null || Array.isArray(value)) return [[name, ""]];
  if (typeof value !== "object") return [[name, String(value).trim()]];
  return Object.entries(value).flatMap(([key, inner]) => flatten(name ? `${name}.${key}` : key, inner));
}
