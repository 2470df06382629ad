// What a driver has said of one file, and how far it holds for another.
//
// Answers apply only to a file that continues theirs, which has its caption and every row that made a trip. Any other
// file with the same headings gets them as suggestions, which the driver must confirm.

import { digestOf, fingerprintOf } from "./fingerprint.ts";
import { DATES, type Field, type Form, byField } from "./form.ts";
import type { Export, Lists } from "./importer.ts";
import { type Said, type Told, isSilent, telling, unsaying, withService, withUnit, without } from "./said.ts";
import type { Verdicts } from "./verdicts.ts";

/** One that was kept before rules 5 has nothing after `verdicts`, and so no file continues it. */
export interface Memory {
  layout: string;
  said: Said;
  /** How its columns were read, for a file whose cells leave that open. */
  read: Partial<Record<Field, Pick<Told, "column" | "unit">>>;
  /** Digests of the remarks that the driver chose to ignore, and of the statuses. */
  remarks: string[];
  verdicts?: Verdicts;
  caption?: string;
  /** The keys of the rows that made trips. */
  rows?: string[];
  corrections?: [key: string, column: string, text: string][];
  /** A digest of the sheet's name. */
  sheet?: string;
}

/** What is filled in for a file. */
export interface Recollection {
  said: Said;
  verdicts: Verdicts;
  /** Otherwise all of it is a suggestion. */
  continues: boolean;
  /** The rows that the answers were not given for. */
  added: Set<number>;
}

const MOST_MEMORIES = 16;
/** These tell of some rows, and not of how the table is kept. Any later row may be otherwise. */
const OF_ROWS: Field[] = ["clock", "next_day", "dates_swapped", "rows_are_trips"];
/** A title or a sheet's name may say these. */
const CAPTIONED: Field[] = ["city", "platform", "service", "currency"];

/** The share of a memory's rows that a file has. */
function shareIn(opened: Export, { rows = [] }: Memory): number {
  const keys = new Set(fingerprintOf(opened).keys.values());
  return rows.filter((it) => keys.has(it)).length / Math.max(1, rows.length);
}

/** It takes the place of those that the file continues. The latest comes first. */
export function remembering(
  memories: Memory[] = [],
  opened: Export,
  form: Form,
  { corrections = [], ...said }: Said,
  verdicts?: Verdicts,
): Memory[] {
  const { layout, caption, keys } = fingerprintOf(opened);
  const read: Memory["read"] = {};
  for (const [field, { column }] of byField(form.fields)) {
    const order = form.units.find((it) => it.field === field && DATES.includes(field))?.chosen;
    if (column !== null) read[field] = { column, unit: order ?? undefined };
  }
  // A kind of work holds for the apps that it was said of. The next file may have others.
  for (const [app, service] of form.apps) {
    if (service) said = telling(withService(said, app, service), "service", { value: undefined });
  }
  const latest: Memory = {
    ...{ layout, caption, said, read, verdicts },
    remarks: [...Object.values(form.remarks).flat(), ...form.statuses.map(([word]) => word)].map(digestOf),
    rows: form.rows.flatMap((row) => keys.get(row) ?? []),
    corrections: corrections.map(([row, column, text]) => [keys.get(row)!, column, text]),
    sheet: opened.sheet && digestOf(opened.sheet),
  };
  const others = memories.filter((it) => it.layout !== layout || (it.rows && shareIn(opened, it) < 1));
  return [latest, ...others].slice(0, MOST_MEMORIES);
}

/** After a withdrawal, which is how wrong answers are taken back, they are all suggestions. */
export const doubting = (memories?: Memory[]) => memories?.map(({ rows, ...rest }) => rest);

/** The one whose rows the file has most of, or else the latest with its caption, or else the latest. */
export function memoryOf(memories: Memory[] = [], opened: Export): Memory | undefined {
  const { layout, caption } = fingerprintOf(opened);
  const alike = memories.filter((it) => it.layout === layout);
  const ranked = alike.map((it) => ({ it, share: shareIn(opened, it), isTitled: Number(it.caption === caption) }));
  return ranked.sort((a, b) => b.share - a.share || b.isTitled - a.isTitled)[0]?.it;
}

/** The only one of a workbook's sheets whose name is that of a sheet that was sent. */
export function usualSheet(memories: Memory[] = [], sheets: string[]): string | undefined {
  const sent = sheets.filter((name) => memories.some((it) => it.sheet === digestOf(name)));
  return sent.length === 1 ? sent[0] : undefined;
}

