// Where each field of a trip is to be found. The recipes are the Rust importer's own, which explains each setting.

import canonical from "../../../crates/trips/recipes/canonical.json";
import other from "../../../crates/trips/recipes/other.json";
import { ORDERS, isDateless } from "./clock.ts";
import { type Source, cellOf, columnsOf, partsOf } from "./source.ts";
import { type Row, type Table, filled, find } from "./table.ts";
import { allAddUp } from "./totals.ts";
import { isClockOpen } from "./twelve-hours.ts";
import { looks, most, says } from "./words.ts";

const OPTIONAL = ["started_on", "ended_at", "added_s", "status", "total_cents"] as const;

type Answer = "pay_has_tips" | "pay_has_bonus" | "rows_are_trips" | "clock";

export type Field = keyof typeof canonical.fields | (typeof OPTIONAL)[number] | Answer;

export const NEEDED = Object.keys(canonical.fields) as Field[];

const DATES: Field[] = ["started_at", "started_on", "ended_at"];

/** A trip's own. */
export const FIELDS = NEEDED.filter((field) => field !== "currency");

export interface Recipe {
  name: string;
  note?: string;
  marks?: string[];
  guessed?: boolean;
  own_columns?: boolean;
  checks?: { column: string; allowed: string[]; otherwise: string }[];
  asked?: string;
  ignored?: string[];
  shift_columns?: string[];
  count_column?: string;
  other_starts?: string[];
  fields: Partial<Record<Field, Source>>;
  renames?: Record<string, string>;
}

export const OTHER: Recipe = other;

/** In the order of the fields' names. */
export const sourcesOf = ({ fields }: Recipe) =>
  (Object.entries(fields) as [Field, Source][]).filter(([, it]) => it).sort(([a], [b]) => (a < b ? -1 : 1));

export const withSource = (recipe: Recipe, field: Field, source?: Source): Recipe => ({
  ...recipe,
  fields: { ...recipe.fields, [field]: source },
});

/** Adds a column to a field, which may have had none. */
export function withPart(recipe: Recipe, field: Field, part: Source): Recipe {
  const { plus = [], ...source } = recipe.fields[field] ?? {};
  if (source.column || part.is_subtracted) return withSource(recipe, field, { ...source, plus: [...plus, part] });
  return withSource(recipe, field, { ...part, plus, value: source.value ?? OTHER.fields[field]?.value });
}

export const has = ({ fields }: Recipe, field: Field) => (fields[field]?.column ?? fields[field]?.value) !== undefined;

export function answerTo({ fields }: Recipe, question: Answer): boolean | undefined {
  const said = fields[question]?.value;
  return said === "yes" || said === "no" ? said === "yes" : undefined;
}

/** Whether a field is a length that no row needs, since an end gives all of it. */
export function isOutranked({ fields }: Recipe, table: Table, field: Field): boolean {
  if ((field !== "duration_s" && field !== "added_s") || fields[field]?.is_told || fields.duration_s?.is_told)
    return false;
  const isFilled = (field: Field, row: Row) => partsOf(fields[field]).some((it) => cellOf(it, table, row));
  return !!fields.ended_at?.column && table.rows.every((row) => isFilled("ended_at", row) || !isFilled(field, row));
}

/** Those of `pay_has_tips` and `pay_has_bonus` that matter, and that neither the table nor the driver has settled. */
function openAnswers(recipe: Recipe, table: Table): Field[] {
  const pay = recipe.fields.base_pay_cents?.column;
  if (!recipe.guessed || (says(pay, "base") && !says(pay, "inclusive")) || allAddUp(table, recipe)) return [];
  const hasAny = (field: Field) =>
    columnsOf(recipe.fields[field]).some((it) => filled(table, it).some((cell) => !looks(cell, "zero")));
  const mayBeTotal = answerTo(recipe, "pay_has_tips") !== false || says(pay, "total");
  const matters = { pay_has_tips: hasAny("tip_cents"), pay_has_bonus: mayBeTotal && hasAny("bonus_cents") };
  return (["pay_has_tips", "pay_has_bonus"] as const).filter((it) => matters[it] && answerTo(recipe, it) === undefined);
}

/** The fields that have neither a column in this table nor a value, or whose unit or zone is not known. */
export function lacking(recipe: Recipe, table: Table): Field[] {
  const { fields } = recipe;
  const lacksDates = most(filled(table, fields.started_at?.column ?? ""), isDateless);
  const isOpen = (field: Field, { column, value, unit, zone, is_told }: Source) => {
    if (column === undefined) return false;
    if (find(table, column) < 0) return is_told || value === undefined;
    const isOrderOpen = DATES.includes(field) && unit !== undefined && !ORDERS.some((order) => order === unit);
    return unit === "" || isOrderOpen || zone === "";
  };
  const isLacking = (field: Field) => {
    if (isOutranked(recipe, table, field)) return false;
    if (has(recipe, field)) return partsOf(fields[field]).some((part) => isOpen(field, part));
    return fields[field] !== undefined || NEEDED.includes(field) || (field === "started_on" && lacksDates);
  };
  const clock: Field[] = isClockOpen(table, recipe) ? ["clock"] : [];
  return [...[...NEEDED, ...OPTIONAL].filter(isLacking), ...openAnswers(recipe, table), ...clock];
}
