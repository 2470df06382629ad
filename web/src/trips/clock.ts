// Working out the driver's own clock from the ways in which exports write times: crates/trips/src/import/clock.rs.

import CELLS from "../../../crates/trips/recipes/cells.json";
import { t } from "../ui/language.ts";
import { Unusable, attempt } from "./table.ts";

const TIME =
  /^((?:19[7-9]|20\d)\d-\d\d-\d\d)[T ](\d\d:\d\d)(?:(:[0-5]\d)(?:\.\d{1,9})?)? ?(Z|UTC|[+-]\d\d:?[0-5]\d)?$/i;
const LOOSE = /^(\d{1,4})[/.-](\d\d?)[/.-](\d{1,4}),? (\d\d?):(\d\d?)(:\d\d)? ?(?:([AP])\.? ?M?\.?)?$/i;
const REWRITES = CELLS.rewrites.map(([from, to]) => [new RegExp(from, "g"), to] as const);
const NAMED_MONTH = /^(\d\d?) ([a-z]{3,}) (\d{4}|\d\d)(?=[ ,]|$)/;
const CLOCK = /(?:^|\dt|\d,? )(\d\d?):(\d\d?)(?::(\d\d))? ?(?:([ap])\.? ?m?\.?$)?/;
const MINUTE = 60_000;
const DAY = 24 * 60 * MINUTE;
const MAX_OFFSET_MINUTES = 14 * 60;

/** Which number comes first in a date such as 12/11/24. Its name serves as the date's unit. */
/** Such as 24-Jun-15, either of whose numbers could be the year. */
export const SHORT_NAMED = /^(\d\d)([ /-][A-Za-z]{3,}\.?[ /-])(\d\d)\b/;

export const ORDERS = ["month-first", "day-first", "year-first"] as const;

export type Order = (typeof ORDERS)[number];

interface Reading {
  /** The clock's whole seconds, in milliseconds as if it were UTC. */
  wall: number;
  /** The minutes by which it says that it is ahead of UTC. */
  offset?: number;
}

/** The time as the Rust client spells it, given the same moment in UTC or else the zone's name, if either is known. */
export function timestamp(text: string, order: Order, utc?: string, zone?: string): string {
  let time = read(text, order);
  if (utc !== undefined) time.offset = Math.round((time.wall - read(utc).wall) / MINUTE);
  else if (zone !== undefined) time = inZone(time, offsetsIn(zone));
  else if (time.offset === undefined) throw new Unusable(t('"{0}" does not say which time zone it is in', text));

  const { wall, offset = Infinity } = time;
  if (Math.abs(offset) > MAX_OFFSET_MINUTES) throw new Unusable(t('no local clock showed "{0}"', text));
  const ahead = new Date(Math.abs(offset) * MINUTE).toISOString().slice(11, 16);
  return `${seconds(wall)}${offset < 0 ? "-" : "+"}${ahead}`;
}

const seconds = (wall: number) => new Date(wall).toISOString().slice(0, 19);

/** The minutes by which a time says that it is ahead of UTC, if it says. */
export function ownOffset(text: string): number | undefined {
  const time = attempt(() => read(text));
  return time instanceof Unusable ? undefined : time.offset;
}

/** What the clock showed, in seconds, whatever zone the text claims. */
export const wallSeconds = (text: string) => read(text).wall / 1000;

/** Whether it is a time that lacks its seconds, or is not written with its year first. */
export const isLoose = (text: string) =>
  text !== "" && !TIME.exec(text)?.[3] && !(attempt(() => read(text)) instanceof Unusable);

export const wallText = (wallSeconds: number) => seconds(wallSeconds * 1000);

/** Whether a span on the clock touches 1:00 to 3:00 on a night when the United States changes its clocks. */
export function nearsChangeOfClocks(from: number, to: number): boolean {
  const midnight = Math.floor(to / 86_400) * 86_400;
  const day = new Date(midnight * 1000);
  const [month, week] = [day.getUTCMonth() + 1, Math.ceil(day.getUTCDate() / 7)];
  const changes = day.getUTCDay() === 0 && ((month === 3 && week === 2) || (month === 11 && week === 1));
  return changes && from < midnight + 3 * 3600 && to >= midnight + 3600;
}

