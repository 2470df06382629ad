// How a driver knows the trips that it has sent before: crates/client/src/saving/tag.rs.

import { type Bytes, hex, u32, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { type Trip, encodeTrip, wallClock, wholeSeconds } from "../trips/trip.ts";

export const TAG_BYTES = 16;
const EXPORT = 0x80;
const TOLD = 0x40;
const NO_OFFSET = -0x8000;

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
  const whole = { ...trip, started_at: `${clock}+00:00`, duration_s: wholeSeconds(trip) };
  tag.set(digest("trip's tag", key, encodeTrip(whole)).subarray(0, 4), 10);
  view.setInt16(14, (ahead[0] === "-" ? -1 : 1) * (60 * Number(ahead.slice(1, 3)) + Number(ahead.slice(4))), true);
  return hex(tag);
}

export type Work = ReturnType<typeof workOf>;

/** What a tag says. */
export function workOf(tag: string) {
  const view = new DataView(Uint8Array.from(unhex(tag)).buffer);
  const [start, offset] = [view.getUint32(1, true), view.getInt16(14, true)];
  const platform = view.getUint8(0) & ~(EXPORT | TOLD);
  return {
    isExport: (view.getUint8(0) & EXPORT) !== 0,
    isTold: (view.getUint8(0) & TOLD) !== 0,
    platform,
    start,
    span: view.getUint16(5, true),
    legMinutes: view.getUint8(7),
    amounts: view.getUint16(8),
    digest: view.getUint32(10),
    instant: offset === NO_OFFSET ? undefined : start - 60 * offset,
    /** The same for equal trips, however they were read. */
    identity: `${platform} ${start} ${tag.slice(16)}`,
  };
}
