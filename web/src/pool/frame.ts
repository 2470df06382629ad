// Which uploads a study takes, and when it runs: crates/query/src/frame.rs.

import { type Bytes, join, option, u8, u32, unhex } from "../sharing/borsh.ts";

export const EVERY = ["week", "month"] as const;

type Dates = [first: string, last: string];

/** What an analyst writes at the top of a file: crates/query/src/heading.rs. The members make a frame of it. */
export interface Heading {
  saved?: Dates;
  /** A fraction of all drivers. */
  sample?: string;
  every?: (typeof EVERY)[number];
  from?: string;
  runs?: number;
}

/** Its fields stand beside a question's or an answer's. */
export interface Frame extends Heading {
  ranges?: [first: number, last: number];
  /** If it is a run, its standing study; its period's first day; and the days on which its trips began. */
  series?: string;
  period?: string;
  started?: Dates;
  /** The study that it revises. The page shows revisions, and cannot ask for one. */
  again?: string;
}

export const fieldsOf = ({ sample, ranges, saved, series, period, started, again }: Frame): Frame => ({
  ...{ sample, ranges, saved },
  ...{ series, period, started, again },
});

const day = (date: string) => Date.parse(date) / 86_400_000;
const days = ([first, last]: Dates) => join(u32(day(first)), u32(day(last) + 1));

/** Nothing, for a study that has none. */
export function encodeFrame({ ranges, saved, every, from, runs, series, started }: Frame): Bytes | undefined {
  const sample = option(ranges ?? null, ([first, last]) => join(u8(first), u8(last - first + 1)));
  if (series) return join(sample, u8(2), unhex(series), days(started!));
  if (every) return join(sample, u8(1), u8(EVERY.indexOf(every)), u32(day(from!)), u8(runs!));
  return saved && join(sample, u8(0), days(saved));
}

/** The first day of one of a standing study's periods, which count from 0. */
export function periodOf({ every, from }: Frame, place: number): string {
  const first = new Date(from!);
  if (every === "week") first.setUTCDate(first.getUTCDate() + 7 * place);
  else first.setUTCMonth(first.getUTCMonth() + place);
  return first.toISOString().slice(0, 10);
}

/** The frame that a heading, which comes to `now` today, came to when some open job was asked, if that job has this heading. */
export function asThen(heading: Heading, now: Frame, then: Frame): Frame {
  const width = ({ ranges }: Frame) => ranges && ranges[1] - ranges[0];
  const isUnderWay = now.every && then.every && then.from! <= now.from! && now.from! < periodOf(then, then.runs!);
  return {
    ...now,
    ...(width(now) === width(then) && { ranges: then.ranges }),
    ...(!heading.from && isUnderWay && { from: then.from }),
    ...(!heading.saved && now.saved && now.saved[0] === then.saved?.[0] && { saved: then.saved }),
  };
}
