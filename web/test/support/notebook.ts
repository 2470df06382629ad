// Known work, written down in one of the many ways in which drivers do, with what its driver would say if asked.
// Half of the words are made up, so that no list can have them.

import type { Told } from "../../src/trips/said.ts";
import type { Dice } from "./dice.ts";

/** An offer in June 2024, or the sum of several. */
export interface Offer {
  day: number;
  /** Minutes since midnight. */
  start: number;
  end: number;
  /** Of a mile. */
  tenths: number;
  pay: number;
  tip: number;
  cash: number;
  isTaken: boolean;
}

export interface Column {
  heading: string;
  cell(offer: Offer): string;
  /** Whether a row of totals fills it. */
  isSummed?: boolean;
}

const FIRST_HOUR = 9;
const DOLLARS = { unit: "dollars" };

export const two = (number: number) => String(number).padStart(2, "0");
const colon = (minutes: number) => `${Math.floor(minutes / 60)}:${two(minutes % 60)}`;
const dial = (minutes: number) => colon(((minutes - 60) % 720) + 60);
const CLOCKS: ((minutes: number) => string)[] = [
  colon,
  dial,
  (it) => colon(it).padStart(5, "0"),
  (it) => dial(it).padStart(5, "0"),
  (it) => `${dial(it)} ${it < 720 ? "AM" : "PM"}`,
  (it) => (it % 2 ? dial(it) : colon(it)),
];

export class Notebook {
  readonly offers: Offer[] = [];
  readonly columns: Column[] = [];
  /** The answer to each question about a field. */
  readonly fields: Record<string, Told> = {};
  /** The answer to each question about a column. Any other is to be ignored. */
  readonly uses = new Map<string, [string, Told]>();
  /** Whether each status means a completed trip. */
  readonly statuses = new Map<string, boolean>();
  private readonly isForeign: boolean;

  constructor(private readonly dice: Dice) {
    this.isForeign = dice.chance(0.3);
    const said = { city: "chicago", platform: "lyft", service: "ride", currency: "usd", clock: `from-${FIRST_HOUR}am` };
    for (const [field, value] of Object.entries(said)) this.fields[field] = { value };
    const first = 1 + dice.below(25);
    for (let day = first, last = first + dice.below(3); day <= last; day++) this.work(day);
    this.times();
    const miles = ({ tenths }: Offer) => (tenths / 10).toFixed(1);
    this.give("distance_m", this.column("Miles", miles, true), { unit: "miles" });
    this.money();
    if (dice.chance(0.2)) this.column("Hour", ({ start }) => String(Math.floor(start / 60)));
    if (dice.chance(0.2)) this.column(this.word("Rating"), ({ pay }) => String(1 + (pay % 5)));
  }

  /** One of some words, or one that no language has. */
  word(...known: string[]): string {
    if (known.length > 0 && this.dice.chance(0.5)) return this.dice.pick(known);
    const syllable = () => this.dice.pick([..."aeiouä"]) + this.dice.pick([..."bgjkvxz"]);
    return `Z${syllable()}${syllable()}${syllable()}${syllable()}`;
  }

  /** Adds a column by which the offers that were taken differ from the rest. */
  markInColumn() {
    const [taken, declined] = this.dice.pick([
      [this.word("Delivered"), this.word("Declined")],
      ["✓", "X"],
      ["x", ""],
      ["", "x"],
      ["no", "yes"],
      ["1", "0"],
      ["0", "1"],
      ["", this.word()],
      ["", "8:59 PM"],
    ]);
    const heading = this.column(this.word("Status", "Notes"), (it) => (it.isTaken ? taken : declined));
    this.give("status", heading);
    this.statuses.set(taken, true).set(declined, false);
  }

  private work(day: number) {
    const { dice } = this;
    let start = 60 * FIRST_HOUR + dice.below(420);
    for (let left = 2 + dice.below(4); left > 0; left--) {
      const minutes = 12 + dice.below(28);
      const [tip, cash] = [0.6, 0.3].map((often) => (dice.chance(often) ? 50 * (2 + dice.below(6)) : 0));
      const [tenths, pay] = [2 * minutes + dice.below(20), 300 + 20 * minutes + 4 * dice.below(75)];
      this.offers.push({ day, start, end: start + minutes, tenths, pay, tip, cash, isTaken: true });
      start += minutes + dice.below(15);
    }
  }

  private times() {
    const [unit, date] = this.dice.pick<[string | undefined, (offer: Offer) => string]>([
      [undefined, ({ day }) => `June ${day} 2024`],
      ["month-first", ({ day }) => `6/${day}/2024`],
      ["day-first", ({ day }) => `${two(day)}/06/2024`],
    ]);
    const [clock, zone] = [this.dice.pick(CLOCKS), "America/Chicago"];
    const start = (it: Offer) => clock(it.start);
    if (this.dice.chance(0.7)) {
      this.give("started_on", this.column("Date", date), { unit });
      this.give("started_at", this.column("Start", start), { zone });
    } else {
      const both = (it: Offer) => `${date(it)} ${start(it)}`;
      this.give("started_at", this.column("Start", both), { zone, unit });
    }
    const [heading, lengthUnit, length] = this.dice.pick<[string, string, (minutes: number) => string]>([
      ["Minutes", "minutes", String],
      ["Minutes", "h:mm", colon],
      ["Duration", "h:mm", colon],
      ["Duration", "m:ss", (it) => `${it}:00`],
      ["Duration", "minutes", (it) => `${it} min`],
      ["Duration", "seconds", (it) => String(60 * it)],
    ]);
    const lengths = this.column(heading, (it) => length(it.end - it.start));
    this.give("duration_s", lengths, { unit: lengthUnit });
    // The last minutes of some drivers' trips come after what they note as the end.
    const early = this.dice.pick([0, 6]);
    if (this.dice.chance(0.3)) this.column("Dropoff", (it) => clock(it.end - early));
  }

  private money() {
    const [sign, nothing] = [this.dice.pick(["", "$"]), this.dice.pick(["", "0", "-"])];
    const column = (heading: string, cents: (offer: Offer) => number) =>
      this.column(heading, (it) => (cents(it) ? sign + (cents(it) / 100).toFixed(2) : nothing), true);
    const [hasTips, isGross] = [this.dice.chance(0.3), this.dice.chance(0.2)];
    const pay = column("Earnings", (it) => it.pay + (hasTips ? it.tip : 0) + (isGross ? it.pay / 4 : 0));
    const tips = column(this.word("Tip"), (it) => it.tip);
    this.give("base_pay_cents", pay, DOLLARS);
    this.give("tip_cents", tips, DOLLARS);
    this.fields.pay_has_tips = { value: hasTips ? "yes" : "no" };
    if (isGross) {
      const cut = column(this.word("Commission (20%)"), (it) => it.pay / 4);
      this.uses.set(cut, ["base_pay_cents", { plus: [{ column: cut, ...DOLLARS, is_subtracted: true }] }]);
    }
    if (this.dice.chance(0.6)) return this.offers.forEach((it) => (it.cash = 0));
    const cash = column(this.word("Cash"), (it) => it.cash);
    this.uses.set(cash, ["tip_cents", { plus: [{ column: cash, ...DOLLARS }] }]);
  }

  private column(english: string, cell: Column["cell"], isSummed?: boolean): string {
    const heading = this.isForeign ? this.word() : english;
    this.columns.push({ heading, cell, isSummed });
    return heading;
  }

  private give(field: string, column: string, rest: Told = {}) {
    this.fields[field] = { column, ...JSON.parse(JSON.stringify(rest)) };
    this.uses.set(column, [field, this.fields[field]]);
  }
}
