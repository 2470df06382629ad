// What a table's headings and cells say of themselves: crates/trips/src/import/guess.rs.

import HEADINGS from "../../../crates/trips/recipes/headings.json";
import { amountIn, ownParts, unitCalled, unitsOf } from "./amount.ts";
import type { Field, Recipe, Source } from "./recipe.ts";
import { type Table, Unusable, attempt, filled } from "./table.ts";

const OTHER_MONEY = new RegExp(`(^| )(${HEADINGS.other_money})( |$)`);
const NO_MONEY = new RegExp(HEADINGS.no_money);
const BARE_SECONDS = new RegExp(HEADINGS.bare_seconds);
const SHORT_YEAR_FIRST = /^[1-9]\d[/.-]\d\d?[/.-]\d\d?(\D|$)/;
const MENTIONS: Partial<Record<Field, string>> = HEADINGS.mentions;

/** A heading as lower-case words: "TripDistance (km)" is "trip distance km". */
function words(heading: string): string {
  const parted = heading.replace(/([a-z])([A-Z])/g, "$1 $2").toLowerCase();
  return (parted.match(/[a-z0-9à-ž]+|[%$£¥฿₠-₿]/g) ?? []).join(" ");
}

export const namesOtherMoney = (text: string) => OTHER_MONEY.test(words(text));

/** Whether a heading says that its times are not on the driver's clock. */
export const namesUtc = (heading: string) => /(^| )(utc|gmt)( |$)/.test(words(heading));

/** Adds to a recipe each column whose heading leaves no doubt. A field that is in doubt is left for the driver to give. */
export function guess(table: Table, recipe: Recipe): Recipe {
  const fields = { ...recipe.fields };
  let free = table.header;
  for (const [field, patterns] of HEADINGS.fields as [Field, string[]][]) {
    // A table's own duration often leaves out the drive to the pickup, and its two times do not.
    if ((field === "duration_s" || field === "added_s") && fields.ended_at?.column !== undefined) continue;
    if (field === "added_s") free = free.filter((column) => !isWholeDuration(table, column));
    const columns = patterns.map((it) => fitting(field, it, free)).find((it) => it.length > 0) ?? [];
    const isMentioned = MENTIONS[field] && fitting(field, MENTIONS[field], free).length > 0;
    if (columns.length === 1 && !(field === "added_s" && isInDoubt(table, columns[0]))) {
      fields[field] = { ...fields[field], ...sourceOf(table, field, columns[0]), guessed: true };
      free = free.filter((it) => it !== columns[0]);
    } else if (columns.length > 0 || isMentioned) fields[field] = {};
  }
  if (/ usd$/.test(words(fields.base_pay_cents?.column ?? ""))) fields.currency ??= { value: "usd" };
  return { ...recipe, fields, checks: currencyChecks(table) };
}

/** These stay, whatever the driver then says of the currency. */
export function currencyChecks({ header }: Table): Recipe["checks"] {
  const [, [pattern]] = HEADINGS.fields.find(([field]) => field === "currency")!;
  const columns = fitting("currency", pattern, header);
  return columns.map((column) => ({ column, allowed: ["usd", ""], otherwise: "the pay is not in US dollars" }));
}

/** Whether a column of bare seconds has too many to be those beyond the minutes. */
const isWholeDuration = (table: Table, column: string) => hasMostlyMinutes(table, column, (cell) => !/\d/.test(cell));

/** Whether it would have too many, were numbers that cannot be read counted against it. */
const isInDoubt = (table: Table, column: string) => hasMostlyMinutes(table, column, () => true);

function hasMostlyMinutes(table: Table, column: string, ifUnread: (cell: string) => boolean): boolean {
  const cells = BARE_SECONDS.test(words(column)) ? filled(table, column) : [];
  const isUnfit = (cell: string) => {
    const seconds = attempt(() => amountIn(table, cell, "added_s", "seconds"));
    return seconds instanceof Unusable ? ifUnread(cell) : seconds >= 60;
  };
  return 2 * cells.filter(isUnfit).length > cells.length;
}

/** The headings that fit one of a field's patterns. One in another currency gives way to any that is not. */
function fitting(field: Field, pattern: string, headings: string[]): string[] {
  const units = unitsOf(field).flatMap((unit) => unit.words);
  if (field.endsWith("_cents")) units.push("us|\\$", HEADINGS.other_money);
  const fits = new RegExp(pattern.replace("{unit}", () => units.join("|")));
  const all = headings.filter((it) => fits.test(words(it)));
  return all.every(namesOtherMoney) ? all : all.filter((it) => !namesOtherMoney(it));
}

/** A column as the source of a field, with whatever it says of its unit. */
export function sourceOf(table: Table, field: Field, column: string): Source {
  const cells = filled(table, column);
  if (field === "started_on") return { column, unit: dateOrder(cells) };
  if (field === "started_at") {
    const isLocal = /:\d\d(\.\d+)? ?[+-](0[1-9]|1\d):?\d\d$/.test(cells[0] ?? "");
    return { column, unit: dateOrder(cells), zone: isLocal ? undefined : "" };
  }
  if (unitsOf(field).length === 0) return { column };
  const called = [...words(column).split(" ").reverse(), ownParts(cells[0] ?? "", field)?.[0][1] ?? ""];
  const usual = field.endsWith("_cents") && !NO_MONEY.test(words(column)) ? "dollars" : "";
  return { column, unit: called.map((word) => unitCalled(field, word)).find(Boolean)?.name ?? usual };
}

/** Empty unless the dates allow just one order. */
export function dateOrder(cells: string[]): string | undefined {
  const pairs = cells.map((cell) => /^(\d\d?)[/.-](\d\d?)[/.-]/.exec(cell)).filter((it) => it !== null);
  const beyond = (at: number) => pairs.some((pair) => Number(pair[at]) > 12);
  if (pairs.length === 0) return undefined;
  const mayBeYears = cells.filter((cell) => SHORT_YEAR_FIRST.test(cell)).length === pairs.length;
  return beyond(1) === beyond(2) || (beyond(1) && mayBeYears) ? "" : beyond(1) ? "day-first" : "month-first";
}
