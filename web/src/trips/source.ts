// Where one field of a trip comes from: crates/trips/src/import/source.rs, which explains each setting.

import { eitherLength, signedIn } from "./amount.ts";
import { ORDERS } from "./clock.ts";
import { type Row, type Table, cellAt, filled, orNaN } from "./table.ts";

export interface Source {
  column?: string;
  or?: string[];
  plus?: Source[];
  is_subtracted?: boolean;
  value?: string;
  by_app?: Record<string, string>;
  /** Empty while the driver has yet to say. So is `zone`. */
  unit?: string;
  unit_column?: string;
  words?: string[][];
  unmatched?: string;
  zone?: string;
  zone_column?: string;
  utc_column?: string;
  is_told?: boolean;
  has_half_days?: boolean;
  candidates?: string[];
}

/** A source, and what is added to it. */
export const partsOf = (source?: Source): Source[] => (source ? [source, ...(source.plus ?? [])] : []);

/** All that it reads. */
export function columnsOf(source: Source = {}): string[] {
  const { or = [], unit_column, zone_column, utc_column } = source;
  return [...partsOf(source).map((it) => it.column), ...or, unit_column, zone_column, utc_column].filter(
    (it) => it !== undefined,
  );
}

/** Whether its column's cells can still be read in two ways. */
export function lacksUnit({ column, unit }: Source, table: Table, field: string): boolean {
  if (column === undefined || unit === undefined) return false;
  if (["started_at", "started_on", "ended_at"].includes(field)) return !ORDERS.some((order) => order === unit);
  return unit === "" || (unit === "minutes" && eitherLength(filled(table, column)) !== undefined);
}

/** The column that gives it in a row. */
export const columnIn = ({ column, or }: Source, table: Table, row: Row) =>
  (or && [column, ...or].find((it) => cellAt(table, row, it))) ?? column;

export const cellOf = (source: Source | undefined, table: Table, row: Row) =>
  cellAt(table, row, source && columnIn(source, table, row));

/** What its own cell adds to a field. An empty one adds nothing. */
export function term(source: Source, table: Table, row: Row, field: string): number {
  const cell = cellOf(source, table, row);
  const amount = cell === "" ? 0 : signedIn(table, cell, field, source.unit);
  return source.is_subtracted ? -Math.abs(amount) : amount;
}

/** What all of its cells in a row come to, or NaN. */
export const sumOf = (source: Source | undefined, table: Table, row: Row, field: string) =>
  orNaN(() => partsOf(source).reduce((sum, part) => sum + term(part, table, row, field), 0));
