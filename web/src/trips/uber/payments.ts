// Uber's payments file, added up by trip: crates/trips/src/import/uber/payments.rs.

import FILES from "../../../../crates/trips/recipes/uber-files.json";
import { t } from "../../ui/language.ts";
import { wallSeconds } from "../clock.ts";
import { Unusable, attempt, checkWidth } from "../table.ts";
import { type Sheet, signedCents } from "./sheet.ts";

export const NOTHING = { fares: 0, commission: 0, bonuses: 0, tips: 0, passed_on: 0, unknown: 0 };

/** In cents, and signed as in the file: a commission is negative. */
export type Sums = typeof NOTHING;

type Kind = keyof Sums;

const KINDS = FILES.kinds.map(([kind, pattern]) => [kind as Kind, new RegExp(pattern)] as const);
const DELIVERY = new RegExp(FILES.delivery);

export function total(all: Sums[]): Sums {
  const sum = { ...NOTHING };
  for (const sums of all) for (const kind of Object.keys(sum) as Kind[]) sum[kind] += sums[kind];
  return sum;
}

/** The lines that share one moment, which is when the trip was ordered. */
export interface Payment {
  at: number;
  /** That of its first line. */
  row: number;
  sums: Sums;
  city: string;
  currency: string;
  isDelivery: boolean;
  hasVat?: boolean;
  /** The name of a line that might or might not be pay. */
  stranger?: string;
}

/** In order of time. One line that cannot be read might belong to any trip, so it spoils them all. */
export function readPayments({ table, cell }: Sheet): Payment[] {
  const payments = new Map<number, Payment>();
  for (const row of table.rows) {
    const line = attempt(() => {
      checkWidth(table, row);
      return { at: wallSeconds(cell(row, "paid")), cents: signedCents(cell(row, "amount")) };
    });
    if (line instanceof Unusable) {
      throw new Unusable(t("row {0} of its payments: {1}", String(row.place.row), line.message));
    }
    const [name, currency] = [cell(row, "classification"), cell(row, "currency")];
    const label = `${cell(row, "category")} ${name}`.toLowerCase();
    const kind = KINDS.find(([, pattern]) => pattern.test(label))?.[0] ?? "unknown";
    const fresh = {
      at: line.at,
      row: row.place.row,
      sums: { ...NOTHING },
      city: cell(row, "city"),
      currency,
      isDelivery: false,
    };
    const payment: Payment = payments.get(line.at) ?? fresh;
    payments.set(line.at, payment);
    payment.sums[kind] += line.cents;
    payment.isDelivery ||= DELIVERY.test(label);
    payment.hasVat ||= label.endsWith(".vat");
    if ((kind === "unknown" && line.cents !== 0) || currency !== payment.currency) payment.stranger ??= name;
  }
  return [...payments.values()].sort((a, b) => a.at - b.at);
}
