// The columns that a recipe does not read, and that could change a trip: crates/trips/src/import/unused.rs.

import { amountIn, ownParts, unitCalled } from "./amount.ts";
import { respelt, timeOfDay } from "./clock.ts";
import { sourceOf } from "./guess.ts";
import { type Field, type Recipe, isOutranked, sourcesOf } from "./recipe.ts";
import { cellOf, columnsOf, sumOf } from "./source.ts";
import { type Row, type Table, cellAt, filled, orNaN } from "./table.ts";
import { type Look, type Saying, isCompleted, isRate, looks, most, namesOtherMoney, says, usualName } from "./words.ts";

const DAY_S = 86_400;
const SLACK_S = 90;
const MOST_STATUSES = 8;

/** A column that the driver must use or ignore, the field that it most likely belongs to, and one of its cells. */
export interface Question {
  column: string;
  field: Field;
  sample: string;
}

export function questions(table: Table, recipe: Recipe): Question[] {
  const sources = sourcesOf(recipe).filter(([field]) => !isOutranked(recipe, table, field));
  const read = sources.flatMap(([, source]) => [...columnsOf(source), ...(source.candidates ?? [])]);
  const checked = (recipe.checks ?? []).map(({ column }) => column);
  const settled = new Set([...read, ...checked, ...(recipe.ignored ?? [])].map((it) => it.toLowerCase()));
  const unused = table.header.filter((it) => settled.size < settled.add(it.toLowerCase()).size);
  const asked = new RegExp(recipe.asked ?? "");
  return unused
    .filter((it) => asked.test(it))
    .flatMap((heading) => {
      const cells = filled(table, heading);
      const column = new Column(table, recipe, heading, cells);
      const field = column.choice() ?? column.figure() ?? (column.sortsRows() ? "status" : undefined);
      const telling = cells.find((it) => looks(it, "undone") || (looks(it, "digit") && !looks(it, "zero")));
      return field && cells.length > 0 ? [{ column: heading, field, sample: telling ?? cells[0] }] : [];
    });
}

class Column {
  constructor(
    private readonly table: Table,
    private readonly recipe: Recipe,
    private readonly heading: string,
    private readonly cells: string[],
  ) {}

  /** The field, if it looks like a status, a service, a platform or a city. */
  choice(): Field | undefined {
    const { heading, cells } = this;
    const isFlag = (cell: string) => !looks(cell, "digit") || isCompleted(heading, cell) !== undefined;
    const isFull = cells.length === this.table.rows.length || this.says("undone");
    const areCompleted = () => isFull && cells.every((it) => isCompleted(heading, it));
    if (
      (this.says("status") && most(cells, isFlag) && !areCompleted()) ||
      (this.any("undone") && !this.columnOf("status")) ||
      cells.some((it) => usualName("status", it) === "not-completed")
    )
      return "status";
    const isNamed = (field: Field) =>
      field === "service" && this.says(field) && !most(cells, (it) => looks(it, "digit"));
    // A pickup may well be in another city than the market's.
    const fits = (field: Field) =>
      field === "city"
        ? most(cells, (it) => usualName(field, it))
        : isNamed(field) || cells.some((it) => usualName(field, it));
    return (["platform", "service", "city"] as const).find((field) => !this.columnOf(field) && fits(field));
  }

  /** The field, if it looks like money or time, or has numbers that nothing explains. */
  figure(): Field | undefined {
    const { heading, cells } = this;
    const isLabel = (this.says("label") || heading.endsWith("#")) && !this.any("dollars");
    const isForeign = namesOtherMoney(heading) && (this.says("money") || this.says("total"));
    if (isLabel || isForeign || isRate(heading) || cells.every((it) => looks(it, "zero"))) return undefined;
    const money = this.says("tip_cents") ? "tip_cents" : this.says("incentive") ? "bonus_cents" : "base_pay_cents";
    if (this.any("dollars")) return money;
    if (this.says("zone") || most(cells, (it) => looks(it, "of_a_time"))) return "started_at";
    if (most(cells, (it) => looks(respelt(it), "date"))) return this.repeatsTheDate() ? undefined : "started_on";
    if (most(cells, (it) => !isNaN(timeOfDay(it)))) {
      if (this.isGuessedFor("duration_s") || this.isGuessedFor("added_s"))
        return this.isLengthCounted() ? undefined : "added_s";
      if (this.isTimeWithinTrips()) return undefined;
      return this.columnOf("ended_at") ? "started_at" : "ended_at";
    }
    if (this.says("money") && this.any("digit")) return money;
    if ((this.says("length") && this.any("digit")) || (this.hasUnitsOf("added_s") && !this.says("harmless")))
      return this.isLengthCounted() ? undefined : "added_s";
    const isWhole = (this.says("numbering") || this.says("count")) && !this.any("fraction");
    const isKnown = isWhole || this.says("harmless") || this.hasUnitsOf("distance_m");
    const hasNumbers = !most(cells, (it) => !looks(it, "number"));
    return hasNumbers && !isKnown && !this.countsRows() ? money : undefined;
  }

