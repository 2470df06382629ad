// New trips that were driven during saved ones: crates/client/src/saving/sifting/stacking.rs.

import { type Trip, wallClock, wholeSeconds } from "../trips/trip.ts";
import { partitionPoint } from "./rereading.ts";
import { workOf } from "./tag.ts";

const HANDOVER_S = 300;
const MOST_AT_ONCE = 4;
const LONGEST_S = 0xffff;

interface Span {
  start: number;
  end: number;
}

/** A trip that overlaps saved ones, and the seconds that it would keep, unless those are too few. */
export interface Stacked {
  trip: Trip;
  keptS?: number;
}

export interface Stacking {
  /** The trips to send, some of them shortened. Their tags stay the same. */
  sent: Trip[];
  /** Those that the driver must be asked about. */
  open: Stacked[];
  /** The tags of those that are left out, each with the sequence number of an upload that has its time. */
  within: Map<string, number>;
}

const spanOf = ({ start, span }: { start: number; span: number }): Span => ({ start, end: start + span });
const inOrder = <T extends Span>(all: T[]) => all.sort((a, b) => a.start - b.start);
const shares = (trip: Trip) => trip.shared_s !== undefined;
const overlap = (a: Span, b: Span) => a.start < b.end && b.start < a.end;

function meets<T extends Span>(own: Span, all: T[]): T[] {
  const [from, to] = [own.start - LONGEST_S, own.end].map((moment) => partitionPoint(all, (it) => it.start < moment));
  return all.slice(from, to).filter((it) => overlap(it, own));
}

/** All the seconds that `saved` have, and its part of the rest, which it shares evenly with `peers`. */
function givesUp(own: Span, saved: Span[], peers: Span[]): number {
  const ends = [own, ...saved, ...peers].flatMap((it) => [it.start, it.end]);
  const cuts = [...new Set(ends.map((it) => Math.min(Math.max(it, own.start), own.end)))].sort((a, b) => a - b);
  const underWay = (all: Span[], moment: number) => all.filter((it) => it.start <= moment && moment < it.end).length;
  const part = (from: number, at: number) =>
    underWay(saved, from) > 0 ? 0 : (cuts[at + 1] - from) / (1 + underWay(peers, from));
  return own.end - own.start - cuts.slice(0, -1).reduce((sum, from, at) => sum + part(from, at), 0);
}

/** What becomes of the `fresh` trips of a file. `atOnce` has those that the driver says overlap saved ones, once they have been asked. */
export function stack(saved: Map<string, number>, file: Map<string, Trip>, fresh: string[], atOnce?: Set<Trip>) {
  const stacking: Stacking = { sent: [], open: [], within: new Map() };
  if (saved.size === 0 || fresh.length === 0) return { ...stacking, sent: fresh.map((tag) => file.get(tag)!) };
  const repeated = new Map([...file].map(([tag, trip]) => [workOf(tag).identity, shares(trip)]));
  const kept = [...saved].map(([tag, sequence]) => ({ work: workOf(tag), sequence }));
  const busy = inOrder(kept.map((it) => ({ ...it, ...spanOf(it.work), isShared: repeated.get(it.work.identity) })));
  const all = fresh.map((tag) => {
    const [trip, span] = [file.get(tag)!, spanOf(workOf(tag))];
    const near = trip.span_s === undefined || trip.is_own ? [] : meets(span, busy);
    const during = near.filter(({ isShared }) => isShared === undefined || (isShared && shares(trip)));
    const common = during.length > 0 ? givesUp(span, during, []) : 0;
    const isHandover = !trip.is_typed && common <= HANDOVER_S && 2 * common <= wholeSeconds(trip);
    return { ...span, tag, trip, during, word: during.length > 0 && (isHandover || atOnce?.has(trip)) };
  });
  type Own = (typeof all)[number];
  const keptBeside = (own: Own, during: Span[], sharing: Own[]) => {
    const peers = shares(own.trip) ? meets(own, sharing).filter((it) => it !== own) : [];
    return Math.max(1, Math.round(wholeSeconds(own.trip) - givesUp(own, during, peers)));
  };
  const sharing = inOrder(all.filter((it) => shares(it.trip)));
  const stays = (it: Own) =>
    it.word === false || MOST_AT_ONCE * keptBeside(it, it.during, sharing) >= wholeSeconds(it.trip);
  const sent = new Set(all.filter(stays).map((it) => it.tag));
  const staying = sharing.filter((it) => sent.has(it.tag));
  const unsent = inOrder(
    [...file].flatMap(([tag, trip]) => (shares(trip) && !sent.has(tag) ? spanOf(workOf(tag)) : [])),
  );
  for (const own of all) {
    const { tag, trip, during, word } = own;
    const isOwed = shares(trip) && meets(own, unsent).length > 0;
    const keptS =
      sent.has(tag) && (word !== false || isOwed) ? keptBeside(own, word === false ? [] : during, staying) : undefined;
    if (word === undefined) stacking.open.push({ trip, keptS });
    else if (!sent.has(tag)) stacking.within.set(tag, during[0].sequence);
    else stacking.sent.push(keptS ? { ...trip, duration_s: keptS, shared_s: wholeSeconds(trip) - keptS } : trip);
  }
  return stacking;
}

/** The first so many trips, and all that share time with them. A later upload would take that time for theirs alone. */
export function wholeStacks(trips: Trip[], count: number): Trip[] {
  const spans = trips.filter(shares).map((trip) => {
    return { trip, ...spanOf({ start: wallClock(trip).getTime() / 1000, span: trip.span_s! }) };
  });
  const [part, sharing] = [new Set(trips.slice(0, count)), inOrder(spans)];
  const reached = new Set(sharing.filter((it) => part.has(it.trip)));
  for (const own of reached) meets(own, sharing).forEach((it) => reached.add(it));
  reached.forEach(({ trip }) => part.add(trip));
  return [...part];
}
