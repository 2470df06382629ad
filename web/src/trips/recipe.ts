// Where each field of a trip is to be found. The recipes are the Rust importer's own, which explains each setting.

import argyle from "../../../crates/trips/recipes/argyle.json";
import canonical from "../../../crates/trips/recipes/canonical.json";
import other from "../../../crates/trips/recipes/other.json";
import { ORDERS } from "./clock.ts";
import { currencyChecks, dateOrder, guess } from "./guess.ts";
import { type Table, filled, find } from "./table.ts";
import type { Trip } from "./trip.ts";

const OPTIONAL = ["started_on", "ended_at", "added_s", "pay_has_tips"] as const;

export type Field =
  Exclude<keyof Trip, "span_s" | "shortest_leg_s" | "is_platform_told"> | "currency" | (typeof OPTIONAL)[number];

const NEEDED = Object.keys(canonical.fields) as Field[];

const DATES: Field[] = ["started_at", "started_on", "ended_at"];

/** A trip's own. */
export const FIELDS = NEEDED.filter((field) => field !== "currency");

export interface Source {
  column?: string;
  value?: string;
  /** Empty while the driver has yet to say. So is `zone`. */
  unit?: string;
  unit_column?: string;
  words?: string[][];
  unmatched?: string;
  zone?: string;
  zone_column?: string;
  utc_column?: string;
  guessed?: boolean;
}

export interface Recipe {
  name: string;
  note?: string;
  marks?: string[];
  guessed?: boolean;
  own_columns?: boolean;
  checks?: { column: string; allowed: string[]; otherwise: string }[];
  fields: Partial<Record<Field, Source>>;
  renames?: Record<string, string>;
}

export const OTHER: Recipe = other;

/** The recipe for a table, which may yet lack some fields. */
export function recipeOf(table: Table): Recipe {
  const known: Recipe | undefined = [canonical, argyle].find(({ marks }) => marks.every((it) => find(table, it) >= 0));
  if (!known) return guess(table, OTHER);
  const start = { ...known.fields.started_at };
  start.unit = dateOrder(filled(table, start.column!));
  if (start.zone_column && filled(table, start.zone_column).length < table.rows.length) start.zone = "";
  const checks = known.own_columns ? currencyChecks(table) : known.checks;
  return { ...known, checks, fields: { ...known.fields, started_at: start } };
}

/** The recipe with what the driver says of a field. A column no longer gives the field that it was guessed for. */
export function amended(recipe: Recipe, field: Field, source?: Source): Recipe {
  const [fields, column] = [{ ...recipe.fields }, source?.column?.toLowerCase()];
  for (const other of Object.keys(fields) as Field[]) {
    if (recipe.guessed && column !== undefined && fields[other]?.column?.toLowerCase() === column)
      fields[other] = OTHER.fields[other];
  }
  // Another duration may or may not include the time to add, so that is asked.
  const isOther = column !== undefined && column !== recipe.fields[field]?.column?.toLowerCase();
  if (isOther && field === "duration_s" && fields.added_s?.guessed) fields.added_s = { value: fields.added_s.value };
  return { ...recipe, fields: { ...fields, [field]: source } };
}

/** The fields that have neither a column in this table nor a value, or whose unit or zone is not known. */
export function lacking({ fields, guessed }: Recipe, table: Table): Field[] {
  const isLacking = (field: Field) => {
    const { column, value, unit, zone } = fields[field] ?? {};
    if (field === "pay_has_tips") return !!guessed && fields.tip_cents?.column !== undefined && value === undefined;
    const isOrderOpen = DATES.includes(field) && unit !== undefined && !ORDERS.some((order) => order === unit);
    if (column !== undefined && find(table, column) >= 0) return unit === "" || isOrderOpen || zone === "";
    const isDerived = field === "duration_s" && fields.ended_at?.column !== undefined;
    return value === undefined && !isDerived && (fields[field] !== undefined || NEEDED.includes(field));
  };
  return [...NEEDED, ...OPTIONAL].filter(isLacking);
}
