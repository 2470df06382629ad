// The rows of a driver's table that are plainly no trips: crates/trips/src/import/layout.rs.

import { t } from "../ui/language.ts";
import { respelt, timeOfDay } from "./clock.ts";
import { FEWEST_COLUMNS } from "./header.ts";
import type { Field, Recipe } from "./recipe.ts";
import { cellOf, sumOf } from "./source.ts";
import { type Row, type Table, attempt, checkWidth } from "./table.ts";
import { isAmount, looks } from "./words.ts";

const MONEY: Field[] = ["base_pay_cents", "tip_cents", "bonus_cents", "total_cents"];
/** What a row of totals adds up, the pay first. */
const SUMMED: Field[] = ["base_pay_cents", "tip_cents", "bonus_cents", "distance_m", "duration_s"];

const inOrder = (a: Row, b: Row) => a.place.row - b.place.row;
const isTime = (cell: string) => !isNaN(timeOfDay(cell));

/** Sets aside totals and unused rows by a first guess at the columns, and notes the rows that are short or under a caption. */
export function sortRows(table: Table, recipe: Recipe) {
  const above = new Above();
  let caption: string | undefined;
  const rows = table.rows.splice(0);
  for (const row of table.totals.splice(0))
    (isTime(cellOf(recipe.fields.started_at, table, row)) ? rows : table.totals).push(row);
  for (const row of rows.sort(inOrder)) {
    const figures = SUMMED.map((field) => sumOf(recipe.fields[field], table, row, field) || 0);
    const line = new Line(table, recipe, row);
    const words = line.caption();
    if (line.isUnsplit()) table.rows.push(row);
    else if (words) {
      caption = t('it is under the line "{0}"', words);
      table.blanks.push(row.place.row);
      table.remarks.push({ row: row.place.row, text: words });
    } else if (line.isTotal(above, figures)) table.totals.push(row);
    else if (line.isBlank()) table.blanks.push(row.place.row);
    else {
      const sign = row.cells.length < table.header.length ? attempt(() => checkWidth(table, row))?.message : caption;
      if (sign) table.signs.set(row.place.row, sign);
      while (row.cells.length < table.header.length) row.cells.push("");
      table.rows.push(row);
      above.push(figures);
    }
  }
  table.totals.sort(inOrder);
}

/** The running sums of the rows that were kept. */
class Above {
  /** Before each row, and after the last. */
  private readonly sums = [SUMMED.map(() => 0)];
  /** The first and the last row that have so much pay before them. */
  private readonly byPay = new Map<number, number[]>();

  push(figures: number[]) {
    const row = this.sums.length - 1;
    const before = this.sums[row];
    this.byPay.set(before[0], [this.byPay.get(before[0])?.[0] ?? row, row]);
    this.sums.push(before.map((sum, at) => sum + figures[at]));
  }

  /** Whether the last few add up to each figure that is given. The pay of one row alone shows nothing. */
  comeTo(figures: number[]): boolean {
    const end = this.sums.length - 1;
    const firsts = this.byPay.get(this.sums[end][0] - figures[0]);
    if (!firsts || figures[0] === 0) return false;
    return firsts.some((first) => {
      const rows = end - first;
      // Each was rounded by itself.
      const addsUp = (it: number, at: number) =>
        !it || Math.abs(this.sums[end][at] - this.sums[first][at] - it) <= rows;
      return (rows > 1 || figures.filter(Boolean).length > 1) && figures.every(addsUp);
    });
  }
}

class Line {
  constructor(
    private readonly table: Table,
    private readonly recipe: Recipe,
    private readonly row: Row,
  ) {}

  /** Whether nothing says when it began. A start may be midnight. */
  isUndated(): boolean {
    const hasBoth = this.hasColumn("started_on") && this.hasColumn("started_at");
    const lengths = Number(hasBoth && isTime(this.cell("duration_s")));
    return this.row.cells.filter(isTime).length === lengths;
  }

  /** The word alone settles nothing, since a store may have it in its name. */
  isCalledTotal(): boolean {
    const saysSo = (cell: string) => looks(cell, "mentions_total");
    return (
      this.row.cells.some(saysSo) &&
      (this.isUndated() || saysSo(this.cell("started_at")) || saysSo(this.cell("started_on")))
    );
  }

  /** One with a start may be a trip to a store called Total, unless its distance or its length adds up with its money. */
  isTotal(above: Above, figures: number[]): boolean {
    const [pay, tip, bonus, metres, seconds] = figures;
    const addsUp = () =>
      (metres !== 0 && above.comeTo([pay, tip, bonus, metres, 0])) ||
      (seconds !== 0 && above.comeTo([pay, tip, bonus, 0, seconds]));
    return (
      this.isCalledTotal() ||
      (above.comeTo(figures) && this.isUndated()) ||
      (this.row.cells.some((it) => looks(it, "total")) && addsUp())
    );
  }

  isBlank(): boolean {
    const { cells } = this.row;
    const hasNoAmount = () => !cells.slice(1).some((it) => looks(it, "something") && isAmount(it));
    const isUnpaid = this.hasColumn("base_pay_cents") ? this.lacks(MONEY) : hasNoAmount();
    if (!isUnpaid) return false;
    // A row of another width may have its figures in the wrong cells.
    const isAligned = cells.length === this.table.header.length;
    const times = this.times();
    return times === 0 || (isAligned && times === 1 && hasNoAmount() && this.lacks(["ended_at", "duration_s"]));
  }

  /** Whether it may be a trip whose cells are parted in some other way. */
  isUnsplit(): boolean {
    const { cells } = this.row;
    return cells.length === 1 && cells[0].includes(":") && looks(cells[0], "many_figures");
  }

  /** Its text, if that is all words, or if it is no trip and has words where a trip has figures. */
  caption(): string | undefined {
    const filled = this.row.cells.filter(Boolean);
    const isFigure = (it: string) => it.startsWith("#") || isAmount(it) || looks(respelt(it), "date") || isTime(it);
    const isWorded = (it: string) => looks(it, "worded") && !looks(respelt(it), "date") && !isTime(it);
    const fields: Field[] = [...SUMMED, "started_on", "started_at", "ended_at"];
    const worded = fields.map(this.cell).filter(isWorded).length;
    // Headings may have the hour at which a shift began.
    const hasWords = (worded > 0 && this.times() === 0) || worded >= FEWEST_COLUMNS;
    const isCaption = !filled.some(isFigure) || (hasWords && this.isBlank() && !this.isCalledTotal());
    return isCaption ? filled.join(" ") : undefined;
  }

  /** A spreadsheet shows a time of zero as midnight, so that counts only beside a length. */
  private times(): number {
    const length = this.cell("duration_s");
    const earliest = Number(!looks(length, "something") || timeOfDay(length) === 0);
    return this.row.cells.filter((it) => timeOfDay(it) >= earliest).length;
  }

  private cell = (field: Field) => cellOf(this.recipe.fields[field], this.table, this.row);

  private hasColumn = (field: Field) => this.recipe.fields[field]?.column !== undefined;

  /** Whether some of these fields have columns, and none has a figure other than zero. */
  private lacks = (fields: Field[]) =>
    fields.some(this.hasColumn) && !fields.some((it) => looks(this.cell(it), "something"));
}
