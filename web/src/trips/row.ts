// One row of an export, as a trip or as the reason why it is none: crates/trips/src/import/row.rs.

import type { Charter } from "../pool/charter.ts";
import { t, translated } from "../ui/language.ts";
import { amountIn, standIn } from "./amount.ts";
import {
  dateIn,
  isDateless,
  nearsChangeOfClocks,
  ownOffset,
  respelt,
  timestamp,
  wallSeconds,
  wallText,
} from "./clock.ts";
import { dateOrder } from "./guess.ts";
import { MOST_AT_ONCE } from "./plausible.ts";
import { type Field, type Recipe, answerTo, has, orderOf, renamed } from "./recipe.ts";
import { appIn, saidOfApp } from "./services.ts";
import { type Source, cellOf, columnIn, partsOf, sumOf, term } from "./source.ts";
import { asMeant } from "./swapped-dates.ts";
import { type Row, type Table, Unusable, attempt, checkWidth, find, orNaN } from "./table.ts";
import { addsUp } from "./totals.ts";
import { SERVICES, type Trip } from "./trip.ts";
import { firstHour, fromHour } from "./twelve-hours.ts";
import { isCompleted, isUndone, looks, namesOtherMoney, says, slug, usualName } from "./words.ts";

/** A clock of twelve hours shows a time again after so long. */
const HALF_DAY_S = 12 * 3600;

export type Schema = Pick<Charter, "cities" | "platforms" | "row">;

/** The values that a field may take, if it is a choice. */
export const choicesOf = (field: Field, { cities, platforms }: Schema): string[] | undefined =>
  ({ city: cities, platform: platforms, service: SERVICES })[field as string];

/** A reason begins with the column that it is about. */
function about<T>(column: string, read: () => T): T {
  const value = attempt(read);
  if (value instanceof Unusable) throw new Unusable(`${column}: ${value.message}`);
  return value;
}

export class Reader {
  constructor(
    private readonly table: Table,
    private readonly row: Row,
    private readonly recipe: Recipe,
    private readonly schema: Schema,
    private readonly strangers: Map<string, Field>,
  ) {}

