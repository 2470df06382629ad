// A few days of known trips, as a table in one driver's habits.

import type { Said } from "../../src/trips/said.ts";
import type { Dice } from "./dice.ts";
import { two } from "./notebook.ts";

export interface Driven {
  /** What the driver's clock showed, as the date's UTC fields. */
  start: Date;
  minutes: number;
  /** Of a mile. */
  tenths: number;
  pay: number;
  tip: number;
  surge: number;
  app: string;
  city: string;
}

/** Its cells by heading, and the trip that it tells of, if any. */
export type Line = { cells: Record<string, string>; trip?: Driven };

export const MINUTE_MS = 60_000;
const DAY_MS = 1440 * MINUTE_MS;

export const dollars = (cents: number) => (cents / 100).toFixed(2);
export const later = (time: Date, minutes: number) => new Date(+time + minutes * MINUTE_MS);
export const named = (time: Date, part: Intl.DateTimeFormatOptions) =>
  time.toLocaleDateString("en-US", { ...part, timeZone: "UTC" });
export const iso = (time: Date) => time.toISOString().slice(0, 10);
const dial = (time: Date) => `${((time.getUTCHours() + 11) % 12) + 1}:${two(time.getUTCMinutes())}`;
export const twelve = (time: Date) => `${dial(time)} ${time.getUTCHours() < 12 ? "AM" : "PM"}`;
const padded = (time: Date) => time.toISOString().slice(11, 16);

export class Diary {
  readonly said: Said = { fields: {} };
  /** What the driver says only if they are asked. */
  readonly answers: Record<string, string> = {};
  lines: Line[] = [];
  headings: string[] = [];
  readonly titles: string[] = [];
  readonly date: (time: Date) => string;

  /** The trips are in June 2024, after its twelfth, so that no date has two readings. */
  constructor(readonly dice: Dice) {
    for (const [field, value] of Object.entries({ city: "chicago", platform: "uber", service: "ride" }))
      this.say(field, value);
    let day = Date.UTC(2024, 5, 13 + dice.below(6));
    for (let left = 2 + dice.below(3); left > 0; left--, day += (1 + dice.below(2)) * DAY_MS) this.work(new Date(day));
    this.date = dice.pick([iso, (it: Date) => named(it, {}), (it: Date) => named(it, { dateStyle: "medium" })]);
    const sign = dice.pick(["", "$"]);
    this.write("Date", (it) => this.date(it.start));
    this.write("Time", (it) => twelve(it.start));
    this.write("Minutes", (it) => String(it.minutes));
    this.write("Miles", (it) => (it.tenths / 10).toFixed(1));
    this.write("Base Pay", (it) => sign + dollars(it.pay));
    this.write("Tip", (it) => (it.tip ? sign + dollars(it.tip) : dice.pick(["", "0"])));
  }

  get trips(): Driven[] {
    return this.lines.flatMap((it) => it.trip ?? []);
  }

  /** The lines of each day's trips. */
  get days(): Line[][] {
    const own = this.lines.filter((it) => it.trip);
    const dates = new Set(own.map((it) => iso(it.trip!.start)));
    return [...dates].map((date) => own.filter((it) => iso(it.trip!.start) === date));
  }

  say(field: string, value: string) {
    Object.assign(this.said.fields, { [field]: { value } });
  }

  /** Adds a column, or writes it anew. */
  write(heading: string, cell: (trip: Driven) => string) {
    if (!this.headings.includes(heading)) this.headings.splice(this.dice.below(this.headings.length + 1), 0, heading);
    for (const { cells, trip } of this.lines) if (trip) cells[heading] = cell(trip);
  }

  drop(...headings: string[]) {
    this.headings = this.headings.filter((it) => !headings.includes(it));
  }

  insertAfter(above: Line, line: Line) {
    this.lines.splice(this.lines.indexOf(above) + 1, 0, line);
  }

  /** Counts from 1, as a spreadsheet does. */
  rowOf = (line: Line) => this.titles.length + 2 + this.lines.indexOf(line);

  text(): string[] {
    const quoted = (cell = "") => (cell.includes(",") ? `"${cell}"` : cell);
    const rows = this.lines.map(({ cells }) => this.headings.map((it) => quoted(cells[it])).join());
    return [...this.titles, this.headings.join(), ...rows];
  }

  /** A day may have lunch and dinner. It ends well before midnight. */
  private work(midnight: Date) {
    const { dice } = this;
    let start = later(midnight, 10 * 60 + dice.below(150));
    for (let left = 2 + dice.below(3); left > 0; left--) {
      const minutes = 12 + dice.below(25);
      const [tenths, pay] = [2 * minutes + dice.below(20), 400 + 20 * minutes + dice.below(300)];
      const tip = dice.chance(0.7) ? 100 * (1 + dice.below(4)) : 0;
      this.lines.push({
        cells: {},
        trip: { start, minutes, tenths, pay, tip, surge: 100, app: "uber", city: "chicago" },
      });
      start = later(start, minutes + 1 + dice.below(15) + (left === 2 && dice.chance(0.5) ? 300 : 0));
    }
  }
}

export function datesOnce(diary: Diary) {
  for (const day of diary.days) day.slice(1).forEach(({ cells }) => (cells.Date = ""));
  const hasDinner = (day: Line[]) => +day.at(-1)!.trip!.start - +day[0].trip!.start > 300 * MINUTE_MS;
  const isFollowed = ([{ trip }]: Line[]) => diary.trips.some((it) => iso(it.start) === iso(later(trip!.start, 1440)));
  // Such a dinner may as well be the next day's.
  if (diary.days.some((day) => hasDinner(day) && !isFollowed(day))) diary.answers.date_above = "yes";
}

export function ranges(diary: Diary) {
  const range = diary.dice.pick<(start: Date, end: Date) => string>([
    (start, end) => `${dial(start)}-${twelve(end)}`,
    (start, end) => `${twelve(start)} to ${twelve(end)}`,
    (start, end) => `${padded(start)}-${padded(end)}`,
  ]);
  diary.write("Time", (it) => range(it.start, later(it.start, it.minutes)));
  diary.answers.clock = "24-hour";
  diary.drop("Minutes");
}

/** Ways to write the same trips, none of which leaves anything in doubt. They are taken up in this order. */
export const HABITS: Record<string, (diary: Diary) => void> = {
  "a zone after each time": (diary) => diary.write("Time", (it) => `${twelve(it.start)} CDT`),
  ranges,
  "a date on each day's first row": datesOnce,
  stores: (diary) => diary.write("Store", () => diary.dice.pick(["Taco Hut", "Pie Shop", "7 Eleven"])),
  weekdays: (diary) => diary.write("Weekday", (it) => named(it.start, { weekday: "short" })),
  months: (diary) => diary.write("Month", (it) => named(it.start, { month: "long" })),
  states: (diary) => diary.write("State", () => "IL"),
  "a title": (diary) => void diary.titles.push("My trips"),
  totals(diary) {
    const sum = (part: "pay" | "tip") => dollars(diary.trips.reduce((all, it) => all + it[part], 0));
    diary.lines.push({ cells: { Date: "Total", "Base Pay": sum("pay"), Tip: sum("tip") } });
  },
};
