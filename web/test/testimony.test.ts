import assert from "node:assert/strict";
import { test } from "node:test";
import type { Charter } from "../src/pool/charter.ts";
import { Pool } from "../src/pool/pool.ts";
import { type Asked, sworn, weigh } from "../src/pool/testimony.ts";
import { hex } from "../src/sharing/borsh.ts";
import { publicKey, sign } from "../src/sharing/keys.ts";

const [NETWORK, FORGED] = ["11".repeat(32), { kind: "forged" }];
const secret = (node: number) => new Uint8Array(32).fill(node);
const members = [0, 1, 2, 3, 4, 5, 6].map((node) => ({ id: hex(publicKey(secret(node))), epochKey: "" }));
const asked: Asked = { matter: { about: "job", job: "aa" }, nonce: "01" };

function testimony(nodes: number[], answering = asked, network = NETWORK, found = "yes") {
  const account = JSON.stringify({ asked: answering, found });
  const signature = (node: number) => [hex(publicKey(secret(node))), hex(sign(secret(node), sworn(network, account)))];
  return { account, signatures: Object.fromEntries(nodes.map(signature)) };
}

test("t+1 members are believed, and t are not, however many strangers join them", () => {
  assert.equal(weigh(NETWORK, members, asked, testimony([1, 3, 6])), "yes");
  assert.throws(() => weigh(NETWORK, members, asked, testimony([1, 3, 7, 8, 9])), FORGED);
});

test("true testimony is no answer to another question, at another time, or on another network", () => {
  const job = { ...asked, matter: { about: "job", job: "bb" } } as const;
  for (const other of [
    testimony([0, 1, 2], job),
    testimony([0, 1, 2], { ...asked, nonce: "02" }),
    testimony([0, 1, 2], asked, "22".repeat(32)),
  ]) {
    assert.throws(() => weigh(NETWORK, members, asked, other), FORGED);
  }
});

test("a receipt takes 2t+1", () => {
  assert.equal(weigh(NETWORK, members, asked, testimony([0, 1, 2, 3, 4]), true), "yes");
  assert.throws(() => weigh(NETWORK, members, asked, testimony([0, 1, 2, 3]), true), FORGED);
});

test("one captured committee is not believed, though the gateway lets no other answer", async (context) => {
  const seats = (first: number) => [first, first + 1, first + 2, first + 3];
  const committee = (first: number) => seats(first).map((node) => ({ id: hex(publicKey(secret(node))), epochKey: "" }));
  const bulletin = async () => ({ partitions: [0, 4, 8].map((first) => ({ members: committee(first) })) });
  const charter = { network: NETWORK, gateways: ["http://gateway.invalid"] } as Charter;
  const pool: Pool = Object.assign(new Pool(charter, () => {}), { bulletin, sitting: bulletin }) as never;
  let isSteering = true;
  context.mock.method(globalThis, "fetch", async (_: string, { body }: RequestInit) => {
    const { members, matter, nonce } = JSON.parse(String(body));
    const first = [0, 4, 8].find((first) => committee(first)[0].id === members[0])!;
    if (isSteering && first !== 0) return new Response("", { status: 503 });
    return Response.json(testimony(seats(first), { matter, nonce }, NETWORK, first === 0 ? "false" : "true"));
  });
  const heard = async () => {
    const tries = Array.from({ length: 60 }, () => pool.askAny(asked.matter).catch(() => undefined));
    return [...new Set(await Promise.all(tries))].filter(Boolean);
  };
  assert.deepEqual(await heard(), []);
  isSteering = false;
  assert.deepEqual(await heard(), ["true"]);
});

test("a quorum of one committee is enough, if t+1 of another say the same", async (context) => {
  const seats = (first: number) => [first, first + 1, first + 2, first + 3];
  const committee = (first: number) => seats(first).map((node) => ({ id: hex(publicKey(secret(node))), epochKey: "" }));
  const bulletin = async () => ({ partitions: [0, 4].map((first) => ({ members: committee(first) })) });
  const charter = { network: NETWORK, gateways: ["http://gateway.invalid"] } as Charter;
  const pool: Pool = Object.assign(new Pool(charter, () => {}), { bulletin, sitting: bulletin }) as never;
  let up: number[] = [];
  context.mock.method(globalThis, "fetch", async (_: string, { body }: RequestInit) => {
    const { members, matter, nonce } = JSON.parse(String(body));
    const answering = seats(committee(0)[0].id === members[0] ? 0 : 4).filter((node) => up.includes(node));
    return Response.json(testimony(answering, { matter, nonce }));
  });
  const isHeard = async (nodes: number[]) => {
    up = nodes;
    const tries = Array.from({ length: 40 }, () => pool.askAny(asked.matter, true).catch(() => undefined));
    return (await Promise.all(tries)).includes("yes");
  };
  assert.equal(await isHeard([0, 1, 2, 4, 5]), true);
  assert.equal(await isHeard([0, 1, 4, 5]), false);
  assert.equal(await isHeard([0, 1, 2, 3, 4]), false);
});
