// Decimal text as a whole number of seconds, metres or cents: crates/trips/src/import/amount.rs.

import UNITS from "../../../crates/trips/recipes/units.json";
import { t } from "../ui/language.ts";
import { type Table, Unusable, doubts } from "./table.ts";
import { looks } from "./words.ts";

const DECIMAL = /^([1-9]\d{0,2}(?:,\d{3}){1,3}|\d{1,12}|)(?:\.(\d{1,18})\d*)?$/;
const WITH_UNITS = /^([$\d.,]+ ?[a-z]+ ?)+$/;
const STOPWATCH = /^\d{1,3}(:[0-5]\d){1,2}$/;
/** A spreadsheet saves a length of 0:25:00 as 12:25:00 AM. */
const AFTER_MIDNIGHT = /^(?:12|0?(\d))(:\d\d:\d\d) AM$/;
const DECIMAL_COMMA = /^[^.]*(\.\d{3})*,\d+\D*$/;
/** A number whose one mark could part the thousands or the fraction. */
const EITHER_MARK = /(?:^|[^\d.,])[1-9]\d{0,2}([.,])\d{3}(?:$|[^\d.,])/;
const DOLLAR_SIGN = /^(?:(?:US ?)?\$|USD) *([\d.,]+)$|^([\d.,]+) ?\$$/i;
/** With a minus, or in an accountant's brackets. */
const NEGATIVE = /^(\$?) *(?:[-−]([^()]+)|\(([^()]+)\))$/;

type Unit = (typeof UNITS.s)[number];

/** The units that a field may be given in. */
export const unitsOf = (field: string): Unit[] => UNITS[field.split("_").at(-1) as keyof typeof UNITS] ?? [];

export const unitCalled = (field: string, word: string) => unitsOf(field).find(({ words }) => words.includes(word));

/** The amount in the field's own unit, with a half rounded up. Units in the text, as in 12 min 30 s, outrank `unit`. */
export function amount(text: string, field: string, unit?: string): number {
  const parts = ownParts(text, field, unit) ?? [[text, unit]];
  return parts.reduce((sum, [number, unit]) => sum + convert(number, field, unit), 0);
}

/** A cell's amount, by the decimal mark of its table. */
export function amountIn(table: Table, text: string, field: string, unit?: string): number {
  const mark = EITHER_MARK.exec(text)?.[1];
  if (mark && doubts(table, mark)) throw new Unusable(t('"{0}" could be thousands, or a fraction', text));
  if (unit === "miles" && ownParts(text, field, unit)?.[0][1] === "m")
    throw new Unusable(t('"{0}" could be miles, or metres', text));
  const isContinental = table.decimalComma && DECIMAL_COMMA.test(text);
  return amount(isContinental ? text.replaceAll(".", "").replace(",", ".") : text, field, unit);
}

/** The same for a cell that may be negative. */
export const signedIn = (table: Table, text: string, field: string, unit?: string) =>
  (NEGATIVE.test(text) ? -1 : 1) * amountIn(table, text.replace(NEGATIVE, "$1$2$3"), field, unit);

/** A value that the driver has set is in its field's unit, unless it names another. 2.00 was hardly meant as cents. */
export function standIn(text: string, field: string): number {
  const unit = text.startsWith("$") ? "dollars" : undefined;
  if (field.endsWith("_cents") && text.includes(".") && !unit && !ownParts(text, field))
    throw new Unusable(t('"{0}" is not a whole number', text));
  return amount(text, field, unit);
}

/** A cell such as 1:05 in a column of minutes, unless another has a first number too large for a trip's hours. */
export function eitherLength(cells: string[]): string | undefined {
  const pairs = cells.filter((it) => STOPWATCH.test(it) && it.split(":").length === 2);
  return pairs.some((it) => parseInt(it) >= 10) ? undefined : pairs.find((it) => looks(it, "something"));
}

/** The numbers of a text that names its own units, each with its unit. 16:55 needs `unit` to say what the 16 is. */
export function ownParts(text: string, field: string, unit?: string): [string, string][] | undefined {
  const length = text.replace(AFTER_MIDNIGHT, "0$1$2");
  if (field.endsWith("_s") && STOPWATCH.test(length)) {
    const numbers = length.split(":");
    const hasHours = numbers.length === 3 || ["hours", "h:mm", "hh:mm"].includes(unit!);
    if (!hasHours && !["minutes", "m:ss", "mm:ss"].includes(unit!)) return undefined;
    const units = hasHours ? ["hours", "minutes", "seconds"] : ["minutes", "seconds"];
    return numbers.map((it, at) => [it, units[at]]);
  }
  const lower = text.toLowerCase();
  if (!WITH_UNITS.test(lower)) return undefined;
  return [...lower.matchAll(/([$\d.,]+) ?([a-z]+)/g)].map(([, number, word]) => [number, word]);
}

function convert(text: string, field: string, unit?: string): number {
  const bare = text.replace(DOLLAR_SIGN, "$1$2");
  // A dollar sign outranks a heading, and is no unit of time or distance.
  if (bare !== text) unit = "dollars";
  const [, whole = "", part = ""] = DECIMAL.exec(bare) ?? [];
  if (whole + part === "") throw new Unusable(t('"{0}" is not a number of zero or more', text));
  const [digits, scale] = [BigInt(whole.replaceAll(",", "") + part), 10n ** BigInt(part.length)];
  if (unit === undefined && digits % scale !== 0n) throw new Unusable(t('"{0}" is not a whole number', text));
  const fraction = unit === undefined ? [1, 1] : unitCalled(field, unit.toLowerCase())?.is;
  if (!fraction) throw new Unusable(t('"{0}" is not a unit for it', unit!));
  const over = BigInt(fraction[1]) * scale;
  return Number((digits * BigInt(fraction[0]) + over / 2n) / over);
}
