// Orders that were carried together come in different uploads, from the page or with the command. No minute counts twice.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { randomBytes } from "@noble/hashes/utils.js";
import { Pool } from "../src/pool/pool.ts";
import { Courier, Overlapping } from "../src/saving/courier.ts";
import { Driver } from "../src/saving/driver.ts";
import { enrol } from "../src/saving/enrol.ts";
import { hex, unhex } from "../src/sharing/borsh.ts";
import { PHONE, device, inspect, join, launch, pick, press, see } from "./support/browser.ts";
import { ALONE, patient } from "./support/driver.ts";
import { type Network, startNetwork } from "./support/network.ts";
import { notes } from "./support/reading.ts";

const SAID = { service: "ride", real_trips: "all", shared_time: "yes" };

let network: Network;
before(async () => void (network = await startNetwork(ALONE)));
after(() => network.stop());

/** Each trip is an app, and the minutes after noon of its start and its end. */
function table(trips: string): string[] {
  const rows = trips.split(", ").map((trip) => {
    const [app, from, to] = trip.split(" ");
    const [start, minutes] = [new Date(Date.UTC(2024, 5, 2, 12, +from)).toISOString().slice(0, 16), +to - +from];
    return `${start},${app},ride,Chicago,${minutes},${(2 + +from / 1000).toFixed(3)},${(minutes / 3).toFixed(2)}`;
  });
  return ["Start,App,Service,City,Minutes,Miles,Pay", ...rows];
}

async function totals(): Promise<number[]> {
  const { rows } = (await network.run("query", "SELECT count(*), sum(duration_s) FROM trips")).at(-1);
  return rows[0] ?? [0, 0];
}

/** A new driver's two ways to send. Each gives one answer for all that it is asked about, and gives the seconds that those were to keep. */
async function newDriver(isAtOnce = true) {
  const [charter, secret] = [{ ...network.charter, desk: network.url.slice(0, -1) }, randomBytes(32)];
  const enrolment = await enrol(charter, secret, (await network.invite()).split("=")[1]);
  const page = async (sent: string, inParts = false) => {
    const fields = Object.fromEntries(Object.entries(SAID).map(([field, value]) => [field, { value }]));
    const { trips } = notes(...table(sent)).read({ fields }, charter);
    const courier = new Courier(new Pool(charter, () => {}), new Driver(secret, unhex(enrolment)), patient);
    const asked = await courier
      .contribute(trips, () => {}, inParts)
      .then(
        () => [],
        (error) => (error instanceof Overlapping ? error.trips : Promise.reject(error)),
      );
    courier.atOnce = new Set(asked.filter(() => isAtOnce).map((it) => it.trip));
    await courier.contribute(trips, () => {});
    return asked.map((it) => it.keptS ?? null);
  };
  const key = network.write(`${hex(secret)}.key`, `${hex(secret)}\n${enrolment}\n`);
  const command = async (sent: string) => {
    const said = Object.entries(SAID).map((it) => `--set=${it.join("=")}`);
    const file = network.write("notes.csv", table(sent).join("\n"));
    const send = (...answers: string[]) => network.run("contribute", file, "--key", key, ...said, ...answers);
    const asked: { row: number; duration_s: number | null }[] = await send().then(
      () => [],
      ({ stdout }) => JSON.parse(stdout.trim().split("\n").at(-1)).overlapping,
    );
    await send(`--at-once=${(isAtOnce && asked.map((it) => it.row).join()) || "none"}`);
    return asked.map((it) => it.duration_s);
  };
  return { page, command };
}

/** What it is about, the two files, the seconds that the second's trips are to keep, and the trips and minutes that then count. */
const CASES: [string, string, string, (number | null)[], number, number][] = [
  ["each app has a file", "uber 0 30", "lyft 20 50, lyft 60 80", [1200], 3, 70],
  ["an order lies across two saved ones", "uber 0 20, uber 40 60", "lyft 15 50", [1200], 3, 60],
  ["two new orders share what a saved one leaves", "uber 0 20", "lyft 10 40, lyft 15 50", [600, 1200], 3, 50],
  ["a second order is noted later", "uber 0 30", "uber 0 30, uber 10 50", [1200], 2, 50],
  ["an order lies within a saved one", "uber 0 60", "lyft 10 30, lyft 70 90", [null], 2, 80],
  ["it is all that its file has", "uber 0 60", "lyft 10 62", [null], 1, 60],
  ["the order that shared its time with that one gets it", "uber 0 60", "lyft 10 64, lyft 58 90", [null, 1800], 2, 90],
  ["so does one that meets no saved trip", "uber 0 50", "lyft 5 60, lyft 50 60", [null], 2, 60],
  ["one trip begins as a saved one ends", "uber 0 30", "lyft 30 50", [], 2, 50],
];

for (const [about, first, second, kept, trips, minutes] of CASES) {
  test(about, async () => {
    for (const [earlier, later] of [["page", "command"] as const, ["command", "page"] as const]) {
      const [driver, others] = [await newDriver(), await totals()];
      await driver[earlier](first);
      assert.deepEqual(await driver[later](second), kept, later);
      const grown = (await totals()).map((it, at) => it - others[at]);
      assert.deepEqual(grown, [trips, 60 * minutes], later);
    }
  });
}

test("a no keeps the whole length of an order that its file had share time with a saved one", async () => {
  for (const way of ["page", "command"] as const) {
    const [driver, others] = [await newDriver(false), await totals()];
    await driver[way]("uber 0 30");
    await driver[way]("uber 0 30, uber 10 50");
    assert.equal((await totals())[1] - others[1], 70 * 60, way);
  }
});

test("a file that is saved in parts keeps each stack in one of them", async () => {
  const stacks = Array.from({ length: 22 }, (_, at) =>
    [0, 5, 10].map((it) => `uber ${60 * at + it} ${60 * at + it + 30}`),
  );
  const [driver, others] = [await newDriver(), await totals()];
  assert.deepEqual(await driver.page(stacks.flat().join(", "), true), []);
  assert.equal((await totals())[1] - others[1], 22 * 40 * 60);
});

test("the driver's page asks, and lists the trip that it then leaves out", async (context) => {
  const browser = await launch();
  context.after(() => browser.close());
  const [page, others] = [await device(browser, PHONE), await totals()];
  await join(page, network);
  const send = async (name: string, trips: string, count: string) => {
    await pick(page, network.write(name, table(trips).join("\n")));
    await press(page, `Contribute ${count}`);
  };
  await send("uber.csv", "uber 0 40", "1 trip");
  await see(page, "1 trip saved");
  await send("lyft.csv", "lyft 5 20, lyft 30 55", "2 trips");
  await page.getByLabel(/12:30, 25 min.*it would keep 15 min/).check();
  await page.getByLabel(/12:05, 15 min.*be left out/).check();
  await inspect(page, "phone-at-once");
  await press(page, "Go on, and count that time once");
  await see(page, "Saved trips have nearly all of that time");
  assert.equal((await totals())[1] - others[1], 55 * 60);
});
