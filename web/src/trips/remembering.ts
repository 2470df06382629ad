// What a driver has said of one file, as it holds for their next file with the same headings.

import { hex, text } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { DATES, type Field, type Form, byField } from "./form.ts";
import type { Export, Lists } from "./importer.ts";
import { type Said, type Told, telling, withService, withUnit, without } from "./said.ts";
import type { Verdicts } from "./verdicts.ts";

export interface Memory {
  /** A digest of the headings. */
  layout: string;
  said: Said;
  /** How its columns were read, for a file whose cells leave that open. */
  read: Partial<Record<Field, Pick<Told, "column" | "unit">>>;
  /** Digests of the remarks that the driver chose to ignore. */
  remarks: string[];
  verdicts?: Verdicts;
}

const MOST_LAYOUTS = 8;
/** What was said of one file's hours, its days or its rows may be wrong for the next. */
const PASSING: Field[] = ["rows_are_trips", "dates_swapped", "next_day"];

export const digestOf = (what: unknown) => hex(digest("layout", text(JSON.stringify(what)))).slice(0, 16);
const layoutOf = ({ headings }: Export) => digestOf(headings);

/** The latest comes first. */
export function remembering(
  memories: Memory[] = [],
  opened: Export,
  form: Form,
  said: Said,
  verdicts?: Verdicts,
): Memory[] {
  const read: Memory["read"] = {};
  for (const [field, { column }] of byField(form.fields)) {
    const order = form.units.find((it) => it.field === field && DATES.includes(field))?.chosen;
    if (column !== null) read[field] = { column, unit: order ?? undefined };
  }
  const remarks = Object.values(form.remarks).flat().map(digestOf);
  const latest = { layout: layoutOf(opened), said: lasting(form, said), read, remarks, verdicts };
  return [latest, ...memories.filter((it) => it.layout !== latest.layout)].slice(0, MOST_LAYOUTS);
}

function lasting(form: Form, { corrections, ...all }: Said): Said {
  let said = without(all, all.fields.clock?.value === "24-hour" ? PASSING : [...PASSING, "clock"]);
  // A kind of work holds for the apps that it was said of. The next file may have others.
  for (const [app, service] of form.apps) {
    if (service) said = telling(withService(said, app, service), "service", { value: undefined });
  }
  // A file's own dates outrank the order that was said, and an empty date or status may mean something else next time.
  for (const field of [...DATES, "status" as const].filter((it) => said.fields[it])) {
    const { unit, value, ...rest } = said.fields[field]!;
    said = Object.values(rest).some(Boolean) ? telling(without(said, [field]), field, rest) : without(said, [field]);
  }
  return said;
}

export const memoryOf = (memories: Memory[] = [], opened: Export) =>
  memories.find((it) => it.layout === layoutOf(opened));

/** The answers that hold for this file. A column that was ignored is asked about again if it has a new remark. */
export function recalled(memory: Memory, opened: Export, lists: Lists, usual_zone?: string): Said {
  let said: Said = { usual_zone, ...memory.said };
  const { remarks, lacks, questions, fields } = opened.read(said, lists);
  const known = new Set(memory.remarks);
  const isNews = (column: string) => remarks[column]?.some((it) => !known.has(digestOf(it)));
  said = { ...said, ignored: said.ignored?.filter((column) => !isNews(column)) };
  for (const [field, { column }] of byField(memory.read)) {
    const isOpen = lacks.includes(field) || questions.some((it) => it.column === column);
    if (isOpen && !fields[field]?.column) said = telling(said, field, { column });
  }
  for (const units of opened.read(said, lists).units) {
    const { column, unit = "" } = memory.read[units.field] ?? {};
    if (units.chosen === null && units.column === column && units.choices.includes(unit))
      said = withUnit(said, units, unit);
  }
  return said;
}
