// What a table's headings and cells say of themselves: crates/trips/src/import/guess.rs.

import HEADINGS from "../../../crates/trips/recipes/headings.json";
import { ownParts, unitCalled, unitsOf } from "./amount.ts";
import type { Field, Recipe, Source } from "./recipe.ts";
import { type Table, filled } from "./table.ts";

const OTHER_MONEY = new RegExp(HEADINGS.other_money);

/** A heading as lower-case words: "TripDistance (km)" is "trip distance km". */
function words(heading: string): string {
  const parted = heading.replace(/([a-z])([A-Z])/g, "$1 $2").toLowerCase();
  return (parted.match(/[a-z0-9à-ÿ]+|[$€£¥₹₱]/g) ?? []).join(" ");
}

export const namesOtherMoney = (text: string) => OTHER_MONEY.test(words(text));

/** Adds to a recipe each column whose heading leaves no doubt. */
export function guess(table: Table, recipe: Recipe): Recipe {
  const fields = { ...recipe.fields };
  let free = table.header;
  for (const [field, patterns] of HEADINGS.fields as [Field, string[]][]) {
    // A table's own duration often leaves out the drive to the pickup, and its two times do not.
    if ((field === "duration_s" || field === "added_s") && fields.ended_at) continue;
    const [column] = patterns.flatMap((pattern) => free.filter((it) => new RegExp(pattern).test(words(it))));
    if (column === undefined) continue;
    fields[field] = { ...fields[field], ...sourceOf(table, field, column) };
    free = free.filter((it) => it !== column);
  }
  if (/ usd$/.test(words(fields.base_pay_cents?.column ?? ""))) fields.currency ??= { value: "usd" };
  return { ...recipe, fields };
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
  const usual = field.endsWith("_cents") ? "dollars" : "";
  return { column, unit: called.map((word) => unitCalled(field, word)).find(Boolean)?.name ?? usual };
}

/** Empty unless the dates allow just one order. */
function dateOrder(cells: string[]): string | undefined {
  const pairs = cells.map((cell) => /^(\d\d?)[/-](\d\d?)[/-]/.exec(cell)).filter((it) => it !== null);
  const beyond = (at: number) => pairs.some((pair) => Number(pair[at]) > 12);
  if (pairs.length === 0) return undefined;
  return beyond(1) === beyond(2) ? "" : beyond(1) ? "day-first" : "month-first";
}
