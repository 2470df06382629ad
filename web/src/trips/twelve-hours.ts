// Times such as 5:30, which may be in the morning or in the evening: crates/trips/src/import/twelve_hours.rs.

import { timeOfDay } from "./clock.ts";
import { type Recipe, dayOf, saidOf } from "./recipe.ts";
import { cellOf } from "./source.ts";
import { type Table, filled } from "./table.ts";
import { type Look, looks } from "./words.ts";

const BARE = /(?:^| )(0?[1-9]|1[0-2])(?::\d\d?){1,2}$/;
const ANSWER = /^(?:from-([1-9]|1[0-2]))?([ap])m$/;
export const NOON_S = 12 * 3600;

/** Whether the driver's word on the clock bears on a time. */
export const isBare = (text: string) => BARE.test(text);

/** The first of the twelve hours in which the driver says that such times lie. */
export function firstHour(recipe: Recipe): number | undefined {
  const [, hour = 0, half] = ANSWER.exec(saidOf(recipe, "clock") ?? "") ?? [];
  return half ? (+hour % 12) + (half === "p" ? 12 : 0) : undefined;
}

/** Whether the driver has yet to say, or has said something that is no clock. */
export function isClockOpen(table: Table, recipe: Recipe): boolean {
  const said = saidOf(recipe, "clock");
  if (said === undefined) return clockExample(table, recipe) !== undefined;
  return said !== "24-hour" && firstHour(recipe) === undefined;
}

/** A start in a driver's notes that could be either. None can if the notes show a clock of 24 hours, and keep to it. */
export function clockExample(table: Table, recipe: Recipe): string | undefined {
  if (!recipe.guessed) return undefined;
  const starts = filled(table, recipe.fields.started_at?.column ?? "");
  const any = (what: Look) => starts.some((it) => looks(it, what));
  const isShown = any("full_day") && !any("half_day");
  return starts.find((it) => BARE.test(it) && (!isShown || looks(it, "unpadded"))) ?? outOfTurn(table, recipe);
}

/** A start that would follow the one above it if it were PM, unless the latest rows come first throughout. */
function outOfTurn(table: Table, recipe: Recipe): string | undefined {
  const starts = table.rows.flatMap((row) => {
    const cell = cellOf(recipe.fields.started_at, table, row);
    const day = dayOf(recipe, table, row);
    const own = timeOfDay(cell);
    return isNaN(own) ? [] : [{ day, own, cell }];
  });
  const steps = starts.flatMap((it, at) =>
    starts[at - 1]?.day === it.day ? [{ ...it, above: starts[at - 1].own }] : [],
  );
  if (steps.length > 1 && steps.every(({ own, above }) => own <= above)) return undefined;
  return steps.find(
    ({ own, above, cell }) => own < NOON_S && NOON_S <= above && above < own + NOON_S && BARE.test(cell),
  )?.cell;
}

/** Gives a time the AM or PM that puts it in the twelve hours from `first`, unless it needs none. */
export const fromHour = (text: string, first: number) =>
  text.replace(BARE, (time, shown) => `${time} ${(first + ((+shown + 24 - first) % 12)) % 24 < 12 ? "AM" : "PM"}`);