export function recalled(memory: Memory, opened: Export, lists: Lists, usual_zone?: string): Recollection {
  const { caption, keys } = fingerprintOf(opened);
  const share = shareIn(opened, memory);
  // It is the same table, in which the driver has mended or deleted some rows.
  const isEdited = share > 0.5;
  const rows = new Map([...keys].map(([row, key]) => [key, row]));
  const corrections = (isEdited ? memory.corrections! : []).filter(([key]) => rows.has(key));
  let said: Said = { usual_zone, ...memory.said };
  said.corrections = corrections.map(([key, column, text]) => [rows.get(key)!, column, text]);
  if (!isEdited) said = unparticular(said, (memory.caption ?? caption) !== caption);
  const old = new Set(memory.rows);
  return {
    said: withOpenColumns(withoutOutdated(said, memory, opened, lists), memory, opened, lists, isEdited),
    verdicts: isEdited || !memory.rows ? { ...memory.verdicts } : {},
    continues: share === 1 && memory.caption === caption,
    added: new Set([...keys].flatMap(([row, key]) => (old.has(key) ? [] : row))),
  };
}

/** What is worth suggesting for another table. */
function unparticular(all: Said, hasOtherCaption: boolean): Said {
  const said = unsaying(without(all, OF_ROWS), ["status"], ["value"]);
  if (!hasOtherCaption) return said;
  const fields = byField(said.fields).map(([field]) => field);
  const cleared = said.cleared?.filter((it) => !CAPTIONED.includes(it));
  return { ...unsaying(unsaying(said, CAPTIONED, ["value"]), fields, ["unit", "zone"]), cleared };
}

/** A file's own dates outrank the order that was said. A new remark, or a new status beside the empty ones, asks again. */
function withoutOutdated(all: Said, memory: Memory, opened: Export, lists: Lists): Said {
  const said = unsaying(all, DATES, ["unit", "value"]);
  const { remarks, statuses } = opened.read(said, lists);
  const known = new Set(memory.remarks);
  const hasNews = (texts: string[] = []) => texts.some((it) => !known.has(digestOf(it)));
  const rest = { ...said, ignored: said.ignored?.filter((column) => !hasNews(remarks[column])) };
  return hasNews(statuses.map(([word]) => word)) ? unsaying(rest, ["status"], ["value"]) : rest;
}

/** An order of dates that only some rows showed holds for no table without them. */
function withOpenColumns(said: Said, memory: Memory, opened: Export, lists: Lists, isEdited: boolean): Said {
  const { lacks, questions, fields } = opened.read(said, lists);
  for (const [field, { column }] of byField(memory.read)) {
    const isOpen = lacks.includes(field) || questions.some((it) => it.column === column);
    if (isOpen && !fields[field]?.column && !said.cleared?.includes(field)) said = telling(said, field, { column });
  }
  const hasItsCaption = memory.caption === fingerprintOf(opened).caption;
  for (const units of opened.read(said, lists).units) {
    const { column, unit = "" } = memory.read[units.field] ?? {};
    const wasSaid = hasItsCaption && memory.said.fields[units.field]?.unit === unit;
    const holds = isEdited || wasSaid || !DATES.includes(units.field);
    if (holds && units.chosen === null && units.column === column && units.choices.includes(unit))
      said = withUnit(said, units, unit);
  }
  return said;
}

/** The new rows that rest on an answer about the old ones, which is still as it was filled in. */
export function unvouched({ said: filled, added }: Recollection, said: Said, form: Form, opened: Export, lists: Lists) {
  const valueIn = ({ fields }: Said, field: Field) => fields[field]?.value;
  const kept = OF_ROWS.filter((it) => valueIn(said, it) && valueIn(said, it) === valueIn(filled, it));
  const rows = form.rows.filter((row) => added.has(row));
  if (kept.length === 0 || rows.length === 0) return [];
  if (kept.some((it) => it !== "next_day")) return rows;
  const nights = new Set(opened.read(without(said, kept), lists).ambiguities.flatMap((it) => it.night?.rows ?? []));
  return rows.filter((row) => nights.has(row));
}

/** Whether a file gets anything that needs the driver's word. */
export const isSuggested = ({ said, verdicts, continues }: Recollection) =>
  !continues && (!isSilent(said) || Object.keys(verdicts).length > 0);
