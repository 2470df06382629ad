// Which of a file's trips are new: crates/client/src/saving/sifting.rs, which explains the rules.

import type { Trip } from "../trips/trip.ts";
import { DAY_S, type Kept, NO_CHANCE, type Sent, grouped, reread } from "./rereading.ts";
import { type Work, workOf } from "./tag.ts";
import { twins } from "./twins.ts";

const ROUNDING_S = 5 * 60;
const ROUTINE = 3;

/** One file's tags. Each that is not new comes with the sequence number of the upload that has it, or has its rival. */
export interface Sifted {
  fresh: string[];
  saved: Map<string, number>;
  /** These differ from a saved trip, but would count the same work again. */
  rivals: Map<string, number>;
  /** Those of the rivals of which only the driver knows whether they would. */
  doubtful: string[];
}

/** `others` are the tags of the trips that the driver says are other work. */
export function sift(
  saved: Map<string, number>,
  file: Map<string, Trip>,
  others: Set<string>,
  tagOf: (trip: Trip) => string,
): Sifted {
  const sent = [...file].map(([tag, trip]) => ({ ...workOf(tag), tag, trip }));
  const kept = [...saved].map(([tag, sequence]) => ({ ...workOf(tag), sequence }));
  const inFile = new Set(sent.map((it) => it.identity));
  const repeated = new Map(kept.filter((it) => inFile.has(it.identity)).map((it) => [it.identity, it.sequence]));
  const rest = kept.filter((it) => !inFile.has(it.identity));
  const byDay = grouped(rest, (it) => [dayOf(it)]);
  const unsaved = sent.filter((it) => !repeated.has(it.identity));
  // The trips that the driver vouches for are signs against the rest, even once they are saved.
  const signs = sent.filter((it) => !repeated.has(it.identity) || others.has(it.tag));
  const corrected = new Map([
    ...twins(signs, rest, tagOf),
    ...moved(signs, rest, new Set(repeated.values())),
    ...reread(signs, rest),
  ]);

  const sifted: Sifted = { fresh: [], saved: new Map(), rivals: new Map(), doubtful: [] };
  for (const { tag, identity } of sent) if (repeated.has(identity)) sifted.saved.set(tag, repeated.get(identity)!);
  for (const work of unsaved) {
    const near = [-2, -1, 0, 1, 2].flatMap((days) => byDay.get(dayOf(work) + days) ?? []);
    const [certain, possible] = (["rival", "doubtful"] as const).map((kind) =>
      near.filter((it) => against(work, it) === kind),
    );
    const closest = [certain, possible, corrected.get(work) ?? []].find((it) => it.length > 0);
    if (!closest || others.has(work.tag)) sifted.fresh.push(work.tag);
    else {
      sifted.rivals.set(work.tag, Math.min(...closest.map((it) => it.sequence)));
      if (closest !== certain) sifted.doubtful.push(work.tag);
    }
  }
  return sifted;
}

/** How a trip stands to one saved trip, unless the two are plainly different work. */
function against(a: Sent, b: Work): "rival" | "doubtful" | undefined {
  const hasSameAmounts = a.amounts === b.amounts;
  const startsTogether = a.instant === b.instant || a.start === b.start;
  const ifAlike = hasSameAmounts && startsAlike(a, b) ? "doubtful" : undefined;
  if (a.platform !== b.platform) return hasSameAmounts && startsTogether && (a.isTold || b.isTold) ? "rival" : ifAlike;
  if (!a.isExport && !b.isExport) {
    if (b.instant === undefined ? a.start !== b.start : a.instant !== b.instant)
      return a.start === b.start && startsAlike(a, b) ? "doubtful" : ifAlike;
    return hasSameAmounts || a.span === b.span ? "rival" : "doubtful";
  }
  const mayBeStacked = a.trip.is_typed && !hasSameAmounts && a.span !== b.span;
  if (startsTogether && !mayBeStacked) return "rival";
  const shared = Math.min(a.start + a.span, b.start + b.span) - Math.max(a.start, b.start);
  const later = a.start > b.start ? a : b;
  const mayShareALeg = Math.min(a.legMinutes, b.legMinutes) > 0 && shared > 60 * (later.legMinutes - 1);
  const isReread = a.trip.other_starts?.includes(b.start - a.start);
  if (!startsTogether && 2 * shared <= Math.min(a.span, b.span) && !mayShareALeg && !isReread) return undefined;
  const isApart = a.trip.is_typed && Math.abs(a.start - b.start) >= ROUNDING_S;
  const signs = [hasSameAmounts, isReread, a.start + a.span === b.start + b.span].filter(Boolean).length;
  const isAlike = signs >= 2 || (hasSameAmounts && !isApart) || a.legMinutes + b.legMinutes > 0;
  return isAlike ? "rival" : "doubtful";
}

