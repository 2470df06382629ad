// Uber's trips and its payments, joined into one table: crates/trips/src/import/uber/mod.rs.

import FILES from "../../../../crates/trips/recipes/uber-files.json";
import UBER from "../../../../crates/trips/recipes/uber.json";
import { t } from "../../ui/language.ts";
import { amount } from "../amount.ts";
import { nearsChangeOfClocks, wallSeconds, wallText } from "../clock.ts";
import type { Export, Span } from "../export.ts";
import type { Recipe } from "../recipe.ts";
import {
  type Row,
  type Skipped,
  type Table,
  Unusable,
  attempt,
  checkWidth,
  filled,
  newTable,
  skippedOf,
} from "../table.ts";
import { isUndone } from "../words.ts";
import { type Job, type Leg, match } from "./matching.ts";
import { type Payment, type Sums, readPayments, total } from "./payments.ts";
import { Sheet, signedCents } from "./sheet.ts";

const HEADER = "start start_utc city product currency seconds metres pay tips bonuses fare surge".split(" ");

export const isUbers = (table: Table) => new Sheet(table).isTrips() || new Sheet(table).isPayments();

export function joinUbers(tables: Table[]): Export {
  const sheets = tables.map((table) => new Sheet(table));
  const rewritten = sheets.map((it) => isUbers(it.table) && it.rewrittenTime()).find(Boolean);
  if (rewritten)
    throw new Unusable(
      t('a spreadsheet has rewritten its dates and times, such as "{0}". Give the export as it came', rewritten),
    );
  const [trips, paying] = [sheets.filter((it) => it.isTrips()), sheets.filter((it) => it.isPayments())];
  if (paying.length === 0) {
    throw new Unusable(
      t("Uber's list of trips does not say what you were paid. Give the whole zip, or its payments file too"),
    );
  }
  if (paying.length > 1) throw new Unusable(t("it has several files of payments. Give one export at a time"));
  if (!trips.some((it) => it.has("miles"))) {
    throw new Unusable(t("Uber's payments do not say how long you worked. Give the whole zip, or its trips file too"));
  }
  const reason = t("this whole file is left out, since it lists neither Uber's trips nor its payments");
  const others = tables.filter((it) => !isUbers(it) && it.rows.length > 0);
  const skipped: Skipped[] = others.map(({ file }) => ({ file, row: 1, reason }));
  const payments = readPayments(paying[0]);
  skipped.push(...trips.flatMap(({ table }) => skippedOf(table)));
  const jobs = match(readLegs(trips, skipped), payments);
  const claimed = new Set(jobs.flatMap((job) => job.payments));
  for (const { row } of payments.filter((it) => it.sums.tips !== 0 && it.sums.fares === 0 && !claimed.has(it)))
    skipped.push({ file: paying[0].table.file, row, reason: t("it is a tip whose trip cannot be found") });

  const table = newTable("", HEADER);
  const byRow: Sums[] = [];
  const spans: Span[] = [];
  let busyUntil = -Infinity;
  for (const job of jobs) {
    const work = workOf(job.legs, busyUntil);
    const reason = objection(job);
    busyUntil = work.end;
    if (reason) skipped.push(...job.legs.map(({ place }) => ({ ...place, reason })));
    else {
      table.rows.push({ place: job.legs[0].place, cells: cellsOf(job, work) });
      byRow.push(sumOf(job.payments));
      const lengths = job.legs.map(({ droppedOff }) => Math.max(0, droppedOff - work.start));
      const shortestLeg = lengths.length > 1 ? lengths.reduce((a, b) => Math.min(a, b)) : undefined;
      spans.push({ seconds: work.end - work.start, shortestLeg, places: job.legs.map(({ place }) => place) });
    }
  }
  const all = sumOf(payments.filter(({ currency }) => currency.toLowerCase() === "usd"));
  return { table, recipe: recipeFor(table), skipped, payments: { all, byRow }, spans };
}

const sumOf = (payments: Payment[]) => total(payments.map(({ sums }) => sums));

