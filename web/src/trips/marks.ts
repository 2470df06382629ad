// Rows of a workbook that are hidden, merged, coloured or struck through: crates/trips/src/import/marks.rs.

import { t } from "../ui/language.ts";
import type { Row, Table } from "./table.ts";

export const STRUCK = "struck";
export const COLOURED = "coloured";

/** All that a sheet shows beside its text. Rows count from 1, and columns from 0. */
export interface Marks {
  /** By column and then by row. Each is `STRUCK`, or describes a style, with `COLOURED` in it if it has colours. */
  cells: Map<number, Map<number, string>>;
  hidden: Set<number>;
  /** The rows with a comment on some cell. */
  noted: Set<number>;
  /** The rows that share a figure. */
  merged: Set<number>;
  /** The first and the last of the rows that a rule may colour or strike. */
  ruled: number[][];
}

/** Adds to the table's signs. */
export function noteMarks(table: Table, { cells, hidden, noted, merged, ruled }: Marks) {
  const mark = (row: Row, at: number) => cells.get(at)!.get(row.place.row);
  // A column that is all in one colour says nothing of any row.
  const columns = [...cells.keys()].filter((at) => {
    const written = table.rows.filter((row) => row.cells[at]);
    const seen = new Set((written.length > 0 ? written : table.rows).map((row) => mark(row, at)));
    return seen.size > 1 || (written.length > 0 && seen.has(STRUCK));
  });
  const rows = table.rows.map((row) => [...new Set(columns.flatMap((at) => mark(row, at) ?? []))].sort().join());
  // A colour may as well mark the trips that were taken, so then the plain rows are in doubt too.
  const unstruck = rows.filter((own) => own && !own.includes(STRUCK));
  const hasColours = unstruck.some((own) => own.includes(COLOURED));
  const firsts = new Map<string, number>();
  const signOf = (row: number, own: string) => {
    if (hidden.has(row)) return t("it is hidden");
    if (own.includes(STRUCK)) return t("it is struck through");
    if (merged.has(row)) return t("it shares a merged cell with another row");
    if (noted.has(row)) return t("it has a comment");
    if (hasColours && !own) return t("it has no colour, and other rows have");
    if (!firsts.has(own)) firsts.set(own, row);
    if (hasColours) return t("it is coloured like row {0}", String(firsts.get(own)));
    if (unstruck.length > 0) return t("it is styled like row {0}", String(firsts.get(own)));
    return ruled.some(([first, last]) => first <= row && row <= last)
      ? t("a conditional format may mark it")
      : undefined;
  };
  table.rows.forEach(({ place: { row } }, at) => {
    const sign = signOf(row, rows[at]);
    if (sign) table.signs.set(row, sign);
  });
}
