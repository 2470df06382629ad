// A long export goes on being saved while committees are redrawn, its gateway is killed, and a member is killed.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { answer, researcher } from "./test/browser/stage.ts";
import { PHONE, device, join, launch, pick, press, see } from "./test/support/browser.ts";
import { startNetwork } from "./test/support/network.ts";
import { uberExport } from "./test/support/week.ts";

const TRIPS = 5000;
/** Slows each parcel, so that the export outlasts several epochs. */
const DELAY_MS = 700;

const options = "--nodes 10 --committee 4 --epoch 20s --min-drivers 1 --version-gap 0 --reviewers 0";
const [browser, network] = await Promise.all([launch(), startNetwork(options)]);
/** How many parcels the page has sent, and how many it had by the last kill. */
const offers = { sent: 0, beforeKill: 0 };
try {
  const [page, { zip, cents }] = [await device(browser, PHONE), uberExport("Chicago", TRIPS)];
  page.setDefaultTimeout(900_000);
  await page.route("**/offer", (route) => (offers.sent++, sleep(DELAY_MS).then(() => route.continue())));
  await join(page, network);
  await pick(page, network.write("years.zip", zip));
  await page.getByLabel("Save them in parts").check();
  await press(page, "Contribute");

  await see(page, /^[1-5],\d{3} trips saved/);
  await kill(0);
  const first = await driversPartition();
  await see(page, /^[2-5],\d{3} trips saved/);
  await network.run("local", "start", network.dir);
  await kill(1);
  await see(page, /^[3-5],\d{3} trips saved/);
  await network.run("local", "start", network.dir);
  const { members, handoffs: redrawn } = await driversPartition();
  await kill((await nodes()).findIndex(({ id }, index) => index > 1 && members.includes(id)));
  await see(page, /^5,000 trips saved$/);
  assert.ok(offers.sent > offers.beforeKill, "the upload was over before the last kill");
  assert.ok(redrawn > first.handoffs, "the driver's committee was not redrawn during the upload");

  await press(page, "Receipts");
  await see(page, "Still saved");
  const totals = await answer(
    await researcher({ browser, network }),
    "SELECT count(*) n, sum(base_pay_cents) c FROM trips",
  );
  assert.equal(totals, `n,c\n${TRIPS},${cents}\n`);
  assert.equal(await page.getByText("never signed").count(), 0, "an honest gateway was named");
  const handoffs = (await network.run("status"))[0].partitions.map((it: { handoffs: number }) => it.handoffs);
  assert.ok(Math.min(...handoffs) >= 2);
  console.log(`${offers.sent - offers.beforeKill} of ${offers.sent} parcels were sent after the last kill.`);
  console.log(`Each of ${TRIPS} trips counts once. Handoffs by partition: ${handoffs}.`);
} finally {
  await Promise.all([browser.close(), network.stop()]);
}

function nodes() {
  return network.run("local", "nodes", network.dir);
}

/** Nobody else contributes. */
async function driversPartition() {
  return (await network.run("status"))[0].partitions.find((it: { uploads: number }) => it.uploads > 0);
}

async function kill(index: number) {
  process.kill((await nodes())[index].pid, "SIGKILL");
  offers.beforeKill = offers.sent;
}
