// The columns that a recipe does not read, and that could change a trip: crates/trips/src/import/unused.rs.

import { amountIn, ownParts, unitCalled } from "./amount.ts";
import { respelt, timeOfDay } from "./clock.ts";
import { sourceOf } from "./guess.ts";
import { type Field, type Recipe, isOutranked, sourcesOf } from "./recipe.ts";
import { isTelling } from "./remarks.ts";
import { cellOf, columnsOf, lacksUnit, sumOf } from "./source.ts";
import { type Row, type Table, cellAt, filled, orNaN } from "./table.ts";
import {
  type Look,
  type Saying,
  answersHeading,
  headsUndone,
  isBareRate,
  isCompleted,
  isRate,
  isUndone,
  looks,
  most,
  namesOtherMoney,
  says,
  showsStatuses,
  speaksOfOtherMoney,
  usualName,
  words,
} from "./words.ts";

const DAY_S = 86_400;
const SLACK_S = 90;
const LONGEST_PICKUP_S = 30 * 60;
const MOST_STATUSES = 8;

/** A column that the driver must use or ignore, the field that it most likely belongs to, and one of its cells. */
export interface Question {
  column: string;
  field: Field;
  sample: string;
  /** If it seems to be the trip's length, the first row whose start and end disagree with it. */
  differs_in?: number;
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
    .flatMap((heading): Question[] => {
      const cells = filled(table, heading);
      const column = new Column(table, recipe, heading, cells);
      const field = cells.length > 0 && (column.choice() ?? (column.hasFigures() ? column.figure() : column.text()));
      if (!field) return [];
      const differing = recipe.fields.duration_s?.column === heading && column.uncountedLength();
      if (differing)
        return [{ column: heading, field, sample: cellAt(table, differing, heading), differs_in: differing.place.row }];
      const telling = cells.find((it) => looks(it, "undone")) ?? cells.find((it) => looks(it, "something"));
      return [{ column: heading, field, sample: telling ?? cells[0] }];
    });
}

class Column {
  constructor(
    private readonly table: Table,
    private readonly recipe: Recipe,
    private readonly heading: string,
    private readonly cells: string[],
  ) {}

  /** The field, if it looks like a status, a currency, a service, a platform or a city. */
  choice(): Field | undefined {
    const { heading, cells } = this;
    const isMarked = headsUndone(heading);
    const isDone = (cell: string) =>
      (this.recipe.guessed ? undefined : answersHeading(heading, cell)) ?? isCompleted(heading, cell);
    const isFlag = (cell: string) => !looks(cell, "digit") || looks(cell, "yes") || looks(cell, "no");
    const different = [...new Set(cells)];
    const isStatus =
      isMarked ||
      (this.says("status") && (most(cells, isFlag) || !this.isFull())) ||
      different.some((it) => showsStatuses(heading, it));
    const areDone = () => (this.isFull() || isMarked) && cells.every(isDone);
    if ((isStatus && !areDone()) || different.some(isUndone)) return "status";
    if (this.says("currency") && !this.any("fraction") && !different.every((it) => looks(it, "us_money")))
      return "currency";
    const isNamed = (field: Field) =>
      field === "service" && this.says(field) && !most(cells, (it) => looks(it, "digit"));
    // A pickup may well be in another city than the market's.
    const fits = (field: Field) =>
      field === "city"
        ? most(cells, (it) => usualName(field, it))
        : isNamed(field) || cells.some((it) => usualName(field, it));
    return (["platform", "service", "city"] as const).find((field) => !this.columnOf(field) && fits(field));
  }

  hasFigures(): boolean {
    const isTime = (cell: string) => looks(respelt(cell), "date") || !isNaN(timeOfDay(cell));
    return (
      this.any("dollars") ||
      this.any("number") ||
      most(this.cells, isTime) ||
      ((this.says("money") || this.says("length")) && this.any("digit"))
    );
  }

  /** The field that its figures most likely belong to, unless they are accounted for. */
  figure(): Field | undefined {
    const { heading, cells } = this;
    // A zero in some rows only may be a mark.
    const isNothing = cells.every((it) => looks(it, "zero")) && (this.isFull() || this.says("money"));
    if (isNothing || this.countsRows() || this.countsTrips() || (!this.recipe.guessed && this.isProgramsOwn()))
      return undefined;
    const money = this.says("tip_cents") ? "tip_cents" : this.says("incentive") ? "bonus_cents" : "base_pay_cents";
    const length = () => this.uncountedLength() && ("added_s" as const);
    if (this.any("dollars")) return money;
    if (this.columnOf("duration_s") === heading) return length();
    if (most(cells, (it) => looks(respelt(it), "date"))) return this.repeatsTheDate() ? undefined : "started_on";
    if (most(cells, (it) => !isNaN(timeOfDay(it)))) {
      if (this.isFull() && (this.isTimeWithinTrips() || !length())) return undefined;
      return this.columnOf("ended_at") ? "started_at" : "ended_at";
    }
    if (this.says("money")) return money;
    if (this.says("length") || (this.hasUnitsOf("added_s") && !this.says("harmless"))) return length();
    const hasUnit = words(heading)
      .split(" ")
      .some((it) => unitCalled("distance_m", it));
    return (hasUnit && !isRate(heading)) || this.hasUnitsOf("distance_m") ? "distance_m" : money;
  }

