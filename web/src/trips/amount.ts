// Decimal text as a whole number of seconds, metres or cents: crates/trips/src/import/amount.rs.

import UNITS from "../../../crates/trips/recipes/units.json";
import { Unusable } from "./table.ts";

const DECIMAL = /^\$?(\d{1,3}(?:,\d{3}){1,3}|\d{1,12}|)(?:\.(\d{1,18})\d*)?$/;

/** Each unit that a field may be given in, as a fraction of the field's own. The first is the likeliest. */
export const unitsOf = (field: string): Map<string, number[]> =>
  new Map(Object.entries(UNITS[field.split("_").at(-1) as keyof typeof UNITS] ?? {}));

/** The amount in the field's own unit, with a half rounded up. */
export function amount(text: string, field: string, unit?: string): number {
  const [, whole = "", part = ""] = DECIMAL.exec(text) ?? [];
  if (whole + part === "") throw new Unusable(`"${text}" is not a number of zero or more`);
  const [digits, scale] = [BigInt(whole.replaceAll(",", "") + part), 10n ** BigInt(part.length)];
  if (unit === undefined && digits % scale !== 0n) throw new Unusable(`"${text}" is not a whole number`);
  const fraction = unit === undefined ? [1, 1] : unitsOf(field).get(unit.toLowerCase());
  if (!fraction) throw new Unusable(`"${unit}" is not a unit for it`);
  const over = BigInt(fraction[1]) * scale;
  return Number((digits * BigInt(fraction[0]) + over / 2n) / over);
}
