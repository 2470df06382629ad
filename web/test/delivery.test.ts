// A long upload to thirteen made-up members, in virtual time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Member } from "../src/pool/bulletin.ts";
import type { Gateways } from "../src/pool/gateways.ts";
import { sleep } from "../src/pool/trouble.ts";
import { Delivery } from "../src/saving/delivery.ts";

const [SEATS, LIARS, PIECES, CALL_MS] = [13, 4, 200, 500];

/** Runs `work` on a clock that jumps to the next timer, and returns how long it took. */
async function timed(context: TestContext, work: () => Promise<void>) {
  let [now, isOver] = [0, false];
  const timers: [number, () => void][] = [];
  context.mock.method(Date, "now", () => now);
  context.mock.method(globalThis, "setTimeout", (wake: () => void, ms: number) => timers.push([now + ms, wake]));
  const working = work().finally(() => (isOver = true));
  while ((await new Promise(setImmediate), !isOver)) {
    const [at, wake] = timers.sort((a, b) => a[0] - b[0]).shift()!;
    now = Math.max(now, at);
    wake();
  }
  context.mock.restoreAll();
  await working;
  return now;
}

/** Presses until every honest member has it all, as it must if the liars then hold back. Each hundredth call to one is lost. */
async function deliver(lie: (seat: number, piece: number) => Promise<string>) {
  const held: number[] = Array(SEATS).fill(0);
  let calls = 0;
  const call = async (path: string, [piece]: Uint8Array) => {
    const [seat, isInquiry] = [Number(path.split("/")[1]), path.endsWith("inquire")];
    await sleep(CALL_MS);
    if (seat < LIARS) return { fate: isInquiry ? "unknown" : await lie(seat, piece) };
    if (++calls % 100 === 0) throw new Error("cut");
    if (!isInquiry && piece === held[seat]) held[seat]++;
    return { fate: held[seat] > (isInquiry ? PIECES - 1 : piece) ? "held" : "unknown" };
  };
  const deal = async (piece: number) => held.map(() => Uint8Array.of(piece));
  const members = held.map((_, seat) => ({ id: String(seat) }) as Member);
  const delivery = new Delivery(members, { nonce: "", manifest: new Uint8Array(), pieces: PIECES, deal });
  while (held.slice(LIARS).some((pieces) => pieces < PIECES)) {
    await delivery.press({ call } as unknown as Gateways, async () => {}).catch(() => {});
    await sleep(4000);
  }
}

// UL21. It is expected to fail in just this way.
test("open bug: a member that has vanished is not waited for", async (context) => {
  const call = (path: string) => sleep(path.includes("/0/") ? 60_000 : CALL_MS).then(() => ({ fate: "held" }));
  const members = Array.from({ length: SEATS }, (_, seat) => ({ id: String(seat) }) as Member);
  const deal = async () => members.map(() => new Uint8Array());
  const delivery = new Delivery(members, { nonce: "", manifest: new Uint8Array(), pieces: 2, deal });
  const took = await timed(context, () => delivery.press({ call } as unknown as Gateways, async () => {}));
  assert.throws(() => assert.ok(took < 4 * CALL_MS, "it is waited for"), /it is waited for/);
});

const LIES = {
  "answer at once": async () => "held",
  "forget each tenth piece": async (_: number, piece: number) => (piece % 10 === 9 ? "unknown" : "held"),
  "are always a little late": () => sleep(2000).then(() => "held"),
  "are always very late": () => sleep(80_000).then(() => "held"),
  "take turns to be late": (seat: number, piece: number) =>
    sleep(seat ? +(piece % 4 === seat) * 89_000 : 60_000).then(() => "held"),
};

for (const [name, lie] of Object.entries(LIES)) {
  test(`liars who ${name} slow a long upload by only so much`, async (context) => {
    const times = (await timed(context, () => deliver(lie))) / (PIECES * CALL_MS);
    assert.ok(times < 15, `it took ${Math.round(times)} times as long as its calls`);
  });
}
