// Each row of an export, as a trip or as the reason why it is none: crates/trips/src/import/row.rs.

import type { Charter } from "../pool/charter.ts";
import { t, translated } from "../ui/language.ts";
import { amountIn, standIn } from "./amount.ts";
import { type Order, nearsChangeOfClocks, ownOffset, timestamp, wallSeconds } from "./clock.ts";
import type { Export, Skipped } from "./export.ts";
import { namesOtherMoney, namesUtc } from "./guess.ts";
import { doubt } from "./plausible.ts";
import type { Field, Recipe, Source } from "./recipe.ts";
import { type Row, type Table, Unusable, attempt, checkSingle, checkWidth, find } from "./table.ts";
import { SERVICES, type Trip } from "./trip.ts";
import { type Sums, total } from "./uber/payments.ts";

const TIME_OF_DAY = /^\d\d?:/;
/** A clock of twelve hours shows a time again after so long. */
const HALF_DAY_S = 12 * 3600;

type Schema = Pick<Charter, "cities" | "platforms" | "row">;

export interface Imported {
  trips: Trip[];
  skipped: Skipped[];
  /** Why none of it may be sent. There are then no trips. */
  refusal?: string;
  /** The export's payments: all of them, and those behind these trips. */
  payments?: { all: Sums; imported: Sums };
  /** The file's names that the cooperative does not list, each with its field. The driver may rename them. */
  strangers: Map<string, Field>;
}

/** The values that a field may take, if it is a choice. */
export const choicesOf = (field: Field, { cities, platforms }: Schema): string[] | undefined =>
  ({ city: cities, platform: platforms, service: SERVICES })[field as string];

/** The recipe must lack no field. */
export function importTrips({ table, payments, ...rest }: Export, recipe: Recipe, schema: Schema): Imported {
  const strangers: Imported["strangers"] = new Map();
  const columns = Object.keys(recipe.fields)
    .sort()
    .flatMap((field) => recipe.fields[field as Field]?.column ?? []);
  const repeated = attempt(() => columns.forEach((column) => checkSingle(table, column)));
  if (repeated instanceof Unusable) return { trips: [], skipped: [], strangers, refusal: repeated.message };
  const seen = new Set<string>();
  const readRow = (row: Row, at: number): Trip => {
    const trip = new Reader(table, row, recipe, schema, strangers).trip();
    if (seen.size === seen.add(JSON.stringify(trip)).size) throw new Unusable(t("it repeats another row"));
    // A trip that rests on the driver's word may come again with another word, and so is known by its time.
    const [stated, span] = [new Reader(table, row, rest.recipe, schema, new Map()), rest.spans?.[at]];
    if (recipe.own_columns && JSON.stringify(attempt(() => stated.trip())) === JSON.stringify(trip)) return trip;
    return {
      ...trip,
      span_s: span?.seconds ?? trip.duration_s,
      ...(span?.shortestLeg !== undefined && { shortest_leg_s: span.shortestLeg }),
      is_platform_told: stated.platform() !== trip.platform,
    };
  };
  const read = table.rows.map((row, at) => attempt(() => readRow(row, at)));
  const trips = read.filter((it): it is Trip => !(it instanceof Unusable));
  const placesOf = (at: number) => rest.spans?.[at].places ?? [table.rows[at].place];
  const refused = read.flatMap((it, at) =>
    it instanceof Unusable ? placesOf(at).map((place) => ({ ...place, reason: it.message })) : [],
  );
  const skipped = [...rest.skipped, ...refused].sort((a, b) =>
    a.file === b.file ? a.row - b.row : a.file < b.file ? -1 : 1,
  );
  const refusal = doubt(trips);
  if (refusal) return { trips: [], skipped, strangers, refusal };
  const used = payments?.byRow.filter((_, at) => !(read[at] instanceof Unusable)) ?? [];
  return { trips, skipped, strangers, payments: payments && { all: payments.all, imported: total(used) } };
}

class Reader {
  constructor(
    private readonly table: Table,
    private readonly row: Row,
    private readonly recipe: Recipe,
    private readonly schema: Schema,
    private readonly strangers: Imported["strangers"],
  ) {}

  trip(): Trip {
    checkWidth(this.table, this.row);
    for (const { column, allowed, otherwise } of this.recipe.checks ?? []) {
      const cell = this.cell(column);
      if (cell !== undefined && !allowed.includes(cell.toLowerCase())) throw new Unusable(translated(otherwise));
    }
    if (!this.isInDollars()) throw new Unusable(t("the pay is not in US dollars"));
    const started_at = this.start();
    return {
      started_at,
      city: this.choice("city"),
      platform: this.choice("platform"),
      service: this.choice("service"),
      duration_s: this.duration(started_at),
      wait_s: this.number("wait_s"),
      distance_m: this.number("distance_m"),
      base_pay_cents: this.basePay(),
      tip_cents: this.number("tip_cents"),
      bonus_cents: this.number("bonus_cents"),
      rider_fare_cents: this.text(this.recipe.fields.rider_fare_cents!) ? this.number("rider_fare_cents") : null,
      surge_pct: this.number("surge_pct"),
    };
  }

  /** Where the recipe gives one, whatever else it lacks. */
  platform(): string | undefined {
    const found = this.recipe.fields.platform && attempt(() => this.choice("platform"));
    return found instanceof Unusable ? undefined : found;
  }

  private cell(column?: string): string | undefined {
    return column === undefined ? undefined : this.row.cells[find(this.table, column)];
  }

  private text({ column, value, words, unmatched }: Source): string {
    const cell = this.cell(column) ?? "";
    const meaning = words?.find(([word]) => cell.toLowerCase().includes(word))?.[1];
    return meaning ?? (cell === "" ? value : unmatched) ?? cell;
  }

