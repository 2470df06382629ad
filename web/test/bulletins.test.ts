import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { checkpoint } from "../src/pool/bulletin.ts";
import type { Charter } from "../src/pool/charter.ts";
import { Pool } from "../src/pool/pool.ts";
import { hex, join, u8, u64 } from "../src/sharing/borsh.ts";

const NETWORK = "11".repeat(32);
const ENDORSEMENT = new TextEncoder().encode("ledgerline council endorsement");
const { getPublicKey, hash, sign } = bls12_381.shortSignatures;
const secret = (council: number) => new Uint8Array(32).fill(council);

/** One with no committees, verdicts or cities. */
function bulletin(council: number, position: number, timeMs: number) {
  const [head, body] = [new Uint8Array(40), join(u64(timeMs), u64(position), new Uint8Array(8 + 12 + 32 + 12))];
  const digest = checkpoint(NETWORK, join(head, new Uint8Array(48), body));
  const point = hash(join(u8(ENDORSEMENT.length), ENDORSEMENT, digest), "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
  return join(head, sign(point, secret(council)).toBytes(), body);
}

const keyOf = (council: number) => hex(getPublicKey(secret(council)).toBytes());

/** Returns what shows an open page a bulletin, and says which the page then goes by. It has the first council's key. */
function openPage(context: TestContext, hosted = { council: 1 }, liars: string[] = []) {
  const gateways = ["http://gateway.invalid"];
  const load = (council: number) =>
    ({ network: NETWORK, council_key: keyOf(council), epoch_ms: 1e9, gateways }) as Charter;
  const pool = new Pool(
    load(1),
    (found) => liars.push(...found),
    async () => load(hosted.council),
  );
  return async (...shown: Parameters<typeof bulletin>) => {
    context.mock.method(globalThis, "fetch", async () => new Response(bulletin(...shown) as Uint8Array<ArrayBuffer>));
    const { position, timeMs } = await pool.bulletin(0);
    return [position, timeMs];
  };
}

test("a page goes by the highest position, though the clocks were put back, and then by the latest date", async (context) => {
  const [show, now] = [openPage(context), Date.now()];
  assert.deepEqual(await show(1, 5, now + 86_400_000), [5, now + 86_400_000]);
  assert.deepEqual(await show(1, 6, now), [6, now]);
  assert.deepEqual(await show(1, 5, now + 86_400_000), [6, now]);
  assert.deepEqual(await show(1, 6, now + 1), [6, now + 1]);
  assert.deepEqual(await show(1, 6, now), [6, now + 1]);
});

test("an open page never weighs the bulletins of two decrees, since it has the key of one", async (context) => {
  const [show, now] = [openPage(context), Date.now()];
  assert.deepEqual(await show(1, now * 1000 + 7, now), [now * 1000 + 7, now]);
  await assert.rejects(show(2, (now + 1) * 1000, now + 1), { kind: "forged" });
});

test("an open page follows a recovery once the charter beside it has, and blames no gateway for that", async (context) => {
  const [hosted, liars, now] = [{ council: 1 }, [] as string[], Date.now()];
  const show = openPage(context, hosted, liars);
  await show(1, now * 1000 + 7, now);
  hosted.council = 2;
  assert.deepEqual([await show(2, now * 1000, now), liars], [[now * 1000, now], []]);
  await assert.rejects(show(1, now * 1000 + 8, now), { kind: "forged" });
  assert.equal(liars.length, 1);
});
