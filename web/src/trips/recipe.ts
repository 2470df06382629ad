// Where each field of a trip is to be found. The recipes are the Rust importer's own, which explains each setting.

import argyle from "../../../crates/trips/recipes/argyle.json";
import canonical from "../../../crates/trips/recipes/canonical.json";
import other from "../../../crates/trips/recipes/other.json";
import { guess } from "./guess.ts";
import { type Table, find } from "./table.ts";
import type { Trip } from "./trip.ts";

const OPTIONAL = ["started_on", "ended_at", "added_s", "pay_has_tips"] as const;

export type Field = keyof Trip | "currency" | (typeof OPTIONAL)[number];

const NEEDED = Object.keys(canonical.fields) as Field[];

/** A trip's own. */
export const FIELDS = NEEDED.filter((field) => field !== "currency");

export interface Source {
  column?: string;
  value?: string;
  /** Empty while the driver has yet to say. So is `zone`. */
  unit?: string;
  unit_column?: string;
  words?: string[][];
  zone?: string;
  zone_column?: string;
  utc_column?: string;
}

export interface Recipe {
  name: string;
  note?: string;
  marks?: string[];
  guessed?: boolean;
  checks?: { column: string; allowed: string[]; otherwise: string }[];
  fields: Partial<Record<Field, Source>>;
  renames?: Record<string, string>;
}

export const OTHER: Recipe = other;

/** The recipe for a table, which may yet lack some fields. */
export const recipeOf = (table: Table): Recipe =>
  [canonical, argyle].find(({ marks }) => marks.every((mark) => find(table, mark) >= 0)) ?? guess(table, OTHER);

/** The fields that have neither a column in this table nor a value, or whose unit or zone is not known. */
export function lacking({ fields, guessed }: Recipe, table: Table): Field[] {
  const isLacking = (field: Field) => {
    const { column, value, unit, zone } = fields[field] ?? {};
    if (field === "pay_has_tips") return !!guessed && fields.tip_cents?.column !== undefined && value === undefined;
    if (column !== undefined && find(table, column) >= 0) return unit === "" || zone === "";
    const isDerived = field === "duration_s" && fields.ended_at?.column !== undefined;
    return value === undefined && !isDerived && (column !== undefined || NEEDED.includes(field));
  };
  return [...NEEDED, ...OPTIONAL].filter(isLacking);
}
