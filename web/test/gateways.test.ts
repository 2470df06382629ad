// Leaving a gateway that has fallen silent, in virtual time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Charter } from "../src/pool/charter.ts";
import { Pool } from "../src/pool/pool.ts";
import { Trouble } from "../src/pool/trouble.ts";

const PARCEL = new Uint8Array(10_000);
const MOST_SECONDS = 600;

/** How long some calls take side by side, given the seconds that each gateway needs for any reply. */
async function seconds({ mock }: TestContext, needed: Record<string, number>, ...bodies: (Uint8Array | undefined)[]) {
  mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  mock.method(AbortSignal, "timeout", (ms: number) => {
    const timer = new AbortController();
    setTimeout(() => timer.abort(), ms);
    return timer.signal;
  });
  const reply = (url: string, { signal }: RequestInit) =>
    new Promise((done, fail) => {
      signal!.addEventListener("abort", fail);
      setTimeout(() => done({ status: 200, arrayBuffer: () => new ArrayBuffer(0) }), 1000 * needed[url.split("/")[0]]);
    });
  mock.method(globalThis, "fetch", reply);
  const pool = new Pool({ gateways: Object.keys(needed) } as Charter, () => {});
  const watch = { signal: new AbortController().signal, heldUp() {} };
  let left = bodies.length;
  for (const body of bodies) pool.persist(watch, () => pool.gateways.call("any", body, () => left--));
  let passed = 0;
  for (; left > 0 && passed < MOST_SECONDS; passed++) {
    mock.timers.tick(1000);
    await new Promise(setImmediate);
  }
  return passed;
}

test("two calls that fail together leave a silent gateway", async (context) => {
  assert.ok((await seconds(context, { silent: MOST_SECONDS, sound: 1 }, undefined, undefined)) < 20);
});

test("parcels leave one as soon", async (context) => {
  assert.ok((await seconds(context, { silent: MOST_SECONDS, sound: 1 }, PARCEL, PARCEL, PARCEL)) < 20);
});

test("parcels get through a link so poor that probes wait behind them", async (context) => {
  assert.ok((await seconds(context, { one: 80, other: 80 }, PARCEL, PARCEL)) < 180);
});

test("a parcel is not taken from the only gateway", async (context) => {
  assert.equal(await seconds(context, { only: 80 }, PARCEL), 80);
});

test("the connection is blamed only if the gateway gives no bulletin", async ({ mock }) => {
  for (const [isUp, kind] of [
    [true, "waiting"],
    [false, "unreachable"],
  ] as const) {
    const pool = new Pool({ gateways: ["only"] } as Charter, () => {});
    mock.method(pool.gateways, "call", async (path: string) => {
      if (!isUp || path !== "bulletin") throw new Trouble("unreachable");
    });
    const [stopping, told] = [new AbortController(), [] as unknown[]];
    const heldUp = (trouble?: Trouble) => told.push(trouble?.kind) === 2 && stopping.abort();
    const asking = () =>
      pool
        .lastBulletin(0)
        .catch(() => {})
        .then(() => pool.gateways.call("jobs", undefined, () => {}));
    await assert.rejects(pool.persist({ signal: stopping.signal, heldUp }, asking));
    assert.deepEqual(told, [kind, kind]);
  }
});
