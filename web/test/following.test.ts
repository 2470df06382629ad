// What a page tells an analyst of a job, no decree can take back.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Job, follow } from "../src/pool/jobs.ts";
import type { Pool } from "../src/pool/pool.ts";
import type { Watch } from "../src/pool/trouble.ts";

const patient: Watch = { signal: new AbortController().signal, heldUp() {} };

test("that a job is held or refused is taken only from a quorum", async () => {
  const lasting: Job = { stage: "refused", reason: "what 2t+1 members have on disk" };
  for (const stage of ["held", "waiting", "refused"]) {
    const glimpses = [{ stage, reason: "what only t+1 have seen" }];
    const pool = {
      persist: (_: Watch, work: () => Promise<Job>) => work(),
      askAny: async (_: object, quorum = false) => (quorum ? lasting : (glimpses.pop() ?? lasting)),
    };
    const told: Job[] = [];
    await follow(pool as unknown as Pool, patient, "", (job) => told.push(job));
    assert.deepEqual(told, [lasting]);
  }
});

test("a job that the state has forgotten is not waited for without end", async ({ mock }) => {
  mock.method(globalThis, "setTimeout", (wake: () => void) => wake());
  let calls = 0;
  const pool = {
    persist: (_: Watch, work: () => Promise<Job>) => work(),
    askAny: async () => (assert.ok(++calls < 100), { stage: "unknown" }),
  };
  const told: Job[] = [];
  await follow(pool as unknown as Pool, patient, "", (job) => told.push(job));
  assert.deepEqual(told.at(-1), { stage: "unknown" });
});