  /** Whether it sorts a driver's own rows by a few words, which may be their way to mark an offer that they did not take. */
  sortsRows(): boolean {
    const isExplained = (["describes", "label", "numbering", "harmless", "money"] as const).some(this.says);
    if (!this.recipe.guessed || this.columnOf("status") || isExplained) return false;
    const { size } = new Set(this.table.rows.map((row) => cellAt(this.table, row, this.heading).toLowerCase()));
    return !most(this.cells, (it) => looks(it, "digit")) && size >= 2 && size <= MOST_STATUSES;
  }

  private says = (what: Saying) => says(this.heading, what);

  private any = (what: Look) => this.cells.some((cell) => looks(cell, what));

  private columnOf = (field: Field) => this.recipe.fields[field]?.column;

  private cellOf = (field: Field, row: Row) => cellOf(this.recipe.fields[field], this.table, row);

  private isGuessedFor = (field: Field) => columnsOf(this.recipe.fields[field]).includes(this.heading);

  private hasUnitsOf = (field: Field) =>
    most(this.cells, (cell) => unitCalled(field, ownParts(cell, field)?.[0][1] ?? ""));

  /** Whether it numbers the rows, under no heading, as pandas and R do. */
  private countsRows = () =>
    this.heading === "column 1" && [0, 1].some((first) => this.cells.every((cell, at) => cell === String(first + at)));

  /** Whether over half of the rows that fill it pass. */
  private mostly(passes: (row: Row, cell: string) => boolean): boolean {
    const own = (row: Row) => cellAt(this.table, row, this.heading);
    return most(this.table.rows.filter(own), (row) => passes(row, own(row)));
  }

  private repeatsTheDate(): boolean {
    const field = this.recipe.fields.started_on ? "started_on" : "started_at";
    return this.mostly((row, cell) => this.cellOf(field, row).startsWith(cell));
  }

  /** The seconds from a row's start until the clock next shows a time, or NaN. */
  private sinceStart(row: Row, time: string): number {
    return (((timeOfDay(time) - timeOfDay(this.cellOf("started_at", row))) % DAY_S) + DAY_S) % DAY_S;
  }

  private span = (row: Row) => this.sinceStart(row, this.cellOf("ended_at", row));

  /** Whether it lies between the start and the end, as the pickup does, or is the time from one to the other. */
  private isTimeWithinTrips = () =>
    this.mostly(
      (row, cell) =>
        this.sinceStart(row, cell) <= this.span(row) ||
        (!this.says("pickup") && Math.abs(timeOfDay(cell) - this.span(row)) < 60),
    );

  /** A length whose unit may be open. That is good enough to choose a question by, and nothing is saved by it. */
  private roughLength(column = ""): (row: Row) => number {
    const { unit } = sourceOf(this.table, "added_s", column);
    return (row) => {
      const read = (unit: string) =>
        orNaN(() => amountIn(this.table, cellAt(this.table, row, column), "added_s", unit));
      return read(unit || (read("minutes") < 3 * 3600 ? "minutes" : "seconds"));
    };
  }

  /** Whether it is the trip's length over again, or fits between its start and its end. */
  private isLengthCounted(): boolean {
    const length = this.roughLength(this.heading);
    const duration = this.roughLength(this.columnOf("duration_s"));
    const isAfterAccepting = this.says("pickup") && says(this.columnOf("started_at"), "accepted");
    // A start may be the pickup's. Other time is within the trip only if there is room for it beside the ride.
    const isApart = !this.isGuessedFor("duration_s") && !isAfterAccepting;
    const mayBeWhole = !this.says("pickup");
    return this.mostly((row) => {
      const sum = (field: Field) => sumOf(this.recipe.fields[field], this.table, row, field);
      const span = this.span(row);
      const whole = isNaN(span) ? sum("duration_s") + sum("added_s") : span;
      if (mayBeWhole && Math.abs(length(row) - whole) < 60) return true;
      return length(row) + (isApart ? duration(row) : 0) <= span + SLACK_S;
    });
  }
}
