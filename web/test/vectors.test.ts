// The page against the Rust client, byte for byte. crates/client/src/saving/vectors.rs writes the vectors.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkpoint, decode, follow, partitionOf } from "../src/pool/bulletin.ts";
import { type Question, signRequest } from "../src/pool/jobs.ts";
import { sworn } from "../src/pool/testimony.ts";
import { MAX_ROWS, type Terms, draft, rowsOf } from "../src/saving/draft.ts";
import { Driver } from "../src/saving/driver.ts";
import { paddedRows, setBits } from "../src/saving/row.ts";
import { Reader, hex, u64, unhex } from "../src/sharing/borsh.ts";
import { digest } from "../src/sharing/digest.ts";
import vectors from "../vectors.json";

const filled = (byte: number, length = 32) => new Uint8Array(length).fill(byte);
const terms = vectors.terms as unknown as Terms;
const driver = new Driver(filled(0x22), filled(0x55, 64));
const trips = vectors.rows.map(({ trip }) => trip);
const membersOf = (keys: string) =>
  keys.match(/.{128}/g)!.map((it) => ({ id: it.slice(0, 64), epochKey: it.slice(64) }));

test("a trip has the Rust client's bits and tag", () => {
  for (const { trip, bits, tag, exported } of vectors.rows) {
    assert.deepEqual(new Set(setBits(terms.row, terms.platforms, trip)), new Set(bits));
    assert.equal(driver.tag(terms, trip), tag);
    assert.equal(driver.tag(terms, { ...trip, span_s: trip.duration_s + 60 }), exported);
  }
});

test("a trip is spelt as its charter's layout says", () => {
  const format = vectors.standard.row as unknown as Terms["row"];
  assert.notEqual(format.width, terms.row.width);
  for (const { trip, bits } of vectors.standard.rows)
    assert.deepEqual(new Set(setBits(format, terms.platforms, trip)), new Set(bits));
});

test("a run is padded to the same length", () => {
  vectors.padded_rows.forEach((rows, less) => assert.equal(paddedRows(less + 1), rows));
});

test("the same coins give every member the same offer, ciphertext and all", async () => {
  for (const { members, repeats, manifest, offers } of vectors.uploads) {
    const made = draft(terms, membersOf(members), driver, Array(repeats).fill(trips).flat(), filled(0x33));
    assert.equal(hex(made.manifest), manifest);
    assert.equal(made.pieces, offers.length);
    for (const [piece, digests] of offers.entries()) {
      assert.deepEqual(
        (await made.deal(piece)).map((offer) => hex(digest("offer", offer))),
        digests,
      );
    }
  }
});

test("the largest upload fits a gateway's limit, in one city or in hundreds", async () => {
  const cities = Array.from({ length: 512 }, (_, index) => `town-${index}`);
  for (const spread of [1, 512]) {
    const many = Array.from({ length: MAX_ROWS }, (_, index) => ({ ...trips[0], city: cities[index % spread] }));
    const [wide, members] = [{ ...terms, cities, places: 512 }, membersOf(vectors.uploads[1].members)];
    assert.equal(rowsOf(many), MAX_ROWS);
    const offers = await draft(wide, members, driver, many, filled(0x33)).deal(0);
    assert.ok(offers.every(({ length }) => length < 2 ** 20));
  }
});

test("a bulletin reads as it was written, under the checkpoint that the council signs", () => {
  const certified = unhex(vectors.bulletin.certified);
  assert.equal(hex(checkpoint(terms.network, certified)), vectors.bulletin.checkpoint);
  const [bulletin, members] = [decode(certified), membersOf(vectors.uploads[0].members)];
  const { partitions: _, verdicts, addedCities, marked, ...numbers } = bulletin;
  assert.equal(follow(new Uint8Array(32).fill(2), new Reader(unhex(vectors.bulletin.trail))), marked);
  assert.deepEqual(numbers, { timeMs: 1, position: 2, epoch: 3, nodes: 4, absent: 5, openJobs: 6 });
  assert.deepEqual(verdicts, [{ node: members[1].id, offence: "wrong-product", position: 10 }]);
  assert.deepEqual(addedCities, ["tulsa"]);
  const { first, last, ...own } = partitionOf(bulletin, driver.pseudonym);
  const holds = [true, false, true, true];
  assert.deepEqual(own, { id: 1, members, holds, handoffs: 7, handingOver: true, uploads: 8, rows: 9 });
  assert.equal(first, last);
});

test("testimony and job requests are signed alike", () => {
  assert.equal(hex(sworn(terms.network, "{}")), vectors.testimony);
  for (const { question, version, signed } of vectors.jobs) {
    const withoutLost = version !== null;
    const request = {
      question: question as Question,
      version,
      madeMs: 13,
      seen: 17,
      nonce: u64(14),
      weight: 16,
      declaration: "00",
      withoutLost,
    };
    assert.equal(hex(signRequest(terms.network, filled(0x22), request).signed), signed);
  }
});