function read(text: string, order: Order = "month-first"): Reading {
  const [, date, minute, second = ":00", offset] = TIME.exec(yearFirst(text, order) ?? text) ?? [];
  const clock = `${date}T${minute}${second}`;
  const wall = Date.parse(`${clock}Z`);
  if (Number.isNaN(wall) || seconds(wall) !== clock) {
    throw new Unusable(t('"{0}" is not a date and time, such as 2024-03-01 17:30', text));
  }
  return { wall, offset: offset === undefined ? undefined : minutes(offset) };
}

/** A date or a time in figures: "Wed, Dec 16, 2026 at 5pm" is "2026-12-16 5:00 p". */
export function respelt(text: string): string {
  if (TIME.test(text)) return text.toLowerCase();
  const rewritten = REWRITES.reduce((text, [from, to]) => text.replace(from, to), text.toLowerCase());
  return rewritten.replace(NAMED_MONTH, (whole, day: string, name: string, year: string) => {
    const month = 1 + CELLS.months.findIndex((names) => names.some((it) => it.startsWith(name)));
    return month > 0 ? `${year.padStart(4, "20")}-${month}-${day}` : whole;
  });
}

/** Whether it is a time of day alone. */
export const isDateless = (text: string) => /^\d\d?:/.test(respelt(text));

/** The seconds since midnight, whatever the date and the zone, or NaN. */
export function timeOfDay(text: string): number {
  const [, shown = NaN, minute = NaN, second = 0, half] = CLOCK.exec(respelt(text)) ?? [];
  const hour = half ? (+shown % 12) + (half === "p" ? 12 : 0) : +shown;
  return 3600 * hour + 60 * +minute + +second;
}

/** Rewrites such as 6/1/24 7:00 PM. */
function yearFirst(text: string, order: Order): string | undefined {
  const sorted = order === "year-first" ? text.replace(SHORT_NAMED, "$3$2$1") : text;
  const [, a, b, c, shown, minute, second = "", half] = LOOSE.exec(respelt(sorted)) ?? [];
  if (!a || (half && (+shown < 1 || +shown > 12))) return undefined;
  const [year, month, day] =
    a.length === 4 || order === "year-first" ? [a, b, c] : order === "day-first" ? [c, b, a] : [c, a, b];
  const hour = half ? (+shown % 12) + (half.toUpperCase() === "P" ? 12 : 0) : shown;
  const two = (number: string | number) => String(number).padStart(2, "0");
  return `${year.length === 2 ? "20" : ""}${year}-${two(month)}-${two(day)} ${two(hour)}:${two(minute)}${second}`;
}

/** Reads such as -05:00, or anything without digits as zero. */
function minutes(offset: string): number {
  const number = Number(offset.replace(/[^\d-]/g, ""));
  return Math.trunc(number / 100) * 60 + (number % 100);
}

/** A reading that the clock showed twice is taken as the first. One that it skipped gets no offset. */
function inZone(time: Reading, offsetAt: (moment: number) => number): Reading {
  if (time.offset === undefined) {
    const nearby = [offsetAt(time.wall - DAY), offsetAt(time.wall + DAY)];
    return { ...time, offset: nearby.find((offset) => offsetAt(time.wall - offset * MINUTE) === offset) };
  }
  if (Math.abs(time.offset) > MAX_OFFSET_MINUTES) return time;
  const moment = time.wall - time.offset * MINUTE;
  return { ...time, wall: moment + offsetAt(moment) * MINUTE, offset: offsetAt(moment) };
}

/** A format takes a thousand times as long to make as to use. */
const formats = new Map<string, Intl.DateTimeFormat>();

function offsetsIn(zone: string): (moment: number) => number {
  try {
    // Short names such as CST mean several things.
    if (!zone.includes("/") && zone !== "UTC") throw new RangeError(zone);
    const format =
      formats.get(zone) ?? new Intl.DateTimeFormat("en-US", { timeZone: zone, timeZoneName: "longOffset" });
    formats.set(zone, format);
    return (moment) => minutes(format.format(moment).split("GMT")[1].replace("\u2212", "-"));
  } catch {
    throw new Unusable(t('"{0}" is not a time zone, such as America/Chicago', zone));
  }
}

/** A date without any time that follows it. */
export const dateIn = (text: string) => text.split(/(?:T|,? )\d\d?:\d/)[0];