  private isInDollars(): boolean {
    const money = Object.entries(this.recipe.fields).filter(([name, it]) => it && name.endsWith("_cents"));
    const isOther = money.some(([, source]) => namesOtherMoney(`${source.column ?? ""} ${this.text(source)}`));
    return !isOther && this.text(this.recipe.fields.currency!).toLowerCase() === "usd";
  }

  /** Reads a field that must not be empty. A reason begins with the column that it is about. */
  private field<T>(name: Field, read: (text: string, source: Source) => T): T {
    const source = this.recipe.fields[name]!;
    try {
      const text = this.text(source);
      if (text === "") throw new Unusable(t("it is empty"));
      return read(text, source);
    } catch (error) {
      throw error instanceof Unusable ? new Unusable(`${source.column ?? name}: ${error.message}`) : error;
    }
  }

  private basePay(): number {
    const pay = this.number("base_pay_cents");
    const tip = this.recipe.fields.pay_has_tips?.value === "yes" ? this.number("tip_cents") : 0;
    if (tip > pay) throw new Unusable(t("its tip is more than the pay that includes it"));
    return pay - tip;
  }

  private start(): string {
    return this.field("started_at", (text, source) => {
      const date = this.cell(this.recipe.fields.started_on?.column);
      const whole = date && TIME_OF_DAY.test(text) ? `${date.split(/[T ]/)[0]} ${text}` : text;
      const time = this.time(whole, source, this.cell(source.utc_column) || undefined);
      this.within(Number(time.slice(0, 4)), "year", text);
      return time;
    });
  }

  private time(text: string, { column = "" }: Source, utc?: string): string {
    const { started_at, started_on } = this.recipe.fields;
    const isSaid = (order: Order) => [started_at?.unit, started_on?.unit].includes(order);
    const order = (["day-first", "year-first"] as const).find(isSaid) ?? "month-first";
    const [zone, offset] = [this.cell(started_at?.zone_column) || started_at?.zone, ownOffset(text)];
    // Nobody who is paid in dollars has a clock that shows UTC.
    if (offset === 0 && (utc ?? zone) === undefined && !this.recipe.own_columns)
      throw new Unusable(t('"{0}" is in UTC, and the time zone is not known', text));
    if (offset === undefined && namesUtc(column))
      throw new Unusable(t('"{0}" is not the time on your clock. If it is in UTC, put a Z after it', text));
    return timestamp(text, order, utc, zone);
  }

  private duration(start: string): number {
    const { duration_s, added_s, ended_at } = this.recipe.fields;
    // An end gives all of the length, so it outranks a guessed duration and what was guessed as to be added to that.
    const isMapped = duration_s?.column !== undefined && !duration_s.guessed;
    const hasDuration = (duration_s?.column ?? duration_s?.value) !== undefined;
    const isGiven = isMapped || (hasDuration && !this.cell(ended_at?.column));
    const isAdded = added_s && (isGiven || !added_s.guessed) && this.text(added_s);
    const added = isAdded ? this.field("added_s", (text, it) => this.amount("added_s", text, it)) : 0;
    return this.field(isGiven ? "duration_s" : "ended_at", (text, source) => {
      const seconds = isGiven ? this.amount("duration_s", text, source) : this.until(start, text, source);
      return this.within(seconds + added, "duration", text);
    });
  }

  /** An end without a date is the next time that the clock shows it. */
  private until(start: string, end: string, source: Source): number {
    const seconds = (time: string) => Math.floor(Date.parse(time) / 1000);
    const since = (text: string) => seconds(this.time(text, source)) - seconds(start);
    const [isDated, began] = [!TIME_OF_DAY.test(end), wallSeconds(start)];
    const today = since(isDated ? end : `${start.slice(0, 10)} ${end}`);
    const tomorrow = new Date(Date.parse(start.slice(0, 10)) + 86_400_000).toISOString().slice(0, 10);
    const length = Math.max(0, isDated || today >= 0 ? today : since(`${tomorrow} ${end}`));
    if (!isDated && length >= HALF_DAY_S)
      throw new Unusable(t('"{0}" is 12 hours or more after the start. Add AM or PM, or a date', end));
    // In November the clock shows one hour twice.
    if (start.slice(5, 7) >= "10" && ownOffset(end) === undefined && nearsChangeOfClocks(began, began + length))
      throw new Unusable(t("the clocks changed that night, so its length is not known"));
    return length;
  }

  private choice(name: Field): string {
    return this.field(name, (text) => {
      const { renames = {} } = this.recipe;
      const renamed = Object.hasOwn(renames, text) ? renames[text] : text;
      const found = [renamed, slug(renamed)].find((wanted) => choicesOf(name, this.schema)?.includes(wanted));
      if (renamed !== text || !found) this.strangers.set(text, name);
      if (!found) throw new Unusable(t('the cooperative does not list "{0}"', text));
      return found;
    });
  }

  private number(name: Field): number {
    return this.field(name, (text, source) =>
      this.within(this.amount(name, text, source), name.replace(/_[a-z]+$/, ""), text),
    );
  }

  private amount(name: Field, text: string, { column, unit, unit_column }: Source): number {
    return this.cell(column) ? amountIn(this.table, text, name, this.cell(unit_column) ?? unit) : standIn(text, name);
  }

  private within(value: number, attribute: string, text: string): number {
    const { min, max } = this.schema.row.attributes.find(({ name }) => name === attribute)!;
    if (min <= value && value <= max) return value;
    throw new Unusable(
      value < min ? t('"{0}" is less than the pool takes', text) : t('"{0}" is more than the pool takes', text),
    );
  }
}

const slug = (name: string) => (name.toLowerCase().match(/[\p{L}\p{N}]+/gu) ?? []).join("-");
