// Finding a question's answer on the last edition: crates/client/src/analyst/earlier.rs.

import { hex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { publicKey } from "../sharing/keys.ts";
import { type Job, type Question, isSame, latestJobs } from "./jobs.ts";
import type { Pool } from "./pool.ts";

/** Who is said to ask the routine questions: crates/ledger/src/routine.rs. */
export const routineAnalyst = () => hex(publicKey(digest("routine analyst")));

/** A list gives no versions, so members must work out each answer that is tried. */
const MOST_TRIED = 3;

/** A recent job that answered a question on a version. The page has no planner, so the words must be the same. */
export async function answeredOn(pool: Pool, question: Question, version: number): Promise<string | undefined> {
  for (const whose of [{ analyst: routineAnalyst() }, {}]) {
    const { jobs } = await latestJobs(pool, { ...whose, stage: "finished" }, 1);
    const alike = jobs.filter((it) => isSame(it.question, question));
    for (const { job } of alike.slice(0, MOST_TRIED)) {
      const found = await pool.askAny<Job>({ about: "job", job });
      if (found.stage === "done" && found.version === version) return job;
    }
  }
}
