// What a driver has said of one file, as it holds for their next file of the same layout.

import { hex, text } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import type { Export } from "./export.ts";
import { sourceOf } from "./guess.ts";
import { OTHER, type Recipe, sourcesOf, withSource } from "./recipe.ts";
import { servicesOf, withService } from "./services.ts";
import { type Table, filled } from "./table.ts";
import { INCLUDED } from "./totals.ts";
import { isUndone, looks, most } from "./words.ts";

/** Each is a layout and the recipe that it was last sent by. The latest comes first. */
export type Answers = [string, Recipe][];

const MOST_LAYOUTS = 8;
/** How these are written is found anew in each file. */
const DATES = ["started_at", "started_on"] as const;

/** The same for files that have the same headings, and whose cells lead to the same guesses. */
function layoutOf({ table, recipe }: Export): string {
  const guesses = sourcesOf(recipe).map(([field, source]) =>
    DATES.some((it) => it === field) ? [field, { ...source, unit: "", has_half_days: false }] : [field, source],
  );
  return hex(digest("layout", text(JSON.stringify([table.header, guesses]))));
}

/** What was said of one file's hours, its days or its rows may be wrong for the next, and is not kept. */
export function remembering(answers: Answers = [], opened: Export, recipe: Recipe): Answers {
  const { clock, rows_are_trips, dates_swapped, next_day, real_trips, leave_out, started_on, ...rest } = withServices(
    opened.table,
    recipe,
  ).fields;
  const fields = started_on?.column ? { ...rest, started_on: { ...started_on, value: undefined } } : rest;
  const layout = layoutOf(opened);
  const latest: Answers = [[layout, { ...recipe, fields }]];
  return latest.concat(answers.filter(([other]) => other !== layout)).slice(0, MOST_LAYOUTS);
}

/** A kind of work holds for the apps that it was said of. The next file may have others. */
function withServices(table: Table, recipe: Recipe): Recipe {
  for (const [app, service] of servicesOf(table, recipe)) {
    const source = { ...recipe.fields.service, value: undefined };
    if (service) recipe = withSource(recipe, "service", withService(source, app, service));
  }
  return recipe;
}

export function remembered(answers: Answers = [], opened: Export): Recipe | undefined {
  const earlier = new Map(answers).get(layoutOf(opened));
  if (!earlier) return undefined;
  const { renames, count_column } = earlier;
  const fields = lasting(opened.table, earlier.fields);
  const ignored = earlier.ignored?.filter((column) => !earlier.guessed || !hasNews(filled(opened.table, column)));
  let recipe: Recipe = { ...opened.recipe, fields, ignored, renames, count_column };
  for (const field of DATES) {
    const said = fields[field];
    if (!said?.column) continue;
    const { unit, has_half_days } = sourceOf(opened.table, field, said.column);
    recipe = withSource(recipe, field, { ...said, has_half_days, unit: unit === "" ? (said.unit ?? "") : unit });
  }
  return recipe;
}

/** Whether notes speak of money or of a trip that fell through, as those that were ignored may not have. */
const hasNews = (cells: string[]) =>
  !most(cells, (it) => looks(it, "number") || /^\W*\$[\d\W]*$/.test(it)) &&
  cells.some((it) => isUndone(it) || looks(it, "dollars"));

/**
 * An empty status may mean something else next time. An earlier release kept one service for all apps, and a tip that was
 * added as if it were the app's.
 */
function lasting(table: Table, { ...fields }: Recipe["fields"]): Recipe["fields"] {
  if (fields.status?.column) fields.status = { ...fields.status, value: undefined };
  if (fields.service?.value && filled(table, fields.platform?.column ?? "").length > 0)
    fields.service = { ...fields.service, value: undefined };
  for (const [field, answer] of INCLUDED) {
    if (!fields[field]?.is_told) continue;
    fields[field] = { ...fields[field], value: fields[field].value ?? OTHER.fields[field]!.value };
    if (fields[answer]?.value === "yes" && fields[field].plus) delete fields[answer];
  }
  return fields;
}
