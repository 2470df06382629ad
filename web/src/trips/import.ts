// Each row of an export, as a trip or as the reason why it is none: crates/trips/src/import/row.rs.

import type { Charter } from "../pool/charter.ts";
import { amount } from "./amount.ts";
import { timestamp } from "./clock.ts";
import type { Field, Recipe, Source } from "./recipe.ts";
import { type Table, Unusable, find } from "./table.ts";
import { SERVICES, type Trip } from "./trip.ts";

type Schema = Pick<Charter, "cities" | "platforms" | "row">;

export interface Imported {
  trips: Trip[];
  skipped: { row: number; reason: string }[];
  /** The file's names that the cooperative does not list, each with its field. The driver may rename them. */
  strangers: Map<string, Field>;
}

/** The values that a field may take, if it is a choice. */
export const choicesOf = (field: Field, { cities, platforms }: Schema): string[] | undefined =>
  ({ city: cities, platform: platforms, service: SERVICES })[field as string];

/** The recipe must lack no field. */
export function importTrips(table: Table, recipe: Recipe, schema: Schema): Imported {
  const imported: Imported = { trips: [], skipped: [], strangers: new Map() };
  table.rows.forEach((cells, index) => {
    try {
      imported.trips.push(new Row(table, cells, recipe, schema, imported.strangers).trip());
    } catch (error) {
      if (!(error instanceof Unusable)) throw error;
      imported.skipped.push({ row: table.firstRow + index, reason: error.message });
    }
  });
  return imported;
}

class Row {
  constructor(
    private readonly table: Table,
    private readonly cells: string[],
    private readonly recipe: Recipe,
    private readonly schema: Schema,
    private readonly strangers: Imported["strangers"],
  ) {}

  trip(): Trip {
    const [cells, columns] = [this.cells.length, this.table.header.length];
    if (cells !== columns) throw new Unusable(`it has ${cells} cells, and the header has ${columns}`);
    for (const { column, allowed, otherwise } of this.recipe.checks ?? []) {
      const cell = this.cell(column);
      if (cell !== undefined && !allowed.includes(cell.toLowerCase())) throw new Unusable(otherwise);
    }
    return {
      started_at: this.time(),
      city: this.choice("city"),
      platform: this.choice("platform"),
      service: this.choice("service"),
      duration_s: this.number("duration_s"),
      wait_s: this.number("wait_s"),
      distance_m: this.number("distance_m"),
      base_pay_cents: this.number("base_pay_cents"),
      tip_cents: this.number("tip_cents"),
      bonus_cents: this.number("bonus_cents"),
      rider_fare_cents: this.text(this.recipe.fields.rider_fare_cents!) ? this.number("rider_fare_cents") : null,
      surge_pct: this.number("surge_pct"),
    };
  }

  private cell(column?: string): string | undefined {
    return column === undefined ? undefined : this.cells[find(this.table, column)];
  }

  private text({ column, value, words }: Source): string {
    const cell = this.cell(column) ?? "";
    const meaning = words?.find(([word]) => cell.toLowerCase().includes(word))?.[1];
    return meaning ?? (cell === "" || words ? value : undefined) ?? cell;
  }

  /** Reads a field that must not be empty. A reason begins with the column that it is about. */
  private field<T>(name: Field, read: (text: string, source: Source) => T): T {
    const source = this.recipe.fields[name]!;
    try {
      const text = this.text(source);
      if (text === "") throw new Unusable("it is empty");
      return read(text, source);
    } catch (error) {
      throw error instanceof Unusable ? new Unusable(`${source.column ?? name}: ${error.message}`) : error;
    }
  }

  private time(): string {
    return this.field("started_at", (text, { utc_column, zone_column, zone }) => {
      const time = timestamp(text, this.cell(utc_column), this.cell(zone_column) || zone);
      this.within(Number(time.slice(0, 4)), "year", text);
      return time;
    });
  }

  private choice(name: Field): string {
    return this.field(name, (text) => {
      const { renames = {} } = this.recipe;
      const renamed = Object.hasOwn(renames, text) ? renames[text] : text;
      const found = [renamed, slug(renamed)].find((wanted) => choicesOf(name, this.schema)?.includes(wanted));
      if (renamed !== text || !found) this.strangers.set(text, name);
      if (!found) throw new Unusable(`"${text}" is not a ${name} that the cooperative lists`);
      return found;
    });
  }

  private number(name: Field): number {
    return this.field(name, (text, { unit, unit_column }) =>
      this.within(amount(text, name, this.cell(unit_column) ?? unit), name.replace(/_[a-z]+$/, ""), text),
    );
  }

  private within(value: number, attribute: string, text: string): number {
    const { min, max } = this.schema.row.attributes.find(({ name }) => name === attribute)!;
    if (min <= value && value <= max) return value;
    throw new Unusable(`"${text}" is ${value < min ? "less" : "more"} than the pool takes`);
  }
}

const slug = (name: string) => (name.toLowerCase().match(/[\p{L}\p{N}]+/gu) ?? []).join("-");
