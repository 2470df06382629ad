// What the driver says of single rows: which of those in doubt are trips, and which may be left out. Each verdict is kept
// under a digest of its row's cells and of why it was asked about. So it holds wherever that question comes again.

import { workOf } from "../saving/tag.ts";
import type { Doubt, Form, Skipped } from "./form.ts";
import type { Export, Lists } from "./importer.ts";
import { digestOf } from "./remembering.ts";
import { type Said, telling } from "./said.ts";
import type { Trip } from "./trip.ts";

export type Verdicts = Record<string, boolean>;

/** Rows that were joined from several files have no cells of their own. */
export const keyOf = ({ cells }: Form, { row, reason, ...rest }: Doubt | Skipped) =>
  digestOf([cells[row] ?? ("trip" in rest ? rest.trip : [rest.file, row]), reason]);

/** The form once the verdicts are heard. Rows in doubt hold it up until each has one, and so do those that are lost. */
export function judged(opened: Export, said: Said, lists: Lists, verdicts: Verdicts): Form {
  let form = opened.read(said, lists);
  const verdictOn = (row: Doubt | Skipped) => verdicts[keyOf(form, row)];
  if (form.doubts.length > 0 && form.doubts.every((it) => verdictOn(it) !== undefined)) {
    const real = form.doubts.filter(verdictOn).map(({ row }) => row);
    said = telling(said, "real_trips", { value: real.join() || "none" });
    form = opened.read(said, lists);
  }
  if (form.lost.length === 0 || !form.lost.every(verdictOn)) return form;
  return { ...opened.read(telling(said, "leave_out", { value: String(form.lost.length) }), lists), lost: form.lost };
}

/** A row in doubt is a trip if the driver has saved that very trip, from whichever device. */
export function verdictsOfSaved(form: Form, saved: Iterable<string>, tag: (trip: Trip) => string): Verdicts {
  if (form.doubts.length === 0) return {};
  const identities = new Set([...saved].map((it) => workOf(it).identity));
  const real = form.doubts.filter(({ trip }) => identities.has(workOf(tag(trip)).identity));
  return Object.fromEntries(real.map((it) => [keyOf(form, it), true]));
}