/** The completed trips, in order of time. */
function readLegs(sheets: Sheet[], skipped: Skipped[]): Leg[] {
  const legs: Leg[] = [];
  const rides = new Set<number>();
  for (const sheet of sheets) {
    for (const row of sheet.table.rows) {
      const leg = attempt(() => legOf(sheet, row));
      if (leg instanceof Unusable) skipped.push({ ...row.place, reason: leg.message });
      else if (leg.isDelivery) legs.push(leg);
      else if (rides.has(leg.requested)) skipped.push({ ...row.place, reason: t("it repeats another row") });
      else {
        legs.push(leg);
        rides.add(leg.requested);
      }
    }
  }
  return legs.sort((a, b) => a.began - b.began || a.droppedOff - b.droppedOff);
}

function legOf({ table, has, cell }: Sheet, row: Row): Leg {
  checkWidth(table, row);
  const status = cell(row, "status");
  if (!FILES.completed.includes(status.toLowerCase())) {
    const isKnown = isUndone(status) || !cell(row, "dropped_off");
    throw new Unusable(
      isKnown ? t("the trip was not completed") : t('it is not known whether "{0}" means completed', status),
    );
  }
  const requested = wallSeconds(cell(row, "requested"));
  const pickedUp = wallSeconds(cell(row, "picked_up"));
  const droppedOff = wallSeconds(cell(row, "dropped_off"));
  const began = Math.min(requested, pickedUp);
  if (nearsChangeOfClocks(began, droppedOff))
    throw new Unusable(t("the clocks changed that night, so its length is not known"));
  if (droppedOff <= began) throw new Unusable(t("it ends before it begins"));
  const [utc, price] = [cell(row, "requested_utc"), cell(row, "price")];
  return {
    place: row.place,
    requested,
    began,
    pickedUp,
    droppedOff,
    offset: utc ? requested - wallSeconds(utc) : undefined,
    metres: amount(cell(row, "miles"), "m", "miles"),
    price: price ? signedCents(price) : undefined,
    city: cell(row, "city"),
    product: has("courier") ? "delivery" : cell(row, "product"),
    surge: cell(row, "surge"),
    isDelivery: has("courier"),
  };
}

function objection({ isMatched, payments }: Job): string | undefined {
  if (!isMatched) return t("its payment cannot be found, or told from another trip's");
  const stranger = payments.find((it) => it.stranger !== undefined)?.stranger;
  return stranger === undefined ? undefined : t('its payment has a line of an unknown kind, "{0}"', stranger);
}

type Work = ReturnType<typeof workOf>;

/** No second counts twice. Of what is carried together, the longest distance counts. */
function workOf(legs: Leg[], busyUntil: number) {
  const work = { start: Math.max(legs[0].began, busyUntil), end: busyUntil, seconds: 0, metres: 0 };
  let longest = 0;
  for (const { began, pickedUp, droppedOff, metres } of legs) {
    if (pickedUp >= work.end) longest = 0;
    work.metres += Math.max(0, metres - longest);
    longest = Math.max(longest, metres);
    work.seconds += Math.max(0, droppedOff - Math.max(began, work.end));
    work.end = Math.max(work.end, droppedOff);
  }
  return work;
}

/** A driver who charges VAT bills the rider, so the payment holds the whole fare. */
function riderFare({ legs, payments }: Job, fares: number): number | undefined {
  if (payments.some((it) => it.hasVat)) return fares;
  return legs.every(({ price }) => price !== undefined) ? legs.reduce((sum, { price }) => sum + price!, 0) : undefined;
}

function cellsOf(job: Job, { start, seconds, metres }: Work): string[] {
  const [[leg], [payment]] = [job.legs, job.payments];
  const { fares, commission, tips, bonuses } = sumOf(job.payments);
  const isDelivery = job.payments.some((it) => it.isDelivery);
  const fare = isDelivery ? undefined : riderFare(job, fares);
  const utc = leg.offset === undefined ? "" : wallText(start - leg.offset);
  const numbers = [seconds, metres, fares + commission, tips, bonuses, fare ?? ""].map(String);
  return [wallText(start), utc, leg.city || payment.city, leg.product, payment.currency, ...numbers, leg.surge];
}

/** Some years' exports name no city, or have no time in UTC. */
function recipeFor(table: Table): Recipe {
  const { city, started_at, ...fields } = UBER.fields;
  const zone = filled(table, "start_utc").length < table.rows.length ? "" : undefined;
  const named = filled(table, "city").length > 0 || table.rows.length === 0 ? { city } : {};
  return { ...UBER, fields: { ...fields, ...named, started_at: { ...started_at, zone } } };
}
