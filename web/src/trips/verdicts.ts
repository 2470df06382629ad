// What the driver says of single rows: which may be read as is proposed, which of those in doubt are trips, and which may be left out.
// Each verdict is kept under a digest of its row's cells and of why it was asked about. So it holds wherever that question comes again.

import { workOf } from "../saving/tag.ts";
import { digestOf } from "./fingerprint.ts";
import type { Change, Doubt, Field, Form, Proposal, Skipped } from "./form.ts";
import type { Export, Lists } from "./importer.ts";
import { type Said, telling } from "./said.ts";
import type { Trip } from "./trip.ts";

export type Verdicts = Record<string, boolean>;

/** Rows that were joined from several files have no cells of their own. */
export const keyOf = ({ cells }: Form, { row, reason, ...rest }: Doubt | Skipped) =>
  digestOf([cells[row] ?? ("trip" in rest ? rest.trip : [rest.file, row]), reason]);

export const keyOfChange = ({ key }: Proposal, { before, after }: Change) =>
  digestOf([key, before, after.started_at, after.city, after.platform, after.duration_s]);

/** The answer that the verdicts give to a form's first open question about rows, if each of its rows has one. */
function answerTo(form: Form, verdicts: Verdicts): [field: Field, rows: string] | undefined {
  const [proposal] = form.proposals;
  if (!proposal && !form.lacks.includes("real_trips")) return;
  const keyed = proposal
    ? proposal.rows.map((it) => ({ row: it.row, verdict: verdicts[keyOfChange(proposal, it)] }))
    : form.doubts.map((it) => ({ row: it.row, verdict: verdicts[keyOf(form, it)] }));
  if (keyed.some(({ verdict }) => verdict === undefined)) return;
  const agreed = keyed.filter(({ verdict }) => verdict).map(({ row }) => row);
  return [(proposal?.key ?? "real_trips") as Field, agreed.join() || "none"];
}

/**
 * The form once the verdicts are heard. Each question holds it up until all its rows have one, and so do the rows that are lost.
 * Its proposals are those that have been answered, and the next.
 */
export function judged(opened: Export, said: Said, lists: Lists, verdicts: Verdicts): Form {
  let form = opened.read(said, lists);
  const proposals = form.proposals.slice(0, 1);
  for (let answer; (answer = answerTo(form, verdicts));) {
    said = telling(said, answer[0], { value: answer[1] });
    form = opened.read(said, lists);
    proposals.push(...form.proposals.slice(0, 1));
  }
  const { lost, cells } = form;
  if (lost.length > 0 && lost.every((it) => verdicts[keyOf(form, it)]))
    form = opened.read(telling(said, "leave_out", { value: String(lost.length) }), lists);
  return { ...form, lost, cells: { ...cells, ...form.cells }, proposals };
}

/** The driver has said yes to a row if they have saved the very trip that a yes makes of it, from whichever device. */
export function verdictsOfSaved(form: Form, saved: Iterable<string>, tag: (trip: Trip) => string): Verdicts {
  const keyed = [
    ...form.doubts.map((it) => [keyOf(form, it), it.trip] as const),
    ...form.proposals.flatMap((it) => it.rows.map((row) => [keyOfChange(it, row), row.after] as const)),
  ];
  if (keyed.length === 0) return {};
  const identities = new Set([...saved].map((it) => workOf(it).identity));
  const known = keyed.filter(([, trip]) => identities.has(workOf(tag(trip)).identity));
  return Object.fromEntries(known.map(([key]) => [key, true]));
}
