// All that a driver has said of an export, and how each answer changes that: `Said` in crates/trips/src/import/form.rs.

import { type Field, type Form, type Units, byField, fieldOf } from "./form.ts";

/** What is said of one field. */
export interface Told {
  column?: string;
  plus?: Told[];
  is_subtracted?: boolean;
  value?: string;
  by_app?: Record<string, string>;
  unit?: string;
  zone?: string;
}

export interface Said {
  fields: Partial<Record<Field, Told>>;
  ignored?: string[];
  cleared?: Field[];
  renames?: Record<string, string>;
  corrections?: [row: number, column: string, text: string][];
  usual_zone?: string;
}

const withField = (said: Said, field: Field, told?: Told): Said => ({
  ...said,
  fields: { ...said.fields, [field]: told },
});

/** Adds to what is said of a field. */
export const telling = (said: Said, field: Field, told: Told) =>
  withField(said, field, { ...said.fields[field], ...told });

/** Takes back all that is said of some fields. */
export const without = (said: Said, fields: Field[]) => fields.reduce((rest, it) => withField(rest, it), said);

/** Takes back some parts of what is said of some fields. */
export function unsaying(said: Said, fields: Field[], parts: string[]): Said {
  for (const field of fields) {
    const rest = Object.entries(said.fields[field] ?? {}).filter(([part, it]) => it && !parts.includes(part));
    said = withField(said, field, rest.length > 0 ? Object.fromEntries(rest) : undefined);
  }
  return said;
}

/** A kind of work is said of an app, and a zone and a currency of a city. They go when another is put in its place. */
export function replacing(said: Said, field: Field, value?: string): Said {
  const isOther = (said.fields[field]?.value ?? value) !== value;
  if (isOther && field === "platform") said = unsaying(said, ["service"], ["value"]);
  if (isOther && field === "city") said = unsaying(unsaying(said, ["currency"], ["value"]), ["started_at"], ["zone"]);
  return cleared(said, field, value);
}

export const isSilent = ({ fields, ignored = [], cleared = [], renames = {}, corrections = [] }: Said) =>
  [byField(fields), ignored, cleared, Object.keys(renames), corrections].every((it) => it.length === 0);

/** Takes back all that is said of a column. */
export function freed(said: Said, form: Form, column: string): Said {
  const fields: Said["fields"] = {};
  for (const [field, told] of byField(said.fields)) {
    const plus = told.plus?.filter((part) => part.column !== column);
    const isItsOwn = told.column === column || field === fieldOf(form, column);
    const rest = { ...(isItsOwn ? { zone: told.zone } : told), plus: plus?.length ? plus : undefined };
    if (Object.values(rest).some((it) => it !== undefined)) fields[field] = rest;
  }
  return { ...said, fields, ignored: said.ignored?.filter((it) => it !== column) };
}

export function mapped(before: Said, form: Form, field: Field, column: string): Said {
  const said = freed(before, form, column);
  const { plus, zone } = said.fields[field] ?? {};
  return withField(said, field, { column, plus, zone });
}

/** With a column added to a field, or taken off it. */
export function added(before: Said, form: Form, field: Field, part: Told & { column: string }): Said {
  const said = freed(before, form, part.column);
  return telling(said, field, { plus: [...(said.fields[field]?.plus ?? []), part] });
}

export function ignoring(before: Said, form: Form, column: string): Said {
  const said = freed(before, form, column);
  return { ...said, ignored: [...(said.ignored ?? []), column] };
}

/** With no column of its own for a field, whatever was guessed. It may have one value for all rows. */
export function cleared(said: Said, field: Field, value?: string): Said {
  const plus = said.fields[field]?.plus;
  const rest = withField(said, field, value === undefined && !plus ? undefined : { value, plus });
  return { ...rest, cleared: [...new Set([...(said.cleared ?? []), field])] };
}

export function withUnit(said: Said, { field, column }: Units, unit: string): Said {
  const plus = said.fields[field]?.plus;
  if (!plus?.some((it) => it.column === column)) return telling(said, field, { unit });
  return telling(said, field, { plus: plus.map((it) => (it.column === column ? { ...it, unit } : it)) });
}

/** The answer takes the place of any for another spelling of the app. */
export function withService(said: Said, app: string, service: string): Said {
  const letters = (name: string) => name.toLowerCase().replace(/[^\p{L}\p{N}]/gu, "");
  const others = Object.entries(said.fields.service?.by_app ?? {}).filter(([it]) => letters(it) !== letters(app));
  return telling(said, "service", { by_app: Object.fromEntries([...others, [app, service]]) });
}

export const renaming = (said: Said, name: string, ours: string): Said => ({
  ...said,
  renames: { ...said.renames, [name]: ours },
});

export function correcting(said: Said, row: number, column: string, text: string): Said {
  const others = said.corrections?.filter((it) => it[0] !== row || it[1] !== column) ?? [];
  return { ...said, corrections: [...others, [row, column, text]] };
}
