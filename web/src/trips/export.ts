// The files that a driver picked, as one table: crates/trips/src/import/export.rs.

import FILES from "../../../crates/trips/recipes/uber-files.json";
import { t } from "../ui/language.ts";
import { recipeOf } from "./known.ts";
import { sortRows } from "./layout.ts";
import { type Marks, noteMarks } from "./marks.ts";
import type { Recipe } from "./recipe.ts";
import { heedRemarks } from "./remarks.ts";
import { type Place, type Skipped, type Table, Unusable, parseTable, skippedOf } from "./table.ts";
import { isUbers, joinUbers } from "./uber/join.ts";
import type { Sums } from "./uber/payments.ts";
import { entries, isZip, namesIn, startsWith } from "./zip.ts";

const MOST_MEGABYTES = 100;

export interface Picked {
  name: string;
  bytes: Uint8Array;
  /** If it is a workbook's sheet. */
  marks?: Marks;
}

export interface Export {
  table: Table;
  recipe: Recipe;
  /** Rows that did not get as far as the table. */
  skipped: Skipped[];
  /** All that its payments file lists, and the part of that behind each row of the table. */
  payments?: { all: Sums; byRow: Sums[] };
  /** What is behind each row, if the table was joined from others. */
  spans?: Span[];
}

/** The rides or deliveries that make one row. */
export interface Span {
  /** From its start to its end, which may be more than it was worked on. */
  seconds: number;
  /** The seconds from its start to the first drop-off, if there are several. */
  shortestLeg?: number;
  places: Place[];
}

/** A workbook comes as one of its `sheetsOf`. */
export function openExport(picked: Picked[]): Export {
  const texts = new Map<string, { name: string; wasZipped: boolean }>();
  for (const file of picked) {
    for (const { name: path, bytes } of unzipped(file)) {
      const name = baseName(path);
      const text = decoded(name, bytes);
      // A file that is picked twice must not pay twice.
      if (!texts.has(text)) texts.set(text, { name, wasZipped: isZip(file.bytes) });
    }
  }
  const tables = [...texts].map(([text, { name }]) => parseTable(name, text));
  if (tables.some(isUbers)) {
    const other = [...texts.values()].find(({ wasZipped }, at) => !wasZipped && !isUbers(tables[at]));
    if (other) throw new Unusable(t("{0} is not one of Uber's files. Choose one at a time", other.name));
    return joinUbers(tables);
  }
  const zipped = picked.flatMap(({ bytes }) => (isZip(bytes) ? namesIn(bytes) : []));
  const unread = zipped.filter((path) => !isWanted(path) && /^[^.]/.test(baseName(path)));
  if (tables.length + unread.length > 1)
    throw new Unusable(t("it has several tables, and is not Uber's. Choose one at a time"));
  if (unread.length > 0) throw new Unusable(t("the zip is not Uber's. Unpack it first"));
  const [table] = tables;
  if (!table?.rows.length)
    throw new Unusable(t("it holds no table of trips. Save a spreadsheet as CSV first, in UTF-8"));
  const first = recipeOf(table);
  if (first.guessed) sortRows(table, first);
  heedRemarks(table);
  if (picked[0].marks) noteMarks(table, picked[0].marks);
  return { table, recipe: first.guessed ? recipeOf(table) : first, skipped: skippedOf(table) };
}

const baseName = (path: string) => path.split("/").at(-1)!;

const isWanted = (path: string) => RegExp(FILES.wanted, "i").test(path) && !RegExp(FILES.unwanted, "i").test(path);

function strictly(bytes: Uint8Array): string | undefined {
  try {
    // UTF-16 can pass for UTF-8 with zeros in it.
    return bytes.includes(0) ? undefined : new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return undefined;
  }
}

function decoded(file: string, bytes: Uint8Array): string {
  const text = strictly(bytes);
  if (text !== undefined) return text;
  if (startsWith(bytes, "\x1f\x8b")) throw new Unusable(t("{0} is a gzip file. Unpack it first", file));
  let line = 1;
  for (let from = 0, to; (to = bytes.indexOf(10, from) + 1) > 0 && strictly(bytes.subarray(from, to)); from = to)
    line++;
  throw new Unusable(
    t("line {0} of {1} is not UTF-8 text. In your spreadsheet, save it as CSV UTF-8, or as .xlsx", String(line), file),
  );
}

/** Most of Uber's zip is places and devices, which are never unpacked. */
function unzipped(file: Picked): Picked[] {
  if (startsWith(file.bytes, "\xd0\xcf\x11\xe0"))
    throw new Unusable(t("it is in Excel's old format, or has a password. Save it as .xlsx, with no password"));
  let left = MOST_MEGABYTES << 20;
  const spend = (bytes: number) => {
    if ((left -= bytes) < 0) throw new Unusable(t("its tables are over {0} MB", MOST_MEGABYTES));
    return true;
  };
  if (!isZip(file.bytes)) return (spend(file.bytes.length), [file]);
  try {
    return entries(file.bytes, (it) => isWanted(it.name) && spend(it.originalSize));
  } catch (error) {
    throw error instanceof Unusable ? error : new Unusable(t("the zip is damaged"));
  }
}

/** Whether a file is one, or is named as one and is at least the start of a zip. */
export function isWorkbook({ name, bytes }: Picked): boolean {
  return isZip(bytes) && (/\.xlsx$/i.test(name) || namesIn(bytes).includes("xl/workbook.xml"));
}