  trip(): Trip {
    checkWidth(this.table, this.row);
    this.checkIsTrip();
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

  /** The seconds from a trip's start to the row's other times that could be taken for it. */
  otherStarts(start: string): number[] {
    const own = columnIn(this.recipe.fields.started_at!, this.table, this.row);
    const others = (this.recipe.other_starts ?? []).filter((it) => it !== own && this.cell(it));
    const times = others.map((it) => orNaN(() => wallSeconds(this.moment(this.cell(it)!, {}))));
    return times.filter((it) => !isNaN(it)).map((it) => it - wallSeconds(start));
  }

  private checkIsTrip() {
    const { fields, count_column, shift_columns } = this.recipe;
    for (const { column, allowed, otherwise } of this.recipe.checks ?? []) {
      const cell = this.cell(column);
      if (cell !== undefined && !allowed.includes(cell.toLowerCase())) throw new Unusable(translated(otherwise));
    }
    const status = (text: string, { column }: Source) => {
      const isDone = isCompleted(column, renamed(this.recipe, text));
      if (isDone === undefined) throw new Unusable(t('it is not known whether "{0}" means completed', text));
      return isDone;
    };
    if (has(this.recipe, "status") && !this.field("status", status))
      throw new Unusable(t("the trip was not completed"));
    const count = this.cell(count_column);
    const isShifts = (source: Source | undefined, at: number) =>
      source && this.text(source) === (this.cell(shift_columns![at]) || undefined);
    const fillsShift = shift_columns && [fields.started_at, fields.ended_at].every(isShifts);
    if (fillsShift || (count && orNaN(() => standIn(count, "count")) > MOST_AT_ONCE))
      throw new Unusable(t("it is a shift, and not one trip"));
  }

  private cell(column?: string): string | undefined {
    return column === undefined ? undefined : this.row.cells[find(this.table, column)];
  }

  private text(source: Source): string {
    const { by_app, words, unmatched } = source;
    const value = (by_app && saidOfApp(source, appIn(this.table, this.recipe, this.row))) ?? source.value;
    const cell = cellOf(source, this.table, this.row);
    const meaning = words?.find(([word]) => cell.toLowerCase().includes(word))?.[1];
    return meaning ?? (cell === "" ? value : unmatched) ?? cell;
  }

  private isInDollars(): boolean {
    const money = Object.entries(this.recipe.fields).filter(([name, it]) => it && name.endsWith("_cents"));
    const isOther = money
      .flatMap(([, source]) => partsOf(source))
      .some((source) => namesOtherMoney(`${source.column ?? ""} ${this.text(source)}`));
    return !isOther && this.text(this.recipe.fields.currency!).toLowerCase() === "usd";
  }

  /** Reads a field that must not be empty. */
  private field<T>(name: Field, read: (text: string, source: Source) => T): T {
    const source = this.recipe.fields[name]!;
    return about(columnIn(source, this.table, this.row) ?? name, () => {
      const text = this.text(source);
      if (text === "") throw new Unusable(t("it is empty"));
      return read(text, source);
    });
  }

  private basePay(): number {
    let pay = this.number("base_pay_cents");
    if (this.recipe.is_overruled && addsUp(this.table, this.recipe, this.row)) return pay;
    const included = (name: Field) =>
      this.field(name, (text, source) => this.ranged(name, this.ownAmount(name, text, source), text));
    if (answerTo(this.recipe, "pay_has_tips")) pay -= included("tip_cents");
    if (pay < 0) throw new Unusable(t("its tip is more than the pay that includes it"));
    if (answerTo(this.recipe, "pay_has_bonus")) pay -= included("bonus_cents");
    if (pay < 0) throw new Unusable(t("its bonus is more than the pay that includes it"));
    return pay;
  }

  private start(): string {
    return this.field("started_at", (text, source) => {
      if (source.has_half_days && firstHour(this.recipe) === undefined && looks(text, "no_half_day"))
        throw new Unusable(t('"{0}" has no AM or PM, though other times have', text));
      const time = this.moment(text, source);
      this.checkDate(text, time);
      this.within(Number(time.slice(0, 4)), "year", text);
      return time;
    });
  }

  /** A start that has a date of its own must be on the row's, or in the night that follows. */
  private checkDate(text: string, start: string) {
    const date = cellOf(this.recipe.fields.started_on, this.table, this.row);
    if (!date || isDateless(text)) return;
    // A time with an offset may have been dated in another zone.
    const [from, until] = ownOffset(text) === undefined ? [-12, 18] : [-36, 36];
    const hours = (wallSeconds(start) - orNaN(() => wallSeconds(this.moment("12:00 PM", {})))) / 3600;
    // It may lack its year, or only count the days.
    const days = [0, 6].map((hours) => new Date(1000 * (wallSeconds(start) - 3600 * hours)).getUTCDate());
    const isDate = [" 2024", "/2024"].some((year) => looks(respelt(date + year), "date"));
    const hasDay = !isUndone(date) && (!isDate || date.match(/\d+/g)?.some((it) => days.includes(+it)));
    if (isNaN(hours) ? !hasDay : hours < from || hours >= until)
      throw new Unusable(t('"{0}" is not on the date of its row, {1}', text, date));
  }

  /** A dated time of the row's, on the day that the driver means. */
  private onItsDay(text: string, source: Source, utc?: string): string {
    const isOfNext = this.recipe.next_day_rows?.has(this.row.place.row) && ownOffset(text) === undefined;
    return isOfNext ? this.time(this.dayAfter(text), source) : this.time(text, source, utc);
  }

  /** The driver's clock may have skipped that time on the day before, so their zone is left out of it. */
  private dayAfter(text: string): string {
    const zone = ownOffset(text) === undefined ? "UTC" : undefined;
    return wallText(wallSeconds(timestamp(text, orderOf(this.recipe), undefined, zone)) + 2 * HALF_DAY_S);
  }

  /** A time, on the row's date unless it has its own. */
  private moment(cell: string, source: Source): string {
    const written = asMeant(this.recipe, cell);
    const first = firstHour(this.recipe);
    const text = first === undefined ? written : fromHour(written, first);
    const utc = this.cell(source.utc_column) || undefined;
    if (!has(this.recipe, "started_on") || !isDateless(text)) return this.onItsDay(text, source, utc);
    const whole = this.field("started_on", (date, dates) => {
      if (!cellOf(dates, this.table, this.row) && dateOrder([date]) === "")
        throw new Unusable(t('"{0}" could be two dates. Write it as 2024-03-01', date));
      return `${dateIn(asMeant(this.recipe, date))} ${text}`;
    });
    return this.onItsDay(whole, source, utc);
  }

  private time(text: string, { column = "" }: Source, utc?: string): string {
    const { started_at } = this.recipe.fields;
    const [zone, offset] = [this.cell(started_at?.zone_column) || started_at?.zone, ownOffset(text)];
    // Nobody who is paid in dollars has a clock that shows UTC.
    if (offset === 0 && (utc ?? zone) === undefined && !this.recipe.own_columns)
      throw new Unusable(t('"{0}" is in UTC, and the time zone is not known', text));
    if (offset === undefined && says(column, "utc"))
      throw new Unusable(t('"{0}" is not the time on your clock. If it is in UTC, put a Z after it', text));
    return timestamp(text, orderOf(this.recipe), utc, zone);
  }

  private duration(start: string): number {
    const { duration_s, added_s, ended_at } = this.recipe.fields;
    // An end gives all of the length, so it outranks a guessed duration.
    const isGiven = duration_s?.is_told || (has(this.recipe, "duration_s") && !cellOf(ended_at, this.table, this.row));
    const added = added_s && (isGiven || added_s.is_told) ? this.added(added_s) : 0;
    return this.field(isGiven ? "duration_s" : "ended_at", (text, source) => {
      const seconds = isGiven ? this.amount("duration_s", text, source) : this.until(start, text, source);
      const held = isGiven ? 0 : Math.min(this.heldPickup(seconds), added);
      return this.within(seconds + added - held, "duration", text);
    });
  }

  /** The added drive to the pickup, if it already lies between the start and the end. */
  private heldPickup(span: number): number {
    const { duration_s, added_s, started_at } = this.recipe.fields;
    const drives = partsOf(added_s).filter((it) => says(it.column, "approach"));
    const drive = drives.reduce((sum, it) => sum + (orNaN(() => term(it, this.table, this.row, "added_s")) || 0), 0);
    if (drive <= 0 || drive >= span) return 0;
    const length = sumOf(duration_s, this.table, this.row, "duration_s");
    const hasRoom = !says(started_at?.column, "approach") && length > 0 && 4 * (span - length) >= 3 * drive;
    return says(started_at?.column, "accepted") || hasRoom ? drive : 0;
  }

  private added(source: Source): number {
    if (this.text(source) === "") return this.withParts("added_s", 0, source);
    return this.field("added_s", (text) => this.amount("added_s", text, source));
  }

  /** An end without a date is the next time that the clock shows it. */
  private until(start: string, cell: string, source: Source): number {
    const written = asMeant(this.recipe, cell);
    const end = firstHour(this.recipe) === undefined ? written : fromHour(written, Number(start.slice(11, 13)));
    const seconds = (time: string) => Math.floor(Date.parse(time) / 1000);
    const since = (text: string) => seconds(this.time(text, source)) - seconds(start);
    const [isDated, began] = [!isDateless(end), wallSeconds(start)];
    const mayBeOvernight = isDated && answerTo(this.recipe, "next_day") && !(orNaN(() => since(end)) >= 0);
    const today = mayBeOvernight ? 0 : since(isDated ? end : `${start.slice(0, 10)} ${end}`);
    const tomorrow = new Date(Date.parse(start.slice(0, 10)) + 86_400_000).toISOString().slice(0, 10);
    let length = Math.max(0, isDated || today >= 0 ? today : since(`${tomorrow} ${end}`));
    if (mayBeOvernight) {
      const overnight = since(this.dayAfter(end));
      if (overnight > 0 && overnight < HALF_DAY_S) length = overnight;
    }
    if (!isDated && length >= HALF_DAY_S)
      throw new Unusable(t('"{0}" is 12 hours or more after the start. Add AM or PM, or a date', end));
    // In November the clock shows one hour twice.
    if (start.slice(5, 7) >= "10" && ownOffset(end) === undefined && nearsChangeOfClocks(began, began + length))
      throw new Unusable(t("the clocks changed that night, so its length is not known"));
    return length;
  }

  private choice(name: Field): string {
    return this.field(name, (text) => {
      const ours = renamed(this.recipe, text);
      const found = [ours, slug(ours), usualName(name, ours) ?? ""].find((wanted) =>
        choicesOf(name, this.schema)?.includes(wanted),
      );
      if (ours !== text || !found) this.strangers.set(text, name);
      if (!found) throw new Unusable(t('the cooperative does not list "{0}"', text));
      return found;
    });
  }

  private number(name: Field): number {
    return this.field(name, (text, source) => this.ranged(name, this.amount(name, text, source), text));
  }

  private ranged(name: Field, value: number, text: string): number {
    return this.within(value, name.replace(/_[a-z]+$/, ""), text);
  }

  private amount(name: Field, text: string, source: Source): number {
    return this.withParts(name, this.ownAmount(name, text, source), source);
  }

  private ownAmount(name: Field, text: string, source: Source): number {
    const unit = this.cell(source.unit_column) ?? source.unit;
    return cellOf(source, this.table, this.row) ? amountIn(this.table, text, name, unit) : standIn(text, name);
  }

  private withParts(name: Field, own: number, { plus = [] }: Source): number {
    const sum = plus.reduce(
      (sum, part) => sum + about(part.column!, () => term(part, this.table, this.row, name)),
      own,
    );
    if (sum < 0) throw new Unusable(t("it comes to less than nothing"));
    return sum;
  }

  private within(value: number, attribute: string, text: string): number {
    const { min, max } = this.schema.row.attributes.find(({ name }) => name === attribute)!;
    if (min <= value && value <= max) return value;
    throw new Unusable(
      value < min ? t('"{0}" is less than the pool takes', text) : t('"{0}" is more than the pool takes', text),
    );
  }
}
