// A file that may be a saved one, read or written anew: crates/client/src/saving/sifting/rereading.rs.

import type { Trip } from "../trips/trip.ts";
import type { Work } from "./tag.ts";

export const DAY_S = 86_400;
export const NO_CHANCE = 3;
const ROUND_S = 5 * 60;

export type Sent = Work & { tag: string; trip: Trip };
export type Kept = Work & { sequence: number };

/** What a new trip may have in common with a saved one. */
interface Likeness {
  keys(work: Work): string[];
  /** The keys of the saved trips that a new one may be, beside its own. */
  sought?(work: Sent): string[];
  holds(work: Sent, other: Work): boolean;
  /** Of those that are found, so many begin at an `odd` time, which is not round. */
  areEnough?(found: number, lacked: number, unsaved: number, odd: number): boolean;
}

const dialOf = (work: Work) => work.start % (DAY_S / 2);
const mayShareApp = (a: Work, b: Work) => a.platform === b.platform || a.isTold || b.isTold;
const isImported = (a: Work, b: Work) => a.isExport || b.isExport;
const areNoChance = (found: number, lacked: number) => Math.min(found, lacked) >= NO_CHANCE;
const numbersOf = (work: Work) => [
  [dialOf(work), new Date(1000 * work.start).toISOString().slice(2, 10).split("-").sort()].join(),
];

const ANSWERS: Likeness = {
  keys: ({ start, instant }) => [`${start}`, ...(instant === undefined ? [] : [`${instant}Z`])],
  sought: ({ start, trip: { other_starts = [], rereadings = [] } }) =>
    [0, ...other_starts].flatMap((column) => [0, ...rereadings].map((by) => `${start + column + by}`)),
  holds: (a, b) => mayShareApp(a, b) && isImported(a, b),
};

const END: Likeness = {
  keys: ({ start, span }) => [`${start + span}`],
  sought: ({ start, span, trip: { rereadings = [] } }) => rereadings.map((by) => `${start + span + by}`),
  holds: (a, b) => mayShareApp(a, b) && !!a.trip.is_typed,
};

const DIAL: Likeness = {
  keys: (work) => [`${dialOf(work)}`],
  holds: ANSWERS.holds,
  areEnough(found, lacked, unsaved, odd) {
    const shared = Math.min(found, lacked);
    const isWhole = shared === Math.min(lacked, unsaved);
    const quarters = isWhole || odd > 0 ? 2 : 3;
    return 4 * shared > quarters * Math.max(lacked, unsaved) || (isWhole && odd >= NO_CHANCE);
  },
};

const ROUTINE: Likeness = {
  keys: (work) => [[dialOf(work), work.span, work.amounts].join()],
  holds: END.holds,
  areEnough: areNoChance,
};

const ONE_FIGURE: Likeness = {
  keys: numbersOf,
  holds: (a, b) =>
    (a.span === b.span || a.amounts === b.amounts) && (a.trip.is_typed || (a.start === b.start && isImported(a, b))),
  areEnough: areNoChance,
};

const BOTH_FIGURES: Likeness = {
  keys: numbersOf,
  holds(a, b) {
    const hasMoved = a.start !== b.start && (a.trip.is_typed || (a.start - b.start) % DAY_S === 0);
    return mayShareApp(a, b) && a.span === b.span && a.amounts === b.amounts && hasMoved;
  },
};

const OTHER_YEAR: Likeness = {
  keys: (work) => [[dialOf(work), new Date(1000 * work.start).toISOString().slice(5, 10)].join()],
  holds: (a, b) =>
    END.holds(a, b) && (a.span === b.span || a.amounts === b.amounts) && Math.abs(a.start - b.start) > DAY_S,
};

/** The trips that have a likeness, each with its earliest twin, if they are most of the new trips or of what the file lacks. */
function find({ keys, sought, holds, areEnough }: Likeness, unsaved: Sent[], rest: Kept[]): [Sent, Kept[]][] {
  const byKey = grouped(rest, keys);
  const found = unsaved.flatMap((work): [Sent, Kept[]][] => {
    const alike = [...keys(work), ...(sought?.(work) ?? [])].flatMap((key) => byKey.get(key) ?? []);
    const twins = alike.filter((it) => holds(work, it));
    return twins.length > 0 ? [[work, [twins.reduce((a, b) => (b.sequence < a.sequence ? b : a))]]] : [];
  });
  const uploads = new Set(found.map(([, [twin]]) => twin.sequence));
  const lacked = rest.filter((it) => uploads.has(it.sequence)).length;
  const areMost = 2 * found.length > Math.min(lacked, unsaved.length);
  const odd = found.filter(([{ start }]) => start % ROUND_S !== 0).length;
  return areMost && (areEnough?.(found.length, lacked, unsaved.length, odd) ?? true) ? found : [];
}

/** The trips of such a file, each with the saved one that it may be. */
export function reread(unsaved: Sent[], rest: Kept[]): [Sent, Kept[]][] {
  const uploads = grouped(unsaved.some((it) => it.trip.is_day_told) ? rest : [], (it) => [it.sequence]);
  return [
    ...[...uploads.values()].flatMap((upload) => find(DIAL, unsaved, upload)),
    ...[ROUTINE, ONE_FIGURE, OTHER_YEAR, END, ANSWERS, BOTH_FIGURES].flatMap((likeness) =>
      find(likeness, unsaved, rest),
    ),
  ];
}

/** Each under every one of its keys. */
export function grouped<T, K>(all: T[], keys: (it: T) => K[]): Map<K, T[]> {
  const groups = new Map<K, T[]>();
  for (const it of all) for (const key of keys(it)) (groups.get(key) ?? groups.set(key, []).get(key)!).push(it);
  return groups;
}

/** How many come before the first that fails, where all that pass come first. */
export function partitionPoint<T>(all: T[], passes: (it: T) => boolean): number {
  let [low, high] = [0, all.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (passes(all[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}
