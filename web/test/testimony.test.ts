import assert from "node:assert/strict";
import { test } from "node:test";
import { type Asked, sworn, weigh } from "../src/pool/testimony.ts";
import { hex } from "../src/sharing/borsh.ts";
import { publicKey, sign } from "../src/sharing/keys.ts";

const [NETWORK, FORGED] = ["11".repeat(32), { kind: "forged" }];
const secret = (node: number) => new Uint8Array(32).fill(node);
const members = [0, 1, 2, 3, 4, 5, 6].map((node) => ({ id: hex(publicKey(secret(node))), epochKey: "" }));
const asked: Asked = { matter: { about: "job", job: "aa" }, nonce: "01" };

function testimony(nodes: number[], answering = asked, network = NETWORK) {
  const account = JSON.stringify({ asked: answering, found: "yes" });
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
