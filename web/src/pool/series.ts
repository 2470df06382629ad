// A standing study's runs: crates/node/src/witness/series.rs.

import type { Job, Listed, Study } from "./jobs.ts";
import type { Pool } from "./pool.ts";
import { Trouble, type Watch } from "./trouble.ts";

export interface Progress {
  /** The jobs of those that have ended, in order. */
  runs: string[];
  /** The place of each one's period among all, from 0. */
  places: number[];
  under_way: number;
  next_period: string | null;
  next_run: string | null;
  is_put_off: boolean;
}

/** A run that has ended. One that was refused has a reason, and no study. */
export interface Run {
  job: string;
  found?: Job & { stage: "done"; answer: Study };
  reason?: string;
}

/** The latest standing studies that have had a run. */
export const standingStudies = (pool: Pool) => pool.askAny<Listed[]>({ about: "standing" });

/** With a `quorum`, no decree can undo what it says. */
export async function progressOf(pool: Pool, job: string, quorum = false): Promise<Progress> {
  const found = await pool.askAny<Progress | null>({ about: "series", job }, quorum);
  if (!found) throw new Trouble("waiting");
  return found;
}

/** Fetches those of some runs that are not `known`, the latest first, and reports all that it has after each. */
export async function fetchRuns(
  pool: Pool,
  watch: Watch,
  jobs: string[],
  report: (runs: Run[]) => void,
  known: Run[] = [],
) {
  const byJob = new Map(known.map((run) => [run.job, run]));
  const soFar = () => jobs.flatMap((job) => byJob.get(job) ?? []);
  for (const job of jobs.filter((it) => !byJob.has(it)).reverse()) {
    const run = await pool.persist(watch, async (): Promise<Run> => {
      const found = await pool.askAny<Job>({ about: "job", job });
      if (found.stage !== "done" && found.stage !== "refused") throw new Trouble("waiting");
      return found.stage === "done" ? { job, found: found as Run["found"] } : { job, reason: found.reason };
    });
    byJob.set(job, run);
    report(soFar());
  }
  return soFar();
}
