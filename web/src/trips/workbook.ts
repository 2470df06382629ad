// The sheets of an Excel workbook as CSV: crates/trips/src/import/workbook.rs. The page fetches this only for a workbook.

import { zipSync } from "fflate";
import { type Color, dateToSerial } from "hucre";
import { type Cell, type CellValue, type Sheet, readXlsx } from "hucre/xlsx";
import CELLS from "../../../crates/trips/recipes/cells.json";
import { t } from "../ui/language.ts";
import { respelt } from "./clock.ts";
import { FEWEST_COLUMNS } from "./header.ts";
import { COLOURED, type Marks, STRUCK } from "./marks.ts";
import { Unusable } from "./table.ts";
import { looks } from "./words.ts";
import { entries } from "./zip.ts";

const MOST_MEGABYTES = 32;
/** The reader makes room for every cell up to the last, though that may have only a colour. So it is given no more than this. */
const RANGE = "A1:CZ99999";
/** A cell outside of that, with something in it. */
const BEYOND =
  /<(?:\w+:)?c\s[^<>]{0,200}?\br=["'](?:(?:[D-Z][A-Z]|[A-Z]{3,})\d+|[A-Z]+\d{6,})["'][^<>/]{0,200}>\s*<[^/]/;
/** The program that wrote it left its formulas for a spreadsheet to work out. */
const UNCALCULATED = /\sfullCalcOnLoad=["'](1|true)["']/;
/** No text can be read in a row of fewer points. */
const LEAST_HEIGHT = 6;
const BLACK = { rgb: "000000", theme: 1, indices: [0, 8, 64] };
const WHITE = { rgb: "FFFFFF", theme: 0, indices: [1, 9, 65] };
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

interface Settings {
  is1904: boolean;
  isUncalculated: boolean;
}

/** Those that may have trips, by their names. */
export async function sheetsOf(bytes: Uint8Array): Promise<Map<string, { bytes: Uint8Array; marks: Marks }>> {
  try {
    const [unpack, write] = [allowance(), allowance()];
    const parts = entries(bytes, (it) => !it.name.startsWith("xl/media/") && unpack(it.originalSize));
    if (parts.some((part) => BEYOND.test(new TextDecoder().decode(part.bytes)))) throw tooLarge();
    const { sheets, dateSystem } = await readXlsx(withFlatRowsHidden(parts) ?? bytes, {
      readStyles: true,
      range: RANGE,
    });
    const main = new TextDecoder().decode(parts.find(({ name }) => name === "xl/workbook.xml")!.bytes);
    const settings = { is1904: dateSystem === "1904", isUncalculated: UNCALCULATED.test(main) };
    const offered = sheets.flatMap((sheet) => {
      const texts = textsOf(sheet, settings, write);
      const hasFigures = (row: string[]) => row.filter((it) => looks(it, "digit")).length >= FEWEST_COLUMNS;
      if (sheet.hidden || sheet.veryHidden ? !texts.some(hasFigures) : texts.length === 0) return [];
      const marks = { ...marksOf(sheet), merged: unmerge(sheet, texts, write) };
      return [[sheet.name, { bytes: new TextEncoder().encode(csv(texts)), marks }] as const];
    });
    if (offered.length === 0) throw new Unusable(t("the workbook is empty"));
    return new Map(offered);
  } catch (error) {
    if (error instanceof Unusable) throw error;
    throw new Unusable(t("the workbook is damaged. Open it in your spreadsheet, and save it again"));
  }
}

/** The workbook with those rows hidden that are too low to be read, if it has any. The reader passes on only some heights. */
function withFlatRowsHidden(parts: { name: string; bytes: Uint8Array }[]): Uint8Array | undefined {
  let hasAny = false;
  const marked = parts.map(({ name, bytes }) => {
    if (!name.endsWith(".xml")) return [name, bytes];
    const xml = new TextDecoder().decode(bytes);
    const usual = /<(?:\w+:)?sheetFormatPr\s[^<>]*?\bdefaultRowHeight=["']([^"']*)/.exec(xml)?.[1];
    const mark = (row: string, opening: string, attributes: string) => {
      if (!(parseFloat(/\sht=["']([^"']*)/.exec(attributes)?.[1] ?? usual ?? "") < LEAST_HEIGHT)) return row;
      hasAny = true;
      return `${opening} hidden="1"${attributes.replace(/\shidden=["']\w*["']/, "")}`;
    };
    return [name, new TextEncoder().encode(xml.replace(/(<(?:\w+:)?row)\b([^<>]*)/g, mark))];
  });
  return hasAny ? zipSync(Object.fromEntries(marked), { level: 0 }) : undefined;
}

/** Down to the last row that has any. */
function textsOf({ rows, cells }: Sheet, settings: Settings, write: (bytes: number) => boolean): string[][] {
  const counted = (text: string) => (text.trim() && write(text.length) ? text : "");
  const texts = rows.map((row, down) =>
    row.map((value, at) => counted(text(value, cells?.get(`${down},${at}`), settings))),
  );
  return texts.slice(0, texts.findLastIndex((row) => row.some(Boolean)) + 1);
}

/** Words and dates hold for each row that they are merged over. Any other figure may not, so its rows are returned. */
function unmerge({ merges = [] }: Sheet, texts: string[][], write: (bytes: number) => boolean): Set<number> {
  const merged = new Set<number>();
  for (const { startRow, startCol, endRow } of merges) {
    const [text, last] = [texts[startRow]?.[startCol], Math.min(endRow, texts.length - 1)];
    if (!text || last <= startRow) continue;
    const isFigure = !looks(respelt(text), "date") && looks(text, "digit");
    for (let row = startRow; row <= last && write(text.length); row++) {
      if (isFigure) merged.add(row + 1);
      else texts[row][startCol] = text;
    }
  }
  return merged;
}

function marksOf(sheet: Sheet): Omit<Marks, "merged"> {
  const cells: Marks["cells"] = new Map();
  const noted = new Set<number>();
  for (const [place, cell] of sheet.cells ?? []) {
    const [row, column] = place.split(",").map(Number);
    if (cell.comment) noted.add(row + 1);
    const mark = markOf(cell);
    if (mark) cells.set(column, (cells.get(column) ?? new Map()).set(row + 1, mark));
  }
  const hidden = new Set([...(sheet.rowDefs ?? [])].filter(([, it]) => it.hidden).map(([row]) => row + 1));
  // A scale shades every cell by its size, and so marks none.
  const rules =
    sheet.conditionalRules?.filter(({ type }) => !["colorScale", "dataBar", "iconSet"].includes(type)) ?? [];
  const ranges = rules
    .flatMap(({ range }) => range.split(" "))
    .map((it) => it.match(/\d+/g)?.map(Number) ?? [1, Infinity]);
  return { cells, hidden, noted, ruled: ranges.map(([first, last = first]) => [first, last]) };
}

function markOf({
  richText = [],
  style: { font = {}, fill, border = {}, numFmt = "" } = {},
}: Cell): string | undefined {
  const isCrossed = border.diagonal && (border.diagonalDown || border.diagonalUp);
  if (isCrossed || font.strikethrough || richText.some((it) => it.font?.strikethrough)) return STRUCK;
  const ground = fill?.type === "pattern" && fill.pattern !== "none" ? fill.fgColor : undefined;
  const colours = [unless(BLACK, font.color), unless(WHITE, ground)];
  const isPatterned = fill && (fill.type === "gradient" || !["none", "solid"].includes(fill.pattern));
  const style = [font.bold, font.italic, font.underline, isPatterned || numFmt.startsWith(";"), richText.length].map(
    Boolean,
  );
  if (colours.some(Boolean)) return JSON.stringify([COLOURED, colours, style]);
  return style.includes(true) ? JSON.stringify(style) : undefined;
}

function unless(plain: typeof BLACK, colour: Color = {}) {
  const { rgb, theme, tint, indexed } = colour;
  const isPlain = rgb?.toUpperCase().endsWith(plain.rgb) || theme === plain.theme || plain.indices.includes(indexed!);
  return (rgb ?? theme ?? indexed) === undefined || (isPlain && !tint) ? undefined : colour;
}

function csv(texts: string[][]): string {
  const quoted = (text: string) => text && `"${text.replaceAll('"', '""').replace(/[\0-\x1f]/g, " ")}"`;
  const width = texts.reduce((most, row) => Math.max(most, row.findLastIndex(Boolean) + 1), 0);
  return texts.map((row) => (row.some(Boolean) ? row.slice(0, width).map(quoted).join() : "")).join("\n");
}

function text(value: CellValue, cell: Cell | undefined, { is1904, isUncalculated }: Settings): string {
  const format = cell?.style?.numFmt ?? "General";
  // A formula that no spreadsheet has worked out must not pass for an empty cell, nor for the zero that stands in for it.
  const isZero = value === 0 || value === "0" || (value instanceof Date && dateToSerial(value, is1904) === 0);
  if (cell?.formula !== undefined && (value === null || (isUncalculated && isZero))) return "#FORMULA!";
  // The reader takes some formats of times for those of numbers, such as hh"h"mm.
  if (typeof value === "number")
    return /^[dmyhs][dmyhs\W]*$/.test(codesOf(format)) ? moment(value, format, is1904) : number(value, format);
  if (value instanceof Date) return moment(dateToSerial(value, is1904), format, is1904);
  return String(value ?? "");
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
  const parts = /[s[]/.test(codes) || second > 0 ? [minute, second] : [minute];
  const rest = parts.map((it) => String(it).padStart(2, "0")).join(":");
  const time = codes.includes("/p")
    ? `${((hour + 11) % 12) + 1}:${rest} ${hour < 12 ? "AM" : "PM"}`
    : `${hour}:${rest}`;
  if (days < DATELESS_DAYS || (codes.includes("h") && !/[dy]/.test(codes))) return time;
  const midnight = is1904 ? Date.UTC(1904, 0, 1 + days) : Date.UTC(1899, 11, 30 + days);
  const date = new Date(midnight).toISOString().slice(0, 10).replaceAll("-", "/");
  return seconds > 0 || codes.includes("h") ? `${date} ${time}` : date;
}
