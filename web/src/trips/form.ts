// How an export reads: `Form` in crates/trips/src/import/form.rs, which explains each part. Its messages are in English.

import canonical from "../../../crates/trips/recipes/canonical.json";
import other from "../../../crates/trips/recipes/other.json";
import type { Trip } from "./trip.ts";

type Optional = "started_on" | "ended_at" | "added_s" | "status" | "total_cents";
type OfTable = "pay_has_tips" | "pay_has_bonus" | "rows_are_trips" | "clock" | "dates_swapped" | "next_day";
type OfRows = "real_trips" | "leave_out";

export type Field = keyof typeof canonical.fields | Optional | OfTable | OfRows;

/** A trip's own. */
export const FIELDS = Object.keys(canonical.fields).filter((field) => field !== "currency");

/** The unit of these is the order of day, month and year. */
export const DATES: Field[] = ["started_at", "started_on", "ended_at"];

/** Whether a driver's own table must give it. */
export const isNeeded = (field: Field) => field in canonical.fields && !(field in other.fields);

/** Where a field is taken from, by a guess or on the driver's word. */
export interface Source {
  column: string | null;
  plus: Source[];
  value: string | null;
  zone: string | null;
  is_told: boolean;
}

export interface Units {
  field: Field;
  column: string;
  sample: string;
  chosen: string | null;
  choices: string[];
}

export interface Question {
  column: string;
  field: Field;
  sample: string;
  differs_in?: number;
  contradicts?: boolean;
}

export interface Ambiguity {
  clock?: string | null;
  swapped?: string;
  night?: { rows: number[]; sample: string };
}

export interface Doubt {
  row: number;
  reason: string;
  trip: Trip;
}

/** A question about values that their rows do not state. It is answered under its `key`, as a field's value is. */
export interface Proposal {
  key: string;
  question: string;
  rows: Change[];
}

/** One row, before and after a yes. */
export interface Change {
  row: number;
  before: string[];
  after: Trip;
}

export interface Skipped {
  file: string;
  row: number;
  reason: string;
  cell?: { column: string; text: string };
}

export type Sums = Record<"fares" | "commission" | "bonuses" | "tips" | "passed_on" | "unknown", number>;

export interface Form {
  name: string;
  note: string | null;
  guessed: boolean;
  columns: [heading: string, sample: string][];
  fields: Partial<Record<Field, Source>>;
  is_zone_offered: boolean;
  unused: string[];
  labels: string[];
  units: Units[];
  lacks: Field[];
  ambiguities: Ambiguity[];
  questions: Question[];
  apps: [app: string, service: string | null][];
  remarks: Record<string, string[]>;
  statuses: [word: string, isCompleted: boolean | null][];
  strangers: [name: string, field: Field][];
  proposals: Proposal[];
  doubts: Doubt[];
  skipped: Skipped[];
  lost: Skipped[];
  refusal: string | null;
  disputed: string | null;
  trips: Trip[];
  rows: number[];
  samples: [row: number, trip: number][];
  cells: Record<number, string[]>;
  shared_s: number;
  oddities: [trip: number, reason: string][];
  payments: { all: Sums; imported: Sums } | null;
}

/** The entries of something that is kept by field. */
export const byField = <T>(fields: Partial<Record<Field, T>>) =>
  (Object.entries(fields) as [Field, T][]).filter(([, it]) => it !== undefined);

/** The field whose own column this is. */
export const fieldOf = ({ fields }: Form, column: string) =>
  byField(fields).find(([, it]) => it.column === column)?.[0];

/** An address, a ZIP code or an id is never offered as money. */
export const mayGive = ({ labels }: Form, column: string, field: Field) =>
  !field.endsWith("_cents") || !labels.includes(column);
