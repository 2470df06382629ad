// The files that a driver picked, as one table: crates/trips/src/import/export.rs.

import FILES from "../../../crates/trips/recipes/uber-files.json";
import { t } from "../ui/language.ts";
import { recipeOf } from "./known.ts";
import type { Recipe } from "./recipe.ts";
import { type Place, type Skipped, type Table, Unusable, parseTable, skippedOf } from "./table.ts";
import { isUbers, joinUbers } from "./uber/join.ts";
import type { Sums } from "./uber/payments.ts";
import { entries, isZip, namesIn, startsWith } from "./zip.ts";

const MOST_MEGABYTES = 100;

export interface Picked {
  name: string;
  bytes: Uint8Array;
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
  const texts = new Map<string, string>();
  const noTable = new Unusable(t("it holds no table of trips. Save a spreadsheet as CSV first, in UTF-8"));
  for (const { name, bytes } of picked.flatMap(unzipped)) {
    const text = new TextDecoder().decode(bytes);
    if (text.includes("\0") && /\.csv$/i.test(name)) throw noTable;
    // A file that is picked twice must not pay twice.
    if (!texts.has(text)) texts.set(text, name.split("/").at(-1)!);
  }
  const tables = [...texts].filter(([text]) => !text.includes("\0")).map(([text, name]) => parseTable(name, text));
  if (tables.some(isUbers)) return joinUbers(tables);
  if (tables.length > 1) throw new Unusable(t("it has several tables, and is not Uber's. Choose one at a time"));
  if (!tables[0]?.rows.length) throw noTable;
  return { table: tables[0], recipe: recipeOf(tables[0]), skipped: skippedOf(tables[0]) };
}

/** Most of a zip is places and devices, which are never unpacked. */
function unzipped(file: Picked): Picked[] {
  if (startsWith(file.bytes, "\xd0\xcf\x11\xe0"))
    throw new Unusable(t("it is in Excel's old format, or has a password. Save it as .xlsx, with no password"));
  let left = MOST_MEGABYTES << 20;
  const spend = (bytes: number) => {
    if ((left -= bytes) < 0) throw new Unusable(t("its tables are over {0} MB", MOST_MEGABYTES));
    return true;
  };
  if (!isZip(file.bytes)) return (spend(file.bytes.length), [file]);
  const isWanted = (name: string) => RegExp(FILES.wanted, "i").test(name) && !RegExp(FILES.unwanted, "i").test(name);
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
