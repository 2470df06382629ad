// Saved trips that a file no longer has: crates/client/src/saving/missing.rs.

import { dayOf } from "./sifting.ts";
import { type Work, workOf } from "./tag.ts";

/** Their starts, in order. */
export function missing(saved: Map<string, number>, file: string[]): string[] {
  const shares = (of: (work: Work) => number) => {
    const inFile = new Set(file.map(workOf).map((it) => `${it.platform} ${of(it)}`));
    return (work: Work) => inFile.has(`${work.platform} ${of(work)}`);
  };
  const [start, end, day] = [shares((it) => it.start), shares((it) => it.start + it.span), shares(dayOf)];
  const all = [...saved].map(([tag, sequence]) => ({ ...workOf(tag), sequence }));
  const isKept = (work: Work) => start(work) || end(work);
  const resent = new Set(all.filter(isKept).map((it) => it.sequence));
  const lacked = all.filter((it) => !isKept(it) && day(it) && resent.has(it.sequence));
  return lacked.map((it) => new Date(1000 * it.start).toISOString().slice(0, 16).replace("T", " ")).sort();
}
