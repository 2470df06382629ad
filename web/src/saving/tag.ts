// How a driver knows the trips that it has sent before: crates/client/src/saving/tag.rs, which explains the rules.

import { type Bytes, hex, u32, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { type Trip, encodeTrip, wallClock } from "../trips/trip.ts";

export const TAG_BYTES = 16;
const EXPORT = 0x80;
const TOLD = 0x40;
const NO_OFFSET = -0x8000;
const DAY_S = 86_400;

export function tagOf(key: Bytes, platforms: string[], trip: Trip): string {
  const [clock, ahead] = [trip.started_at.slice(0, -6), trip.started_at.slice(-6)];
  const tag = new Uint8Array(TAG_BYTES);
  const view = new DataView(tag.buffer);
  const kind = (trip.span_s === undefined ? 0 : EXPORT) | (trip.is_platform_told ? TOLD : 0);
  view.setUint8(0, kind | platforms.indexOf(trip.platform));
  view.setUint32(1, wallClock(trip).getTime() / 1000, true);
  view.setUint16(5, Math.max(1, Math.min(trip.span_s ?? trip.duration_s, 0xffff)), true);
  if (trip.shortest_leg_s !== undefined) tag[7] = Math.max(1, Math.min(Math.ceil(trip.shortest_leg_s / 60), 255));
  tag.set(digest("trip's amounts", key, u32(trip.distance_m), u32(trip.base_pay_cents)).subarray(0, 2), 8);
  tag.set(digest("trip's tag", key, encodeTrip({ ...trip, started_at: `${clock}+00:00` })).subarray(0, 4), 10);
  view.setInt16(14, (ahead[0] === "-" ? -1 : 1) * (60 * Number(ahead.slice(1, 3)) + Number(ahead.slice(4))), true);
  return hex(tag);
}

/** One file's tags. Each that is not new comes with the sequence number of the upload that has it, or has its rival. */
export interface Sifted {
  fresh: string[];
  saved: Map<string, number>;
  /** These differ from a saved trip, but would count the same work again. */
  rivals: Map<string, number>;
}

export function sift(saved: Map<string, number>, file: string[]): Sifted {
  const [repeated, byDay] = [new Set(file), new Map<number, [Work, number][]>()];
  for (const [tag, sequence] of saved) {
    if (repeated.has(tag)) continue;
    const other = workOf(tag);
    (byDay.get(other.day) ?? byDay.set(other.day, []).get(other.day)!).push([other, sequence]);
  }
  const sifted: Sifted = { fresh: [], saved: new Map(), rivals: new Map() };
  const rivalsOf = (work: Work) =>
    [-2, -1, 0, 1, 2].flatMap((days) => byDay.get(work.day + days) ?? []).filter(([other]) => areRivals(work, other));
  for (const tag of repeated) {
    const rivals = saved.has(tag) || byDay.size === 0 ? [] : rivalsOf(workOf(tag));
    if (saved.has(tag)) sifted.saved.set(tag, saved.get(tag)!);
    else if (rivals.length > 0) sifted.rivals.set(tag, Math.min(...rivals.map(([, sequence]) => sequence)));
    else sifted.fresh.push(tag);
  }
  return sifted;
}

type Work = ReturnType<typeof workOf>;

function workOf(tag: string) {
  const view = new DataView(Uint8Array.from(unhex(tag)).buffer);
  const [start, offset] = [view.getUint32(1, true), view.getInt16(14, true)];
  return {
    isExport: (view.getUint8(0) & EXPORT) !== 0,
    isTold: (view.getUint8(0) & TOLD) !== 0,
    platform: view.getUint8(0) & ~(EXPORT | TOLD),
    start,
    day: Math.floor(start / DAY_S),
    span: view.getUint16(5, true),
    legMinutes: view.getUint8(7),
    amounts: view.getUint16(8),
    instant: offset === NO_OFFSET ? undefined : start - 60 * offset,
    stored: tag.slice(0, 28),
  };
}

function areRivals(a: Work, b: Work): boolean {
  if (!a.isExport && !b.isExport) return a.stored === b.stored && [a.instant, b.instant].includes(undefined);
  const shared = Math.min(a.start + a.span, b.start + b.span) - Math.max(a.start, b.start);
  if (a.platform !== b.platform)
    return a.amounts === b.amounts && (a.instant === b.instant || a.start === b.start) && (a.isTold || b.isTold);
  const later = a.start > b.start ? a : b;
  const mayShareALeg = Math.min(a.legMinutes, b.legMinutes) > 0 && shared > 60 * (later.legMinutes - 1);
  return 2 * shared > Math.min(a.span, b.span) || a.instant === b.instant || mayShareALeg;
}
