// What a page tells an analyst of a job, no decree can take back.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Job, cancel, follow, send } from "../src/pool/jobs.ts";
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

test("nor is one that is sent or cancelled again, and neither is called refused", async () => {
  const pool = {
    persist: (_: Watch, work: () => Promise<unknown>) => work(),
    gateways: { call: async () => ({ is_forgotten: true }) },
    askAny: async () => ({ stage: "unknown" }),
    charter: { network: "00" },
  } as unknown as Pool;
  assert.equal(await send(pool, patient, { job: "ab", signed: new Uint8Array() }), "ab");
  await assert.rejects(cancel(pool, patient, new Uint8Array(32), "ab"), /ledgerline result ab. says how it ended/);
});