/** Whether two starts differ in no more than their seconds or their offset. On November's first Sunday the clock shows 1:30 twice. */
function startsAlike(a: Work, b: Work): boolean {
  const [apart, clock] = [Math.abs(a.instant! - b.instant!), new Date(1000 * a.start)];
  const isThatNight = clock.getUTCMonth() === 10 && clock.getUTCDate() <= 7 && clock.getUTCDay() === 0;
  const isShownTwice = apart === 3600 && isThatNight && clock.getUTCHours() === 1;
  return (Math.abs(a.start - b.start) < 60 && !isShownTwice) || apart < 60;
}

/** What a correction may leave of a start. */
const KEPT: Record<string, (work: Work) => number | string> = {
  nothing: () => 0,
  minute: (it) => it.start % 1800,
  date: (it) => dayOf(it),
  timeOfDay: (it) => it.start % DAY_S,
  dial: (it) => it.start % (DAY_S / 2),
  allButTheYear: (it) => new Date(1000 * it.start).toISOString().slice(5),
};

/** The trips that look like a saved one with its start corrected, each with that one. */
function moved(unsaved: Sent[], rest: Kept[], resent: Set<number>): Map<Sent, Kept[]> {
  const found = new Map<Sent, Kept[]>();
  for (const [kept, of] of Object.entries(KEPT)) {
    const key = (it: Work) => [[it.platform, it.amounts, it.span, of(it)].join()];
    const alike = grouped(rest, key);
    const groups = [...grouped(unsaved, key)].map(([name, fresh]) => ({ fresh, old: alike.get(name) ?? [] }));
    const paired = groups.filter(({ fresh, old }) => fresh.length === 1 && old.length === 1);
    const pairs = paired.length;
    const isRezoned = areRezoned(paired.map(({ fresh, old }) => [fresh[0].start, old[0].start]));
    for (const { fresh, old } of groups.filter(({ old }) => old.length > 0)) {
      const isPair = fresh.length === 1 && old.length === 1;
      const [starts, saved] = [fresh, old].map((all) => new Set(all.map((it) => it.start).sort((a, b) => a - b)));
      const shift = shiftOf(starts, saved, !!fresh[0].trip.is_typed);
      const areNoMore = fresh.length <= old.length;
      // Notes that tell of some saved trips again, at about their times, have not moved.
      const areApart =
        kept === "date" && fresh.every((a) => old.every((b) => 2 * Math.abs(a.start - b.start) > a.span));
      for (const work of fresh) {
        const { is_typed } = work.trip;
        const isNotedWithin = (days: number) => is_typed && Math.abs(work.start - old[0].start) <= days * DAY_S;
        const isOtherHalf = [-1, 1].some((it) => saved.has(work.start + (it * DAY_S) / 2));
        const isNear = {
          nothing: (isPair && isNotedWithin(1)) || (is_typed && isOtherHalf),
          minute: isPair && !is_typed && isRezoned,
          date: is_typed ? isPair || (areNoMore && areApart) : isPair && pairs > 1,
          timeOfDay: is_typed ? areNoMore && old.length < ROUTINE : isPair && pairs >= NO_CHANCE && work.isExport,
          dial: isPair && isNotedWithin(7),
          allButTheYear: is_typed,
        }[kept];
        if ((isPair && resent.has(old[0].sequence)) || saved.has(work.start - shift) || isNear)
          found.set(work, [old[0]]);
      }
    }
  }
  return found;
}

/** Whether a program's starts, each beside a saved one in the same minute of another hour, are hardly so by a timetable. */
const areRezoned = (pairs: number[][]) =>
  2 * pairs.filter(([fresh]) => fresh % 60 !== 0).length > pairs.length ||
  pairs.filter(([fresh, old]) => fresh !== old && Math.abs(fresh - old) < DAY_S).length > 1;

/** The seconds, under a day's, by which all the starts of the smaller set have moved, or NaN. Both sets are in order. */
function shiftOf(fresh: Set<number>, old: Set<number>, areTyped: boolean): number {
  const [few, many, sign] = old.size <= fresh.size ? [[...old], fresh, 1] : [[...fresh], old, -1];
  const mayBe = (by: number) =>
    (areTyped && few.length > 1 && Math.abs(by) < DAY_S) || (Math.abs(by) === DAY_S / 2 && few.length === many.size);
  const shifts = [...many].map((it) => it - few[0]).filter(mayBe);
  return sign * (shifts.find((by) => few.every((it) => many.has(it + by))) ?? NaN);
}

export const dayOf = (work: Work) => Math.floor(work.start / DAY_S);
