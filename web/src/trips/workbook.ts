// The sheets of an Excel workbook as CSV: crates/trips/src/import/workbook.rs. The page fetches this only for a workbook.

import { dateToSerial } from "hucre";
import { type Cell, type CellValue, type Sheet, readXlsx } from "hucre/xlsx";
import CELLS from "../../../crates/trips/recipes/cells.json";
import { t } from "../ui/language.ts";
import { Unusable } from "./table.ts";
import { entries } from "./zip.ts";

const MOST_MEGABYTES = 32;
/** The reader makes room for every cell up to the last, though that may have only a colour. So it is given no more than this. */
const RANGE = "A1:CZ99999";
/** A cell outside of that, with something in it. */
const BEYOND =
  /<(?:\w+:)?c\s[^<>]{0,200}?\br=["'](?:(?:[D-Z][A-Z]|[A-Z]{3,})\d+|[A-Z]+\d{6,})["'][^<>/]{0,200}>\s*<[^/]/;
const DAY_S = 86_400;
const DATELESS_DAYS = 60;
const LITERALS = new RegExp(CELLS.formats.literals, "g");
const REWRITES = CELLS.formats.rewrites.map(([from, to]) => [new RegExp(from, "g"), to] as const);

const tooLarge = () =>
  new Unusable(
    t(
      "the workbook unpacks to over {0} MB, or has cells beyond column CZ or row 99,999. Save the sheet of trips as CSV",
      MOST_MEGABYTES,
    ),
  );

/** Returns what counts bytes, and refuses the workbook once they are too many. */
function allowance() {
  let left = MOST_MEGABYTES << 20;
  return (bytes: number) => {
    if ((left -= bytes) < 0) throw tooLarge();
    return true;
  };
}

/** Those that show anything, by their names. */
export async function sheetsOf(bytes: Uint8Array): Promise<Map<string, Uint8Array>> {
  try {
    const [unpack, write] = [allowance(), allowance()];
    const parts = entries(bytes, (it) => !it.name.startsWith("xl/media/") && unpack(it.originalSize));
    if (parts.some((part) => BEYOND.test(new TextDecoder().decode(part.bytes)))) throw tooLarge();
    const { sheets, dateSystem } = await readXlsx(bytes, { readStyles: true, range: RANGE });
    const shown = sheets.filter((it) => !it.hidden && !it.veryHidden);
    const texts = shown.map((it) => [it.name, csv(it, dateSystem === "1904", write)]).filter(([, text]) => text);
    if (texts.length === 0) throw new Unusable(t("the workbook is empty"));
    return new Map(texts.map(([name, text]) => [name, new TextEncoder().encode(text)]));
  } catch (error) {
    if (error instanceof Unusable) throw error;
    throw new Unusable(t("the workbook is damaged. Open it in your spreadsheet, and save it again"));
  }
}

function csv({ rows, cells }: Sheet, is1904: boolean, write: (bytes: number) => boolean): string {
  const quoted = (text: string) =>
    text.trim() && write(text.length) ? `"${text.replaceAll('"', '""').replace(/[\0-\x1f]/g, " ")}"` : "";
  const texts = rows.map((row, down) =>
    row.map((value, at) => quoted(text(value, cells?.get(`${down},${at}`), is1904))),
  );
  const width = texts.reduce((most, row) => Math.max(most, row.findLastIndex(Boolean) + 1), 0);
  const lines = texts.map((row) => (row.some(Boolean) ? row.slice(0, width).join() : ""));
  return lines.join("\n").trimEnd();
}

function text(value: CellValue, cell: Cell | undefined, is1904: boolean): string {
  const format = cell?.style?.numFmt ?? "General";
  if (typeof value === "number") return number(value, format);
  if (value instanceof Date) return moment(dateToSerial(value, is1904), format, is1904);
  // A formula that no spreadsheet has worked out must not pass for an empty cell.
  return String(value ?? (cell?.formula === undefined ? "" : "#FORMULA!"));
}

/** A format in lower case, without the text that it shows as it is. */
const codesOf = (format: string) => format.toLowerCase().replace(LITERALS, "");

/** To the 15 digits that Excel keeps, so that a sum is not a hair under its half cent. */
function number(value: number, format: string): string {
  const scaled = Math.abs(codesOf(format).includes("%") ? 100 * value : value);
  const size = scaled < 1e-6 ? 0 : Number(scaled.toPrecision(15));
  const shape = REWRITES.reduce((shape, [from, to]) => shape.replace(from, to), format).trim();
  const [, before = "", after = ""] = /^(.*?)#(.*)$/.exec(shape) ?? [];
  return `${value < 0 && size > 0 ? "-" : ""}${before}${size}${after}`;
}

/** It has AM or PM only if the driver sees that, and no padding: 5:30 is stored as the morning, whatever they meant. */
function moment(serial: number, format: string, is1904: boolean): string {
  if (!(serial >= 0 && serial < 2e6)) return "#NUM!";
  const [whole, codes] = [Math.round(serial * DAY_S), codesOf(format)];
  const [days, seconds] = codes.includes("[") ? [0, whole] : [Math.floor(whole / DAY_S), whole % DAY_S];
  const [hour, minute, second] = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60, seconds % 60];
  const parts = codes.includes("s") || second > 0 ? [minute, second] : [minute];
  const rest = parts.map((it) => String(it).padStart(2, "0")).join(":");
  const time = codes.includes("/p")
    ? `${((hour + 11) % 12) + 1}:${rest} ${hour < 12 ? "AM" : "PM"}`
    : `${hour}:${rest}`;
  if (days < DATELESS_DAYS) return time;
  const midnight = is1904 ? Date.UTC(1904, 0, 1 + days) : Date.UTC(1899, 11, 30 + days);
  const date = new Date(midnight).toISOString().slice(0, 10).replaceAll("-", "/");
  return seconds > 0 || codes.includes("h") ? `${date} ${time}` : date;
}
