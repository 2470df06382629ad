// Which payments are for which trips: crates/trips/src/import/uber/matching.rs, which explains the rules.

import type { Place } from "../table.ts";
import type { Payment } from "./payments.ts";

const SLACK_S = 5;
const LONGEST_LEAD_S = 3600;

/** One row of a table of trips. Times are seconds on the local clock. */
export interface Leg {
  place: Place;
  requested: number;
  began: number;
  pickedUp: number;
  droppedOff: number;
  /** How far the local clock is ahead of UTC. */
  offset?: number;
  metres: number;
  price?: number;
  city: string;
  product: string;
  surge: string;
  isDelivery: boolean;
}

/** What becomes one trip. */
export interface Job {
  legs: Leg[];
  payments: Payment[];
  isMatched: boolean;
}

/** Both lists are in order of time, and so are the jobs. */
export function match(legs: Leg[], payments: Payment[]): Job[] {
  const unclaimed = new Map(payments.map((payment) => [payment.at, payment]));
  const rides = legs
    .filter((leg) => !leg.isDelivery)
    .map((leg) => {
      const payments = [leg.requested - 1, leg.requested].flatMap((at) => unclaimed.get(at) ?? []);
      for (const { at } of payments) unclaimed.delete(at);
      return { legs: [leg], payments, isMatched: payments.length > 0 };
    });
  const orders = [...unclaimed.values()].filter((payment) => payment.isDelivery);
  const delivered = deliveries(
    legs.filter((leg) => leg.isDelivery),
    orders,
  );
  return batched([...rides, ...delivered].sort((a, b) => a.legs[0].began - b.legs[0].began));
}

function deliveries(legs: Leg[], orders: Payment[]): Job[] {
  const jobs: Job[] = [];
  let next = 0;
  for (const leg of legs) {
    const isRecent = (order?: Payment) => order !== undefined && leg.requested - order.at <= LONGEST_LEAD_S;
    let job = jobs.at(-1);
    const isOpen = ({ legs, payments }: Job) =>
      legs.length > payments.length ? orders[next]?.at <= legs.at(-1)!.pickedUp : isRecent(payments[legs.length]);
    if (!job || !isOpen(job)) jobs.push((job = { legs: [], payments: [], isMatched: false }));
    for (; next < orders.length && orders[next].at <= leg.requested + SLACK_S; next++) {
      if (isRecent(orders[next])) job.payments.push(orders[next]);
    }
    job.legs.push(leg);
    job.isMatched = job.legs.length === job.payments.length;
  }
  return jobs;
}

function batched(jobs: Job[]): Job[] {
  const batches: Job[] = [];
  let busyUntil = -Infinity;
  for (const job of jobs) {
    const last = batches.at(-1);
    if (last && job.legs.some((leg) => leg.pickedUp < busyUntil)) {
      last.legs.push(...job.legs);
      last.payments.push(...job.payments);
      last.isMatched &&= job.isMatched;
    } else batches.push(job);
    busyUntil = Math.max(busyUntil, ...job.legs.map((leg) => leg.droppedOff));
  }
  return batches;
}
