// A file as rows of text, whether it was CSV or JSON: crates/trips/src/import/table.rs.

import Papa from "papaparse";
import { t } from "../ui/language.ts";
import { unitCalled } from "./amount.ts";
import { timeOfDay } from "./clock.ts";
import { FEWEST_COLUMNS, findHeader } from "./header.ts";
import { strayQuote } from "./quoting.ts";
import { isAmount, looks, words } from "./words.ts";

const MOST_COLUMNS = 1000;
/** A number whose mark can only be a decimal one. */
const FRACTION = /^\$? ?\d+([.,])\d\d?( ?[a-z]+)?$/;
const JSON_VALUE = /"[^"\\]*(?:\\.[^"\\]*)*"|-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?/g;

export interface Table {
  file: string;
  header: string[];
  /** Where each heading is, in lower case. */
  positions: Map<string, number[]>;
  rows: Row[];
  /** The rows that add up others. */
  totals: Row[];
  /** The rows that hold no trip, such as a template's unused ones. */
  blanks: number[];
  /** What sets some rows apart, beside their cells. The driver is asked whether those are trips. */
  signs: Map<number, string>;
  /** The lines of words, above the header or below it. */
  remarks: { row: number; text: string }[];
  /** The rows above the header that may be more than a title. */
  strays: number[];
  /** Where semicolons part the cells, a comma is a decimal point. */
  decimalComma: boolean;
  /** The decimal marks that its cells show. */
  marks: string;
}

export interface Place {
  file: string;
  row: number;
}

export interface Skipped extends Place {
  reason: string;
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

export function orNaN(read: () => number): number {
  const number = attempt(read);
  return number instanceof Unusable ? NaN : number;
}

/** One with no rows yet. A column that has no heading is called by its number. */
export function newTable(file: string, headings: string[]): Table {
  if (headings.length > MOST_COLUMNS) throw new Unusable(t("it has over {0} columns", String(MOST_COLUMNS)));
  const header = headings.map((name, at) => name || `column ${at + 1}`);
  const positions = new Map<string, number[]>(header.map((name) => [name.toLowerCase(), []]));
  header.forEach((name, at) => positions.get(name.toLowerCase())!.push(at));
  return {
    file,
    header,
    positions,
    rows: [],
    totals: [],
    blanks: [],
    signs: new Map(),
    remarks: [],
    strays: [],
    decimalComma: false,
    marks: "",
  };
}

export function parseTable(file: string, whole: string): Table {
  const text = whole.trim();
  return /^[[{]/.test(text) ? fromJson(file, text) : fromCsv(file, whole);
}

const positionsOf = (table: Table, column: string) => table.positions.get(column.toLowerCase()) ?? [];

export const find = (table: Table, column: string) => positionsOf(table, column)[0] ?? -1;

/** Empty if there is no such column. */
export const cellAt = (table: Table, row: Row, column = "") => row.cells[find(table, column)] ?? "";

/** The rows that have figures, and are not among `rows`. */
export const skippedOf = ({ file, strays, totals, blanks }: Table): Skipped[] => [
  ...strays.map((row) => ({ file, row, reason: t("it is above the headings") })),
  ...totals.map(({ place }) => ({ ...place, reason: t("it is a row of totals") })),
  ...blanks.map((row) => ({ file, row, reason: t("it holds no trip") })),
];

export function checkSingle(table: Table, column: string) {
  if (positionsOf(table, column).length > 1) throw new Unusable(t("there are two columns named {0}", column));
}

/** Whether the table leaves it open what this mark means in such as 4.800. */
export const doubts = ({ decimalComma, marks }: Table, mark: string) => (decimalComma ? marks !== mark : marks === ",");

/** The cells under a heading, without the empty ones. */
export const filled = (table: Table, column: string): string[] =>
  positionsOf(table, column).flatMap((at) => table.rows.map(({ cells }) => cells[at]).filter(Boolean));

export function checkWidth({ header }: Table, { cells }: Row) {
  if (cells.length === header.length) return;
  throw new Unusable(t("it has {0} cells, and the header has {1}", cells.length, header.length));
}

function fromCsv(file: string, whole: string): Table {
  const titled = whole.replace(/\r\n?/g, "\n").replace(/^\ufeff+/, "");
  const { offset, above, strays, separator: delimiter } = findHeader(titled);
  const text = titled.slice(offset);
  const line = strayQuote(titled.slice(0, offset).replace(/[^\n]/g, "") + text, delimiter);
  if (line) {
    throw new Unusable(
      t(
        "line {0} has a stray quote. A quote within a cell must be doubled, and the whole cell put in quotes",
        String(line),
      ),
    );
  }
  const { data } = Papa.parse<string[]>(`${text}\n`, { delimiter, newline: "\n" });
  const [header = [], ...rows] = data.map((row) => row.map((cell) => cell.trim()));
  const remarks = above.map((text, at) => ({ row: at + 1, text }));
  const table = { ...newTable(file, header), strays, remarks, decimalComma: delimiter === ";" };
  const marks = new Set<string | undefined>();
  rows.forEach((cells, index) => {
    const row = above.length + 2 + index;
    if (cells.length === header.length && cells.every((cell, at) => cell === header[at])) return;
    cells.forEach((cell) => marks.add(FRACTION.exec(cell)?.[1]));
    push(table, row, cells);
  });
  const other = otherHeadings(table);
  if (other) throw new Unusable(t("row {0} has other headings. Put each table in a file of its own", String(other)));
  return { ...table, marks: [...marks].join("") };
}

/** The first row with several of the headings, or with no time and words that may head the columns of figures. */
function otherHeadings(table: Table): number | undefined {
  const hasFigures = table.header.map((column) => {
    const cells = filled(table, column);
    return 2 * cells.filter((it) => /\d/.test(it)).length >= Math.max(1, cells.length);
  });
  const hasTime = (cells: string[]) => cells.some((cell) => !isNaN(timeOfDay(cell)));
  const isTrip = ({ cells }: Row) => cells.some(isAmount) && hasTime(cells);
  const [firstTrip, lastTrip] = [table.rows.find(isTrip), table.rows.findLast(isTrip)];
  const hasAmounts = table.header.map((column, at) => hasFigures[at] && filled(table, column).some(isAmount));
  const isHeadings = ({ cells, place }: Row) => {
    const misplaced = new Set(cells.filter((cell, at) => hasFigures[at] && /^[^\d#]\D*$/.test(cell)));
    const shared = new Set(cells.map((cell) => find(table, cell)).filter((at) => at >= 0));
    const isBetween = firstTrip && firstTrip.place.row <= place.row && place.row < lastTrip!.place.row;
    const isNew = (cell: string, at: number) => /^[^\d#]\D*$/.test(cell) && hasAmounts[at] && renames(table, at, cell);
    const isRenaming = isBetween && cells.slice(0, table.header.length).some(isNew) && !cells.some(isAmount);
    const headsFigures = [...misplaced].some((cell) => find(table, cell) >= 0);
    return (
      (shared.size >= FEWEST_COLUMNS && (headsFigures || !isTrip({ cells, place }))) ||
      ((isRenaming || misplaced.size >= FEWEST_COLUMNS) && !hasTime(cells))
    );
  };
  const found = [...table.rows, ...table.totals].filter(isHeadings).map(({ place }) => place.row);
  // Words below the last figures head nothing.
  const last = table.rows.findLast(({ cells }) => cells.some((it) => /\d/.test(it)))?.place.row ?? 0;
  return found.filter((row) => row <= last).sort((a, b) => a - b)[0];
}

/** Whether a word is another column's heading, or a unit that this column's does not name. */
function renames(table: Table, column: number, word: string): boolean {
  const unit = (word: string) => unitCalled("distance_m", word) ?? unitCalled("duration_s", word);
  const named = unit(words(word));
  return named
    ? !words(table.header[column]).split(" ").map(unit).includes(named)
    : ![-1, column].includes(find(table, word));
}

function push(table: Table, row: number, written: string[]) {
  const cells = written.map(cleaned);
  const rows = cells.some((cell) => looks(cell, "total")) && cells.some(isAmount) ? table.totals : table.rows;
  if (cells.some(Boolean)) rows.push({ place: { file: table.file, row }, cells });
}

/** A cell with plain spaces, and without the ways in which people write that there is nothing. */
function cleaned(written: string): string {
  const cell = written.replace(/[\u00a0\u2009\u202f]/g, " ");
  return looks(cell, "nothing") ? "" : looks(cell, "accountants_zero") ? "$0" : cell;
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
  const table = newTable(file, header);
  items.forEach((item, index) =>
    push(
      table,
      index + 1,
      header.map((name) => item.get(name) ?? ""),
    ),
  );
  return table;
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

/** Each value within an object, under a name such as `income.pay`. */
function flatten(name: string, value: unknown): [string, string][] {
  if (value === null || Array.isArray(value)) return [[name, value?.length ? "[…]" : ""]];
  if (typeof value !== "object") return [[name, String(value).trim()]];
  return Object.entries(value).flatMap(([key, inner]) => flatten(name ? `${name}.${key}` : key, inner));
}
