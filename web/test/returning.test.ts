// A device keeps a driver's tags, and a new one recalls them from the archive. Neither is believed beyond what members testify.

import assert from "node:assert/strict";
import { readdirSync, rmSync } from "node:fs";
import { basename, join } from "node:path";
import { test } from "node:test";
import type { Pool } from "../src/pool/pool.ts";
import { sleep } from "../src/pool/trouble.ts";
import { Courier, bearsOut, hasLapsed } from "../src/saving/courier.ts";
import type { Remembered, Shelf } from "../src/saving/driver.ts";
import type { Bytes } from "../src/sharing/borsh.ts";
import { enrolled, impatient, patient, withdrawAll } from "./support/driver.ts";

/** A device's own, with what it had to begin with. */
function shelf(kept?: Remembered): Shelf & { kept?: Remembered } {
  return {
    kept,
    async read() {
      return structuredClone(this.kept);
    },
    async write(remembered) {
      this.kept = structuredClone(remembered);
    },
  };
}

/** Shows each reply to a call whose path has some ending, and may change it. */
function tapped(pool: Pool, ending: string, tap: (reply: Bytes) => Bytes | void): Pool {
  const call = pool.gateways.call.bind(pool.gateways);
  pool.gateways.call = (path, body, check) =>
    call(path, body, (reply) => check((path.endsWith(ending) && tap(reply)) || reply));
  return pool;
}

test("a returning driver fetches only the last upload again, and a stale or false shelf counts no trip twice", async (context) => {
  const { newPool, newDriver, send, count } = await enrolled(context);
  const phone = shelf();
  await send(newPool(), 200, patient, false, phone);
  const stale = structuredClone(phone.kept);
  await send(newPool(), 202, patient, false, phone);

  const fetched = async (kept?: Shelf) => {
    let bytes = 0;
    const [pool, driver] = [tapped(newPool(), "testimony", (reply) => void (bytes += reply.length)), newDriver(kept)];
    await new Courier(pool, driver, patient).recall();
    assert.equal(driver.saved.size, 202);
    return bytes;
  };
  const tags = 200 * 32;
  assert.ok((await fetched(phone)) < tags / 2 && (await fetched()) > tags);

  assert.equal((await send(newPool(), 204, patient, false, shelf(stale))).new_trips, 2);
  const [first] = stale!.uploads;
  const foreign = shelf({ ...stale!, uploads: [{ ...first, tags: "", link: "00".repeat(32) }] });
  assert.equal((await send(newPool(), 204, patient, false, foreign)).new_trips, 0);
  await withdrawAll(newPool(), newDriver());
  assert.equal((await send(newPool(), 100, patient, false, phone)).new_trips, 100);
  assert.equal(await count(), 100);
});

test("archived trips are known to old phones and new, keep their receipts, and can be taken back", async (context) => {
  const options = "--indexed-rows 16 --archive-after 1s --epoch 16s --grace 4s";
  const { newPool, newDriver, send, count, run } = await enrolled(context, options);
  const [phone, old] = [shelf(), shelf()];
  const receipt = await send(newPool(), 70, patient, false, old);
  await send(newPool(), 140, patient, false, phone);
  await send(newPool(), 160, patient, false, phone);
  const deadline = AbortSignal.timeout(180_000);
  while ((await run("status"))[0].partitions[0].archived_rows < 140) await sleep(500, deadline);

  // Every member's answer has its last byte changed.
  const spoil = (reply: Bytes) => reply.map((byte, at) => (at === reply.length - 1 ? byte ^ 1 : byte));
  let offers = 0;
  const lying = tapped(tapped(newPool(), "/recall", spoil), "/offer", () => void offers++);
  await assert.rejects(send(lying, 162, impatient(3)), /it waits/);
  assert.equal(offers, 0);

  const recalled = async (kept?: Shelf) => {
    let calls = 0;
    const driver = newDriver(kept);
    await new Courier(
      tapped(newPool(), "/recall", () => void calls++),
      driver,
      patient,
    ).recall();
    assert.deepEqual([driver.saved.size, bearsOut(driver, receipt)], [160, true]);
    return calls > 0;
  };
  assert.deepEqual(
    [await recalled(), await recalled(old), await recalled(old), await recalled(phone)],
    [true, true, false, false],
  );
  assert.equal((await send(newPool(), 162)).new_trips, 2);
  assert.equal(await count(), 162);

  await withdrawAll(newPool(), newDriver());
  const driver = newDriver(phone);
  await new Courier(newPool(), driver, patient).recall();
  assert.deepEqual([driver.saved.size, hasLapsed(driver, receipt)], [0, true]);
  assert.equal((await send(newPool(), 5)).new_trips, 5);
  assert.equal(await count(), 5);
});

test("once an object is given up, its trips can be sent again and the rest taken back, but not on a gateway's word", async (context) => {
  const options = "--indexed-rows 16 --archive-after 1s --epoch 16s --grace 4s";
  const { dir, newPool, newDriver, send, run } = await enrolled(context, options);
  const deadline = AbortSignal.timeout(400_000);
  const until = async (holds: (partition: any) => boolean) => {
    while (!holds((await run("status"))[0].partitions[0])) await sleep(500, deadline);
  };
  const files = () => readdirSync(dir, { recursive: true, encoding: "utf8" });
  const fragments = () => files().filter((file) => /fragments.\d{4}.[0-9a-f]{64}$/.test(file));
  await send(newPool(), 70);
  await until((it) => it.archive?.fewest_fragments === 1024);
  await run("local", "down", dir);
  const first = basename(fragments()[0]);
  await run("local", "start", dir);
  for (const trips of [140, 160]) await send(newPool(), trips);
  await until((it) => it.archived_rows >= 140);

  await run("local", "down", dir);
  for (const file of fragments()) if (file.endsWith(first)) rmSync(join(dir, file));
  await run("local", "start", dir);
  for (const group of [0, 1, 2]) {
    const key = join(dir, `keys/group-${group}.key`);
    await run("group", "--key", key, "exclude", "--unreadable", "0", join(dir, "petition"));
  }
  const count = async () => (await run("query", "--without-lost", "SELECT count(*) FROM trips")).at(-1).rows[0][0];
  assert.equal(await count(), 90);
  await until((it) => it.archive.unreadable_objects === 0 && it.archive.fewest_fragments > 0);
  assert.equal((await run("archive", "copy", join(dir, "copy")))[0].lacking, 0);

  // Every member seems to have found the same other tags.
  const spoil = (reply: Bytes) => reply.map((byte, at) => (at === reply.length - 1 ? byte ^ 1 : byte));
  await assert.rejects(send(tapped(newPool(), "/recall", spoil), 160, impatient(3)), /it waits/);
  assert.deepEqual([(await send(newPool(), 160)).new_trips, await count()], [70, 160]);
  await withdrawAll(newPool(), newDriver());
  assert.deepEqual([(await send(newPool(), 5)).new_trips, await count()], [5, 5]);
});
