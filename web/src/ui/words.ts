// Numbers and names, as people read them.

import { locale, t } from "./language.ts";

export const whole = (number: number) => number.toLocaleString(locale);
export const counted = (number: number, noun: string) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;
export const money = (cents: number) => (cents / 100).toLocaleString(locale, { style: "currency", currency: "USD" });
export const moment = (ms: number) => new Date(ms).toLocaleString(locale, { dateStyle: "medium", timeStyle: "short" });
export const short = (name: string) => name.slice(0, 12);

/** The start of a cell. A formula's result has many more digits than its spreadsheet shows. */
export const sampled = (cell: string) =>
  cell.replace(/\b\d+\.\d{8,}/, (number) => Number(number).toFixed(2)).slice(0, 24);

/** A slug such as new-york. */
export const titled = (slug: string) =>
  slug.replaceAll("-", " ").replace(/(^| )\p{L}/gu, (first) => first.toUpperCase());

/** A kind of work or a unit in the page's language. Any other slug is a proper name. */
export function named(slug: string): string {
  const words = new Map([
    ["ride", t("Ride")],
    ["delivery", t("Delivery")],
    ["grocery", t("Grocery")],
    ["parcel", t("Parcel")],
    ["minutes", t("minutes")],
    ["seconds", t("seconds")],
    ["hours", t("hours")],
    ["h:mm", t("hours:minutes, or plain minutes")],
    ["m:ss", t("minutes:seconds, or plain minutes")],
    ["miles", t("miles")],
    ["km", t("kilometres")],
    ["metres", t("metres")],
    ["dollars", t("dollars")],
    ["cents", t("cents")],
    ["times", t("times")],
    ["percent", t("percent")],
    ["month-first", t("month, then day")],
    ["day-first", t("day, then month")],
    ["year-first", t("year, month, then day")],
  ]);
  return words.get(slug) ?? titled(slug);
}

/** A day such as 2027-05-20, which is the same in every zone. */
export const date = (day: string) => new Date(day).toLocaleDateString(locale, { dateStyle: "medium", timeZone: "UTC" });
