// Times such as 5:30, which may be in the morning or in the evening: crates/trips/src/import/twelve_hours.rs.

import type { Recipe } from "./recipe.ts";
import { type Table, filled } from "./table.ts";
import { type Look, looks } from "./words.ts";

const BARE = /(?:^| )(0?[1-9]|1[0-2])(?::\d\d?){1,2}$/;
const ANSWER = /^(?:from-([1-9]|1[0-2]))?([ap])m$/;

const answer = ({ fields }: Recipe) => fields.clock?.value?.toLowerCase() ?? "";

/** The first of the twelve hours in which the driver says that such times lie. */
export function firstHour(recipe: Recipe): number | undefined {
  const [, hour = 0, half] = ANSWER.exec(answer(recipe)) ?? [];
  return half ? (+hour % 12) + (half === "p" ? 12 : 0) : undefined;
}

/** Whether the driver has yet to say, and the starts in their notes show neither AM or PM nor a clock of 24 hours. */
export function isClockOpen(table: Table, recipe: Recipe): boolean {
  const starts = filled(table, recipe.fields.started_at?.column ?? "");
  const any = (what: Look) => starts.some((it) => looks(it, what));
  const isShown = any("half_day") || any("full_day") || (any("padded_morning") && !any("small_hours"));
  const isSaid = answer(recipe) === "24-hour" || firstHour(recipe) !== undefined;
  return !!recipe.guessed && !isSaid && !isShown && starts.some((it) => BARE.test(it));
}

/** Gives a time the AM or PM that puts it in the twelve hours from `first`, unless it needs none. */
export const fromHour = (text: string, first: number) =>
  text.replace(BARE, (time, shown) => `${time} ${(first + ((+shown + 24 - first) % 12)) % 24 < 12 ? "AM" : "PM"}`);
