// Where each field of a trip is to be found. The recipes are the Rust importer's own, which explains each setting.

import canonical from "../../../crates/trips/recipes/canonical.json";
import other from "../../../crates/trips/recipes/other.json";
import { type Order, dateIn, isDateless } from "./clock.ts";
import { pastMidnight } from "./nights.ts";
import { needZone } from "./offsets.ts";
import { servicesOf } from "./services.ts";
import { type Source, cellOf, lacksUnit, partsOf } from "./source.ts";
import { swappedExample } from "./swapped-dates.ts";
import { type Row, type Table, filled, find } from "./table.ts";
import { showApart } from "./totals.ts";
import { isClockOpen } from "./twelve-hours.ts";
import { looks, most, says } from "./words.ts";

const OPTIONAL = ["started_on", "ended_at", "added_s", "status", "total_cents"] as const;

type Answer =
  | "pay_has_tips"
  | "pay_has_bonus"
  | "rows_are_trips"
  | "clock"
  | "dates_swapped"
  | "next_day"
  | "real_trips"
  | "leave_out";

export type Field = keyof typeof canonical.fields | (typeof OPTIONAL)[number] | Answer;

export const NEEDED = Object.keys(canonical.fields) as Field[];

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
  has_stored_dates?: boolean;
  is_overruled?: boolean;
  next_day_rows?: Set<number>;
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

/** Adds a column to a field, which may have had none. It never becomes the tip or the bonus that the pay may include. */
export function withPart(recipe: Recipe, field: Field, part: Source): Recipe {
  const { plus = [], candidates, ...source } = recipe.fields[field] ?? {};
  const value = source.value ?? (source.column ? undefined : OTHER.fields[field]?.value);
  const isApart = source.column || part.is_subtracted || field === "tip_cents" || field === "bonus_cents";
  return withSource(recipe, field, isApart ? { ...source, value, plus: [...plus, part] } : { ...part, plus, value });
}

export function orderOf({ fields: { started_at, started_on } }: Recipe): Order {
  const isSaid = (order: Order) => [started_at?.unit, started_on?.unit].includes(order);
  return (["day-first", "year-first"] as const).find(isSaid) ?? "month-first";
}

/** A row's date, as it is written. */
export function dayOf({ fields }: Recipe, table: Table, row: Row): string {
  const start = cellOf(fields.started_at, table, row);
  return dateIn(isDateless(start) ? cellOf(fields.started_on, table, row) : start);
}

export const has = ({ fields }: Recipe, field: Field) =>
  (fields[field]?.column ?? fields[field]?.value ?? fields[field]?.by_app) !== undefined;

/** What the driver calls one of the file's names. */
export const renamed = ({ renames = {} }: Recipe, text: string) =>
  Object.hasOwn(renames, text) ? renames[text] : text;

/** The driver's answer to one of the questions about the whole table, in lower case. */
export const saidOf = ({ fields }: Recipe, question: Answer) => fields[question]?.value?.toLowerCase();

export function answerTo(recipe: Recipe, question: Answer): boolean | undefined {
  const said = saidOf(recipe, question);
  return said === "yes" || said === "no" ? said === "yes" : undefined;
}

/** Whether a field is a length that no row needs, since an end gives all of it. */
export function isOutranked({ fields }: Recipe, table: Table, field: Field): boolean {
  if (field !== "duration_s" || fields.duration_s?.is_told) return false;
  const isFilled = (field: Field, row: Row) => partsOf(fields[field]).some((it) => cellOf(it, table, row));
  return !!fields.ended_at?.column && table.rows.every((row) => isFilled("ended_at", row) || !isFilled(field, row));
}

/** The questions of yes or no that matter and are not settled, or whose answer is neither. */
function openAnswers(recipe: Recipe, table: Table): Field[] {
  const pay = recipe.fields.base_pay_cents?.column;
  const isBare = !recipe.guessed || (says(pay, "base") && !says(pay, "inclusive"));
  const mayInclude = (field: Field) =>
    !isBare &&
    filled(table, recipe.fields[field]?.column ?? "").some((cell) => !looks(cell, "zero")) &&
    !showApart(table, recipe, recipe.fields[field]!);
  const asked: [Answer, boolean][] = [
    ["pay_has_tips", mayInclude("tip_cents")],
    ["pay_has_bonus", mayInclude("bonus_cents")],
    ["dates_swapped", swappedExample(table, recipe) !== undefined],
    ["next_day", pastMidnight(table, recipe).size > 0],
    ["rows_are_trips", false],
  ];
  const open = asked.filter(([it, matters]) => (matters || has(recipe, it)) && answerTo(recipe, it) === undefined);
  return open.map(([it]) => it);
}

/** The fields that have neither a column in this table nor a value, or whose unit or zone is not known. */
export function lacking(recipe: Recipe, table: Table): Field[] {
  const { fields } = recipe;
  const lacksDates = most(filled(table, fields.started_at?.column ?? ""), isDateless);
  const isOpen = (field: Field, source: Source) => {
    const { column, value, by_app, zone, is_told } = source;
    if (column === undefined) return false;
    if (find(table, column) < 0) return is_told || (value ?? by_app) === undefined;
    return lacksUnit(source, table, field) || zone === "" || (field === "started_at" && needZone(table, recipe));
  };
  const isLacking = (field: Field) => {
    if (isOutranked(recipe, table, field)) return false;
    if (field === "service" && servicesOf(table, recipe).some(([, it]) => it === undefined)) return true;
    if (has(recipe, field)) return partsOf(fields[field]).some((part) => isOpen(field, part));
    return fields[field] !== undefined || NEEDED.includes(field) || (field === "started_on" && lacksDates);
  };
  const clock: Field[] = isClockOpen(table, recipe) ? ["clock"] : [];
  return [...[...NEEDED, ...OPTIONAL].filter(isLacking), ...openAnswers(recipe, table), ...clock];
}
