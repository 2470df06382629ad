// The answers that releases before rules 4 kept: whole recipes, guesses and all, under a digest that cannot be made again.

import { DATES, type Field, type Form, byField } from "./form.ts";
import type { Export } from "./importer.ts";
import type { Memory } from "./remembering.ts";
import { type Said, type Told, cleared, telling } from "./said.ts";

type Kept = Omit<Told, "plus"> & { plus?: Kept[]; is_told?: boolean };

interface Recipe {
  name: string;
  fields: Partial<Record<Field, Kept>>;
  ignored?: string[];
  renames?: Record<string, string>;
}

export type EarlierAnswers = [string, Recipe][];

/** The latest recipe that names only this file's columns, and all of them that matter. `form` is the file's, with nothing said. */
export function earlierMemory(answers: EarlierAnswers, { headings }: Export, form: Form): Memory | undefined {
  const matter = [...Object.values(form.fields), ...form.questions].flatMap((it) => it.column ?? []);
  const fits = ({ name, fields, ignored = [] }: Recipe) => {
    const parts = byField(fields).flatMap(([, it]) => [it, ...(it.plus ?? [])]);
    const named = [...parts.flatMap((it) => it.column ?? []), ...ignored];
    const areThere = !form.guessed || named.every((it) => headings.includes(it));
    return name === form.name && areThere && matter.every((it) => named.includes(it));
  };
  const recipe = answers.map(([, it]) => it).find(fits);
  if (!recipe) return undefined;
  const ignored = recipe.ignored?.filter((it) => headings.includes(it));
  const read = Object.fromEntries(byField(recipe.fields).map(([field, { column, unit }]) => [field, { column, unit }]));
  return { layout: "", said: { ...saidIn(recipe, form), ignored, renames: recipe.renames }, read, remarks: [] };
}

function saidIn({ fields }: Recipe, form: Form): Said {
  let said: Said = { fields: {} };
  for (const [field, { column, value, by_app, unit, zone, is_told, plus = [] }] of byField(fields)) {
    const guess = form.fields[field];
    const told = plus
      .filter((it) => it.is_told)
      .map(({ column, unit, is_subtracted }) => ({ column, unit, is_subtracted }));
    if (column === undefined && value !== (guess?.value ?? undefined) && !isUnsafe(field, fields))
      said = cleared(said, field, value);
    if (is_told) said = telling(said, field, { column, unit: DATES.includes(field) ? undefined : unit });
    if (told.length > 0) said = telling(said, field, { plus: told });
    if (by_app) said = telling(said, field, { by_app });
    if (zone) said = telling(said, field, { zone });
  }
  return said;
}

/** One release kept one service for all apps, and a tip that was added as if it were the app's. */
function isUnsafe(field: Field, { platform, tip_cents, bonus_cents, ...rest }: Recipe["fields"]): boolean {
  if (field === "service") return platform?.column !== undefined;
  if (field !== "pay_has_tips" && field !== "pay_has_bonus") return false;
  const part = field === "pay_has_tips" ? tip_cents : bonus_cents;
  return rest[field]?.value === "yes" && !!part?.is_told && !!part.plus;
}
