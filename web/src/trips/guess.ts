// What a table's headings and cells say of themselves: crates/trips/src/import/guess.rs.

import HEADINGS from "../../../crates/trips/recipes/headings.json";
import { ownParts, unitCalled, unitsOf } from "./amount.ts";
import { SHORT_NAMED, ownOffset, respelt, timeOfDay } from "./clock.ts";
import { type Field, type Recipe, withPart } from "./recipe.ts";
import type { Source } from "./source.ts";
import { type Table, filled } from "./table.ts";
import { showApart } from "./totals.ts";
import { isACurrency, isCompleted, isRate, looks, most, namesOtherMoney, says, usualName, words } from "./words.ts";

const SHORT_YEAR_FIRST = /^[1-9]\d[/.-]\d\d?[/.-]\d\d?(\D|$)/;

/** Adds to a recipe each column whose heading leaves no doubt. A field that is in doubt is left for the driver to give. */
export function guess(table: Table, recipe: Recipe): Recipe {
  const fields = { ...recipe.fields };
  let free = table.header;
  let other_starts: string[] = [];
  for (const [field, patterns] of HEADINGS.fields as [Field, string[]][]) {
    const byPattern = patterns.map((it) => fitting(table, field, it, free));
    if (field === "started_at") other_starts = byPattern.flat();
    let columns = byPattern.find((it) => it.length > 0) ?? [];
    if (columns.length === 1) {
      fields[field] = { value: fields[field]?.value, ...sourceOf(table, field, columns[0]) };
      free = free.filter((it) => it !== columns[0]);
      continue;
    }
    if (columns.length === 0 && (field === "tip_cents" || field === "bonus_cents"))
      columns = free.filter((it) => says(it, field) && filled(table, it).length > 0);
    // No value for one of these answers for its columns, so each is asked about by itself.
    if (columns.length > 0 && !["status", "total_cents", "city", "platform", "service"].includes(field))
      fields[field] = { candidates: columns };
  }
  if (/ usd$/.test(words(fields.base_pay_cents?.column ?? ""))) fields.currency ??= { value: "usd" };
  const zone_column = free.find(
    (it) => says(it, "zone") && most(filled(table, it), (cell) => cell.includes("/") && !cell.startsWith("Etc/")),
  );
  fields.started_at &&= { ...fields.started_at, zone_column };
  const guessed = { ...recipe, fields, other_starts, checks: currencyChecks(table, true) };
  return withPartsOfTotal(table, guessed, free) ?? guessed;
}

/** The recipe with every other column of tips or incentives, if the table's own totals bear that out. */
function withPartsOfTotal(table: Table, recipe: Recipe, free: string[]): Recipe | undefined {
  const parts: Source[] = [];
  for (const column of free.filter((it) => !isRate(it) && (says(it, "tip_cents") || says(it, "incentive")))) {
    const field = says(column, "tip_cents") ? "tip_cents" : "bonus_cents";
    const part = sourceOf(table, field, column);
    recipe = withPart(recipe, field, part);
    if (filled(table, column).some((it) => !looks(it, "zero"))) parts.push(part);
  }
  return parts.length > 0 && parts.every((it) => showApart(table, recipe, it)) ? recipe : undefined;
}

/** These stay, whatever the driver then says of the currency. */
export function currencyChecks(table: Table, isNotes: boolean): Recipe["checks"] {
  const [, [pattern]] = HEADINGS.fields.find(([field]) => field === "currency")!;
  const named = table.header.filter((it) => RegExp(pattern).test(words(it)));
  // Sterling may be a town, so in notes such a column is asked about as any other is.
  const isPlain = (cell: string) => !isNotes || !looks(cell, "everyday_word");
  const isCode = (cells: string[]) =>
    cells.length === table.rows.length && new Set(cells).size === 1 && /^[A-Z]{3}$/.test(cells[0]);
  const hasCurrencies = (column: string, cells = filled(table, column)) =>
    cells.every(isACurrency) && (isCode(cells) || cells.some((it) => isPlain(it) || says(column, "currency")));
  const columns = table.header.filter((it) => named.includes(it) || hasCurrencies(it));
  return columns.map((column) => ({
    column,
    allowed: ["usd", "", ...(isNotes ? ["$"] : [])],
    otherwise: "the pay is not in US dollars",
  }));
}

/** The columns that fit one of a field's patterns. One in another currency gives way to any that is not. */
function fitting(table: Table, field: Field, pattern: string, headings: string[]): string[] {
  const units = unitsOf(field).flatMap((unit) => unit.words);
  if (field.endsWith("_cents")) units.push("us|\\$", HEADINGS.other_money);
  const fits = new RegExp(pattern.replace("{unit}", () => units.join("|")));
  const all = headings.filter((it) => fits.test(words(it)) && couldGive(table, field, it));
  return all.every(namesOtherMoney) && field !== "total_cents" ? all : all.filter((it) => !namesOtherMoney(it));
}

