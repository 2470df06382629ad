// The rows of a driver's table that are plainly no trips: crates/trips/src/import/layout.rs.

import { t } from "../ui/language.ts";
import { respelt, timeOfDay } from "./clock.ts";
import type { Field, Recipe } from "./recipe.ts";
import { cellOf, sumOf } from "./source.ts";
import { type Row, type Table, attempt, checkWidth } from "./table.ts";
import { isAmount, looks } from "./words.ts";

const MONEY: Field[] = ["base_pay_cents", "tip_cents", "bonus_cents", "total_cents"];

const isTime = (cell: string) => !isNaN(timeOfDay(cell));

/** Sets aside totals and unused rows by a first guess at the columns, and notes the rows that are short or under a caption. */
export function sortRows(table: Table, recipe: Recipe) {
  const earlier = new Set<number>();
  let soFar = 0;
  let caption: string | undefined;
  for (const row of table.rows.splice(0)) {
    const pay = sumOf(recipe.fields.base_pay_cents, table, row, "cents") || 0;
    const line = new Line(table, recipe, row);
    const words = line.caption();
    if (line.isUnsplit()) table.rows.push(row);
    else if (words) {
      caption = t('it is under the line "{0}"', words);
      table.blanks.push(row.place.row);
    } else if (line.isCalledTotal() || (pay !== 0 && earlier.has(soFar - pay) && line.isUndated()))
      table.totals.push(row);
    else if (line.isBlank()) table.blanks.push(row.place.row);
    else {
      const sign = row.cells.length < table.header.length ? attempt(() => checkWidth(table, row))?.message : caption;
      if (sign) table.signs.set(row.place.row, sign);
      while (row.cells.length < table.header.length) row.cells.push("");
      table.rows.push(row);
      earlier.add(soFar);
      soFar += pay;
    }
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
    if (this.hasColumn("started_on") && this.hasColumn("started_at")) return !isTime(this.cell("started_at"));
    return !this.row.cells.some(isTime);
  }

  /** The word alone settles nothing, since a store may have it in its name. */
  isCalledTotal(): boolean {
    const saysSo = (cell: string) => looks(cell, "mentions_total");
    return (
      this.row.cells.some(saysSo) &&
      (this.isUndated() || saysSo(this.cell("started_at")) || saysSo(this.cell("started_on")))
    );
  }

  isBlank(): boolean {
    const { cells } = this.row;
    const isUnpaid = this.hasColumn("base_pay_cents")
      ? this.lacks(MONEY)
      : !cells.slice(1).some((it) => looks(it, "something") && isAmount(it));
    if (!isUnpaid) return false;
    // A row of another width may have its figures in the wrong cells.
    const isAligned = cells.length === this.table.header.length;
    return (
      !cells.some((it) => looks(it, "something") && isTime(it)) || (isAligned && this.lacks(["ended_at", "duration_s"]))
    );
  }

  /** Whether it may be a trip whose cells are parted in some other way. */
  isUnsplit(): boolean {
    const { cells } = this.row;
    return cells.length === 1 && cells[0].includes(":") && looks(cells[0], "many_figures");
  }

  /** Its text, if that is all words. */
  caption(): string | undefined {
    const filled = this.row.cells.filter(Boolean);
    const isFigure = (it: string) => it.startsWith("#") || isAmount(it) || looks(respelt(it), "date") || isTime(it);
    return filled.some(isFigure) ? undefined : filled.join(" ");
  }

  private cell = (field: Field) => cellOf(this.recipe.fields[field], this.table, this.row);

  private hasColumn = (field: Field) => this.recipe.fields[field]?.column !== undefined;

  /** Whether some of these fields have columns, and none has a figure other than zero. */
  private lacks = (fields: Field[]) =>
    fields.some(this.hasColumn) && !fields.some((it) => looks(this.cell(it), "something"));
}
