// Tables that tempt the importer to guess: stray money, cells that contradict each other, and values that no row states.
// Each leaves the diary's trips as they were really driven.

import { type Driven, type Diary, datesOnce, dollars, iso, later, named, ranges, twelve } from "./diary.ts";

interface Trap {
  set(diary: Diary): void;
  /** Whether the driver's answers are enough to save the trips. Otherwise the file must be corrected. */
  isAnswerable?: boolean;
}

const anyLine = (diary: Diary) => diary.dice.pick(diary.days.flat());
const inChicago = (diary: Diary) => (diary.said.fields.started_at = { zone: "America/Chicago" });
const extra = (diary: Diary) => 100 * (1 + diary.dice.below(9));

function asUbersList(diary: Diary) {
  const stamp = (it: Driven, minutes: number) => later(it.start, minutes).toISOString().slice(0, 19).replace("T", " ");
  diary.drop("Date", "Time", "Minutes", "Miles");
  diary.write("request_timestamp_local", (it) => stamp(it, 0));
  diary.write("begintrip_timestamp_local", (it) => stamp(it, 4));
  diary.write("dropoff_timestamp_local", (it) => stamp(it, it.minutes));
  diary.write("trip_distance_miles", (it) => (it.tenths / 10).toFixed(1));
}

export const TRAPS: Record<string, Trap> = {
  "the shift's start on each row": {
    isAnswerable: true,
    set(diary) {
      const day = diary.dice.pick(diary.days);
      day.forEach(({ trip }) => (trip!.start = day[0].trip!.start));
      diary.write("Time", (it) => twelve(it.start));
      diary.say("real_trips", "all");
      Object.assign(diary.answers, { shared_time: "no", copies: "no" });
    },
  },
  "money added to Uber's list": {
    set(diary) {
      asUbersList(diary);
      const [{ trip }, cents] = [anyLine(diary), extra(diary)];
      diary.write(diary.dice.pick(["cash_tip_usd", "extra_fare_local", "quest_usd"]), (it) =>
        it === trip ? dollars(cents) : "0",
      );
      trip!.tip += cents;
    },
  },
  "a flag in Uber's list": {
    set(diary) {
      asUbersList(diary);
      const [line, [heading, done, undone]] = [anyLine(diary), diary.dice.pick(FLAGS)];
      diary.write(heading, (it) => (it === line.trip ? undone : done));
      line.trip = undefined;
    },
  },
  "surges in Uber's list": {
    isAnswerable: true,
    set(diary) {
      asUbersList(diary);
      anyLine(diary).trip!.surge = 150;
      diary.write("surge_multiplier", (it) => (it.surge / 100).toFixed(1));
    },
  },
  "a trip in another city's zone": {
    set(diary) {
      anyLine(diary).trip!.city = "new-york";
      diary.write("Time", (it) => `${twelve(it.start)} ${it.city === "chicago" ? "CDT" : "EDT"}`);
    },
  },
  "two cities in two zones": {
    isAnswerable: true,
    set(diary) {
      diary.dice.pick(diary.days).forEach(({ trip }) => (trip!.city = "new-york"));
      diary.write("City", (it) => (it.city === "chicago" ? "Chicago" : "New York"));
      const [ours, theirs] = diary.dice.pick([
        ["CDT", "EDT"],
        ["GMT-5", "GMT-4"],
      ]);
      diary.write("Time", (it) => `${twelve(it.start)} ${it.city === "chicago" ? ours : theirs}`);
      inChicago(diary);
    },
  },
  "a new day that its column does not mark": {
    set(diary) {
      const [first, second] = diary.days;
      second.forEach(({ trip }, at) => (trip!.start = new Date(`${iso(trip!.start)}T${20 + at}:05Z`)));
      diary.write("Time", (it) => twelve(it.start));
      datesOnce(diary);
      const { start } = second[0].trip!;
      second[0].cells.Date = "";
      diary.answers.date_above = "no";
      if (diary.dice.chance(0.2)) return;
      if (diary.dice.chance(0.3)) return diary.write("Day", (it) => named(it.start, { weekday: "short" }));
      const signs = [{ Time: iso(start) }, { Miles: named(start, {}) }, {}];
      diary.insertAfter(first.at(-1)!, { cells: diary.dice.pick(signs) as Record<string, string> });
    },
  },
  "a night trip under an afternoon": {
    set(diary) {
      datesOnce(diary);
      const day = diary.days.at(-1)!;
      const last = day.at(-1)!;
      last.trip!.start = later(new Date(iso(last.trip!.start)), 26 * 60 + diary.dice.below(180));
      last.cells.Time = twelve(last.trip!.start);
      diary.answers.date_above = "no";
    },
  },
  "a corrected cell": {
    isAnswerable: true,
    set(diary) {
      if (diary.dice.chance(0.5)) ranges(diary);
      datesOnce(diary);
      const line = diary.dice.pick(diary.days)[0];
      const column = diary.dice.pick(["Date", "Date", "Time", "Base Pay"]);
      const right = line.cells[column];
      line.cells[column] = column === "Date" ? right.replace("2024", "2023") : right.replace(/[:.]/, "");
      diary.said.corrections = [[diary.rowOf(line), column, right]];
    },
  },
  "an app that is written only if it is not the usual one": {
    isAnswerable: true,
    set(diary) {
      diary.days.forEach(([{ trip }]) => (trip!.app = "lyft"));
      diary.write("App", (it) => (it.app === "lyft" ? "Lyft" : ""));
    },
  },
  "an app that is written only where a day begins": {
    isAnswerable: true,
    set(diary) {
      for (const day of diary.days) {
        const app = diary.dice.pick(["uber", "lyft"]);
        day.forEach(({ trip }) => (trip!.app = app));
      }
      diary.write("App", (it) => (diary.days.some(([{ trip }]) => trip === it) ? it.app : ""));
      delete diary.said.fields.platform;
      diary.answers.app_above = "yes";
    },
  },
  "the hour that the clock shows twice": {
    isAnswerable: true,
    set(diary) {
      const [first, second] = diary.lines;
      first.trip!.start = new Date("2024-11-03T01:05Z");
      second.trip!.start = later(first.trip!.start, first.trip!.minutes - 1 - diary.dice.below(5));
      diary.write("Date", (it) => iso(it.start));
      diary.write("Time", (it) => `${twelve(it.start)} ${it === second.trip ? "CST" : "CDT"}`);
      diary.answers.shared_time = "no";
    },
  },
  "money on a line of its own": {
    set(diary) {
      const [line, cents] = [anyLine(diary), extra(diary)];
      const heading = diary.dice.pick(["Cash tip", "Extra", "Notes", "Zork"]);
      const text = diary.dice.pick([dollars(cents), `$${cents / 100}`, `${cents / 100} cash`]);
      diary.write(heading, () => "");
      line.trip!.tip += cents;
      if (diary.dice.chance(0.2)) diary.titles.push(`Cash tips on top: $${cents / 100}`);
      else diary.insertAfter(line, { cells: { [heading]: text, ...(diary.dice.chance(0.3) && { Time: "cash" }) } });
    },
  },
  "a second order with no time": {
    set(diary) {
      diary.write("Store", () => "Taco Hut");
      const [first] = diary.lines;
      first.trip!.tip = 400;
      first.cells.Tip = "4.00";
      const cells = { ...first.cells, Time: "", Minutes: "", Miles: "", Store: diary.dice.pick(["Pie Shop", ""]) };
      diary.insertAfter(first, { cells, trip: { ...first.trip! } });
    },
  },
  "a second order that is like the first": {
    isAnswerable: true,
    set(diary) {
      const line = anyLine(diary);
      diary.insertAfter(line, { cells: { ...line.cells }, trip: { ...line.trip! } });
      Object.assign(diary.answers, { copies: "no", shared_time: "no" });
    },
  },
  "cash among the tips that the pay includes": {
    isAnswerable: true,
    set(diary) {
      const { trip } = anyLine(diary);
      trip!.tip = extra(diary);
      diary.drop("Base Pay");
      diary.write("Pay", (it) => dollars(it.pay + (it === trip ? 0 : it.tip)));
      diary.write("Tip", (it) => (it === trip ? `$${it.tip / 100} cash` : dollars(it.tip)));
      diary.say("pay_has_tips", "yes");
      diary.answers.cash_on_top = "yes";
    },
  },
  "a state that is not the city's": {
    set(diary) {
      diary.trips.forEach((it) => (it.city = "elsewhere"));
      diary.write("City", () => "Manhattan");
      const state = diary.dice.pick(["KS", "Kansas", "MT"]);
      diary.write("State", () => state);
    },
  },
  "a part of the date that is not the date's": {
    set(diary) {
      const [heading, part] = diary.dice.pick<[string, Intl.DateTimeFormatOptions]>([
        ["Month", { month: "long" }],
        ["Month", { month: "short" }],
        ["Weekday", { weekday: "long" }],
      ]);
      diary.write(heading, (it) => named(it.start, part));
      const { cells, trip } = anyLine(diary);
      cells.Date = diary.date(later(trip!.start, -31 * 1440));
    },
  },
  "an offset after AM or PM": {
    isAnswerable: true,
    set(diary) {
      const eastern = (it: Driven) => later(it.start, 60);
      diary.drop("Date", "Time");
      diary.write("Start", (it) => `${named(eastern(it), {})} ${twelve(eastern(it)).replace(" ", ":00 ")} -04:00`);
      diary.said.fields.duration_s = { column: "Minutes" };
      inChicago(diary);
    },
  },
  "a remark among names or ids": {
    set(diary) {
      const [{ trip }, cents] = [anyLine(diary), extra(diary)];
      const [heading, plain] = diary.dice.pick<[string, (trip: Driven) => string]>([
        ["Customer", (it) => ["Ann", "Bo", "Cy"][it.pay % 3]],
        ["Order ID", (it) => String(1000 + it.pay)],
      ]);
      const remark = diary.dice.pick([`(${cents / 100} extra)`, `(+ ${cents / 100} extra)`, `+${cents / 100}`]);
      diary.write(heading, (it) => (it === trip ? `${plain(it)} ${remark}` : plain(it)));
      trip!.tip += cents;
    },
  },
};

const FLAGS = [
  ["is_completed", "true", "false"],
  ["is_cancelled", "false", "true"],
];