/** Whether a column's cells are of a field's kind. Under "Dropoff" there may be times, or streets. */
function couldGive(table: Table, field: Field, column: string): boolean {
  const cells = filled(table, column);
  switch (field) {
    case "ended_at":
      return cells.some((it) => !isNaN(timeOfDay(it)));
    case "started_at":
      return cells.some((it) => !isNaN(timeOfDay(it)) || looks(it, "figures"));
    case "started_on":
    case "total_cents":
      return cells.some((it) => looks(it, "digit"));
    case "status": {
      // Beside one that was delivered, an order that was only accepted may not have been.
      const kinds = new Set(cells.filter((it) => isCompleted(column, it)).map((it) => says(it, "accepted")));
      return cells.length > 0 && kinds.size < 2 && cells.every((it) => isCompleted(column, it) !== undefined);
    }
    case "currency":
      // Pesos have that sign too, so the driver must say.
      return !cells.includes("$");
    case "service":
      return cells.length > 0 && cells.every((it) => usualName(field, it));
    default:
      return !column.includes("?") || !cells.every((it) => looks(it, "yes") || looks(it, "no"));
  }
}

/** A column as the source of a field, with whatever it says of its unit. */
export function sourceOf(table: Table, field: Field, column: string): Source {
  const cells = filled(table, column);
  if (field === "started_on") return { column, unit: dateOrder(cells) };
  if (field === "started_at") {
    const zone = areLocal(cells) ? undefined : "";
    return { column, unit: dateOrder(cells), zone, has_half_days: cells.some((it) => looks(it, "half_day")) };
  }
  return unitsOf(field).length === 0 ? { column } : { column, unit: unitOf(table, field, column, cells) };
}

/** Whether starts have offsets of the United States. A stray one in UTC, or with none, is left out by itself. */
function areLocal(cells: string[]): boolean {
  const isLocal = (minutes = 0) => -600 <= minutes && minutes <= -240;
  return isLocal(ownOffset(cells[0] ?? "")) && cells.map(ownOffset).every((it) => !it || isLocal(it));
}

/** The unit of a column's bare numbers, or nothing if that is open. */
function unitOf(table: Table, field: Field, heading: string, cells: string[]): string {
  const called = (word: string) => unitCalled(field, word)?.name ?? [];
  const patterns = heading
    .toLowerCase()
    .split(/[ ()]/)
    .filter((it) => it.includes(":"));
  const [inHeading] = [...patterns, ...words(heading).split(" ").reverse()].flatMap(called);
  if (inHeading) return inHeading;
  if (field.endsWith("_cents")) {
    const areWhole = cells.every((it) => /^\d+$/.test(it)) && cells.some((it) => it.length > 1);
    const mayBeCents = areWhole && table.header.some((it) => says(it, "cents"));
    return mayBeCents || says(heading, "no_money") || isRate(heading) ? "" : "dollars";
  }
  const parts = cells.filter((it) => looks(it, "digit")).map((it) => ownParts(it, field));
  const named = [...new Set(parts.flatMap((it) => it ?? []).flatMap(([, word]) => called(word)))].sort();
  // Beside "20 min" a bare 15 is minutes. Beside "1 hr" it is hardly hours.
  const isPlain = parts.every(Boolean) || (named.length === 1 && (named[0] === "minutes" || field.endsWith("_m")));
  return isPlain ? (named[0] ?? "") : "";
}

/** Empty unless the dates allow just one order. */
export function dateOrder(written: string[]): string | undefined {
  if (mayBeginWithYears(written)) return "";
  const cells = written.map(respelt);
  const pairs = cells.map((cell) => /^(\d\d?)[/.-](\d\d?)[/.-]/.exec(cell)).filter((it) => it !== null);
  const beyond = (at: number) => pairs.some((pair) => Number(pair[at]) > 12);
  if (pairs.length === 0) return undefined;
  const mayBeYears = cells.filter((cell) => SHORT_YEAR_FIRST.test(cell)).length === pairs.length;
  if (beyond(1) === beyond(2) || (beyond(1) && mayBeYears)) return "";
  const day = beyond(1) ? 1 : 2;
  return hasTurned(pairs.map((it) => [+it[day], +it[3 - day]])) ? "" : day === 1 ? "day-first" : "month-first";
}

/** Spreadsheets write 15-Jun-24. That reading is in doubt if it gives one day of several years, or of a year before 2020. */
function mayBeginWithYears(cells: string[]): boolean {
  const dates = cells.map((cell) => SHORT_NAMED.exec(cell)).filter((it) => it !== null);
  const [days, years] = [1, 3].map((at) => [...new Set(dates.map((it) => +it[at]))]);
  return days.length < years.length || (days.length === 1 && years[0] < 20 && days[0] > years[0]);
}

/** Whether some of these days and months is far from the dates that are certain, and would be among them the other way round. */
function hasTurned(dates: number[][]): boolean {
  const months = [...new Set(dates.filter(([day]) => day > 12).map(([, month]) => month))];
  const isNear = (month: number) => months.some((it) => [0, 1, 11].includes(Math.abs(it - month)));
  return dates.some(([day, month]) => months.includes(day) && !isNear(month));
}

/** A date whose first two numbers could each be the month. */
export const eitherDate = (cells: string[]) => cells.find((it) => dateOrder([it]) === "");
