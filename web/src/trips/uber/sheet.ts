// Uber's tables, whatever they call their columns this year: crates/trips/src/import/uber/sheet.rs.

import FILES from "../../../../crates/trips/recipes/uber-files.json";
import { amount } from "../amount.ts";
import { isLoose, wallSeconds } from "../clock.ts";
import { type Row, type Table, find, orNaN } from "../table.ts";

type Column = keyof typeof FILES.columns;

const TIMES: Column[] = ["requested", "requested_utc", "picked_up", "dropped_off", "paid"];

export class Sheet {
  private readonly at = new Map<string, number | undefined>();

  constructor(readonly table: Table) {
    for (const [column, names] of Object.entries(FILES.columns)) {
      this.at.set(
        column,
        names.map((name) => find(table, name)).find((at) => at >= 0),
      );
    }
  }

  has = (...columns: Column[]) => columns.every((column) => this.at.get(column) !== undefined);

  isTrips = () => this.has("requested", "picked_up", "dropped_off");

  isPayments = () => this.has("paid", "amount", "classification", "currency");

  /** A time that is not as Uber writes them. */
  rewrittenTime(): string | undefined {
    const all = this.table.rows.flatMap((row) => TIMES.map((it) => this.cell(row, it)));
    const shared = this.sharedRequest();
    return all.find(isLoose) ?? (shared && !all.some((it) => orNaN(() => wallSeconds(it)) % 60) ? shared : undefined);
  }

  /** The time of two different rides' requests, whose payments would be taken for one. */
  private sharedRequest(): string | undefined {
    const ends = new Map<string, string>();
    for (const row of this.has("courier") ? [] : this.table.rows) {
      const [request, end] = [this.cell(row, "requested"), this.cell(row, "dropped_off")];
      if (request && (ends.get(request) ?? end) !== end) return request;
      ends.set(request, end);
    }
    return undefined;
  }

  /** Empty if there is no such column. */
  cell = (row: Row, column: Column) => row.cells[this.at.get(column) ?? -1] ?? "";
}

export const signedCents = (text: string) => (text.startsWith("-") ? 0 - cents(text.slice(1)) : cents(text));

const cents = (text: string) => amount(text, "cents", "dollars");