  /** The field that its words may bear on, unless they are one word that is understood, or names that all rows share or few do. */
  text(): Field | undefined {
    const { cells } = this;
    if (this.says("zone") || most(cells, (it) => looks(it, "of_a_time"))) return "started_at";
    const different = [...new Set(cells.map((it) => it.toLowerCase()))];
    const isUnit = (word: string) => ["distance_m", "duration_s", "tip_cents"].some((field) => unitCalled(field, word));
    const [isUniform, first] = [different.length === 1, cells[0]];
    const isUnderstood =
      ["status", "city", "platform", "service"].some((it) => usualName(it, first)) ||
      looks(first, "no") ||
      looks(first, "us_money") ||
      (this.says("remarks") && !isTelling(first));
    const isVaried = different.length === cells.length || different.length > MOST_STATUSES;
    const hasMarks = (["mark", "yes", "no"] as const).some(this.any);
    const areNames =
      (isUniform || isVaried) && !hasMarks && (this.says("describes") || this.says("state") || this.isLabel());
    const isHarmless = this.isFull() && ((isUniform && isUnderstood) || areNames) && !different.every(isUnit);
    return this.recipe.guessed && (!isHarmless || (isUniform && namesOtherMoney(first))) ? "status" : undefined;
  }

  /** The first row in which it is not the trip's length over again. The drive to the pickup may be all that it lacks. */
  uncountedLength(): Row | undefined {
    const { table, recipe, heading } = this;
    const source = sourceOf(table, "added_s", heading);
    const units = lacksUnit(source, table, "added_s") ? ["h:mm", "m:ss", "seconds"] : [source.unit];
    const isFromAccepting = says(this.columnOf("started_at"), "accepted");
    const mayBePart = isFromAccepting && (this.says("pickup") || this.columnOf("duration_s") === heading);
    const mayBeWhole = !this.says("pickup");
    const isCounted = (row: Row, cell: string) => {
      const sum = (field: Field) => sumOf(recipe.fields[field], table, row, field);
      const span = this.span(row);
      const [whole, slack] = isNaN(span) ? [sum("duration_s") + sum("added_s"), 59] : [span, SLACK_S];
      const readings = units
        .map((unit) => orNaN(() => amountIn(table, cell, "added_s", unit)))
        .filter((it) => !isNaN(it));
      const rest = span - Math.max(...readings);
      const fits = mayBePart && readings.length > 0 && rest >= -SLACK_S && (!mayBeWhole || rest <= LONGEST_PICKUP_S);
      return fits || (mayBeWhole && readings.some((it) => Math.abs(it - whole) <= slack));
    };
    return table.rows.find((row) => {
      const cell = cellAt(table, row, heading);
      return (looks(cell, "something") || looks(cell, "worded")) && !isCounted(row, cell);
    });
  }

  /** Beside Ledgerline's own columns, which state a trip whole, a program may write ids, rates and the like. */
  private isProgramsOwn(): boolean {
    const isForeign = speaksOfOtherMoney(this.heading) && (this.says("money") || this.says("total"));
    const isWhole = (this.says("numbering") || this.says("count")) && !this.any("fraction");
    const isKnown =
      (isWhole || this.says("harmless") || !most(this.cells, (it) => looks(it, "digit"))) && !this.says("money");
    return !this.any("dollars") && (this.isLabel() || isForeign || isBareRate(this.heading) || isKnown);
  }

  private isFull = () => this.cells.length >= this.table.rows.length;

  private isLabel = () => this.says("label") || this.heading.endsWith("#");

  private says = (what: Saying) => says(this.heading, what);

  private any = (what: Look) => this.cells.some((cell) => looks(cell, what));

  private columnOf = (field: Field) => this.recipe.fields[field]?.column;

  private cellOf = (field: Field, row: Row) => cellOf(this.recipe.fields[field], this.table, row);

  private hasUnitsOf = (field: Field) =>
    most(this.cells, (cell) => unitCalled(field, ownParts(cell, field)?.[0][1] ?? ""));

  /** Whether it numbers the rows. */
  private countsRows(): boolean {
    const may = this.heading === "column 1" || (this.cells.length > 2 && this.isLabel() && !this.says("count"));
    return may && this.isFull() && [0, 1].some((first) => this.cells.every((cell, at) => cell === String(first + at)));
  }

  /** Whether it says how many trips each row stands for, by which shifts are found. */
  private countsTrips = () =>
    this.recipe.count_column === this.heading && this.always((_, cell) => looks(cell, "count"));

  /** Whether every row fills it, and passes. A time that only some rows have sets those apart. */
  private always(passes: (row: Row, cell: string) => boolean): boolean {
    return this.isFull() && this.table.rows.every((row) => passes(row, cellAt(this.table, row, this.heading)));
  }

  private repeatsTheDate(): boolean {
    const field = this.columnOf("started_on") ? "started_on" : "started_at";
    return this.always((row, cell) => this.cellOf(field, row).startsWith(cell));
  }

  /** The seconds from a row's start until the clock next shows a time, or NaN. */
  private sinceStart(row: Row, time: string): number {
    const start = this.cellOf("started_at", row);
    const turn = [start, time].every((it) => looks(it, "no_half_day")) ? DAY_S / 2 : DAY_S;
    return (((timeOfDay(time) - timeOfDay(start)) % turn) + turn) % turn;
  }

  private span = (row: Row) => this.sinceStart(row, this.cellOf("ended_at", row));

  /** Whether it lies between the start and the end, as the pickup does. */
  private isTimeWithinTrips = () => this.always((row, cell) => this.sinceStart(row, cell) <= this.span(row));
}
