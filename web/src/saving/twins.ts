// New trips that are saved ones in all but their start: crates/client/src/saving/sifting/twins.rs.

import type { Trip } from "../trips/trip.ts";
import { DAY_S, type Kept, type Sent, grouped, partitionPoint } from "./rereading.ts";
import { type Work, workOf } from "./tag.ts";

const MOST_TRIED = 32;

const outline = (work: Work) => [work.platform, work.amounts, work.span].join();

/** Each with its twin. */
export function twins(unsaved: Sent[], rest: Kept[], tag: (trip: Trip) => string): [Sent, Kept[]][] {
  const written = unsaved.filter((it) => !it.isExport || it.trip.is_typed || it.trip.is_own);
  const inOrder = written.length > 0 ? [...rest].sort((a, b) => a.start - b.start) : [];
  const alike = grouped(inOrder, (it) => [outline(it)]);
  const [likely, possible]: [Sent, Kept[]][][] = [[], []];
  for (const work of written) {
    const all = alike.get(outline(work)) ?? [];
    const at = partitionPoint(all, (it) => it.start < work.start);
    const near = all.slice(Math.max(0, at - MOST_TRIED), at + MOST_TRIED);
    const isTwin = (other: Work) => {
      const started_at = `${new Date(1000 * other.start).toISOString().slice(0, 19)}+00:00`;
      return workOf(tag({ ...work.trip, started_at })).digest === other.digest;
    };
    const keepsAPart = (moved: number) => !work.trip.is_typed || Math.abs(moved) <= DAY_S || moved % 3600 === 0;
    const corrected = near.find((it) => keepsAPart(work.start - it.start) && isTwin(it));
    const twin = corrected ?? near.find(isTwin);
    if (corrected) likely.push([work, [corrected]]);
    if (twin) possible.push([work, [twin]]);
  }
  return 2 * possible.length > unsaved.length ? possible : likely;
}
