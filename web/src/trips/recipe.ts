// Where each field of a trip is to be found. The recipes are the Rust importer's own, which explains each setting.

import argyle from "../../../crates/trips/recipes/argyle.json";
import canonical from "../../../crates/trips/recipes/canonical.json";
import other from "../../../crates/trips/recipes/other.json";
import uber from "../../../crates/trips/recipes/uber.json";
import { type Table, find } from "./table.ts";
import type { Trip } from "./trip.ts";

export type Field = keyof Trip;

export const FIELDS = Object.keys(canonical.fields) as Field[];

export interface Source {
  column?: string;
  value?: string;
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
  marks: string[];
  checks?: { column: string; allowed: string[]; otherwise: string }[];
  fields: Partial<Record<Field, Source>>;
  renames?: Record<string, string>;
}

/** The recipe for a table, which may yet lack some fields. */
export const recipeOf = (table: Table): Recipe =>
  [canonical, uber, argyle].find(({ marks }) => marks.every((mark) => find(table, mark) >= 0)) ?? other;

/** The fields that have neither a column in this table nor a value. */
export const lacking = (recipe: Recipe, table: Table): Field[] =>
  FIELDS.filter((field) => {
    const { column, value } = recipe.fields[field] ?? {};
    return value === undefined && (column === undefined || find(table, column) < 0);
  });
