// An answer's numbers. An exact one comes as text, "p/q".

import type { Value } from "../pool/jobs.ts";

const parts = (exact: string) => [...exact.split("/"), "1"].map(BigInt);

/** The nearest float, or near it. A fraction's two parts may each be too long for one. */
export function approximate(value: Value): number {
  if (typeof value !== "string") return Number(value ?? NaN);
  const [above, below] = parts(value);
  const places = Math.max(0, 20 + String(below).length - String(above).length);
  return Number(`${(above * 10n ** BigInt(places)) / below}e-${places}`);
}

/** A number exactly if that is short, and otherwise to at least six digits: crates/query/src/answer.rs. */
export function digits(value: string | number): string {
  if (typeof value === "number")
    return Number.isSafeInteger(value) || String(value).length <= 12 ? String(value) : value.toPrecision(6);
  const [signed, below] = parts(value);
  const shifted = (places: number) => (signed < 0n ? -signed : signed) * 10n ** BigInt(places);
  const upTo12 = [...Array(13).keys()];
  const places =
    upTo12.find((it) => shifted(it) % below === 0n) ??
    upTo12.slice(2, 10).find((it) => shifted(it) / below >= 100_000n);
  if (places === undefined) return approximate(value).toExponential(5);
  const all = String((2n * shifted(places) + below) / (2n * below)).padStart(places + 1, "0");
  return (signed < 0n ? "-" : "") + (places ? `${all.slice(0, -places)}.${all.slice(-places)}` : all);
}

/** For a spreadsheet, which reads p/q as text or as a date. A whole number keeps all its digits. */
export function decimal(value: string | number): number | bigint {
  if (typeof value === "number") return value;
  const [above, below] = parts(value);
  return above % below === 0n ? above / below : approximate(value);
}
