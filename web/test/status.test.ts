// The network's page, and a node's own, say what is wrong and what is not.

import assert from "node:assert/strict";
import { readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { type TestContext, after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { command, crowd, load, signAs } from "./support/analysts.ts";
import { PHONE, device, inspect, launch, see } from "./support/browser.ts";
import { type Network, startNetwork } from "./support/network.ts";

/** The first so many nodes are the gateways. */
const GATEWAYS = 2;

let browser: Browser;
before(async () => void (browser = await launch()));
after(() => browser.close());

async function watched(context: TestContext, options: string) {
  const network = await startNetwork(options);
  const page = await device(browser, PHONE);
  context.after(() => Promise.all([page.context().close(), network.stop()]));
  await page.goto(`${network.url}status.html`);
  await see(page, "Every committee can save trips");
  return { network, page, nodes: await network.run("local", "nodes", network.dir) };
}

async function eventually(holds: () => Promise<boolean>) {
  const signal = AbortSignal.timeout(180_000);
  while (!(await holds())) await setTimeout(300, null, { signal });
}

/** Restarts a node with a page of its own, on a port beyond its network's. Returns a wait for words on that. */
async function ownPage({ run, dir }: Network, index: number, limit = "") {
  const node = async () => (await run("local", "nodes", dir))[index];
  const [{ pid, address }, settings] = [await node(), `${dir}/nodes/${index}/config.toml`];
  const status = address.replace(/\d+$/, (port: string) => Number(port) + 100);
  process.kill(pid, "SIGKILL");
  await eventually(async () => !(await node()).running);
  const limited = readFileSync(settings, "utf8").replace("[limits]", `[limits]\n${limit}`);
  writeFileSync(settings, `status = "${status}"\n${limited}`);
  await run("local", "start", dir, String(index));
  const page = await device(browser, PHONE);
  const text = () => page.goto(`http://${status}/`).then(() => page.locator("main > p").first().innerText());
  const says = (words: string) => eventually(async () => (await text()).includes(words));
  return Object.assign(says, { page, metrics: async () => (await fetch(`http://${status}/metrics`)).text() });
}

test("the page names the stopped nodes that a partition's shares are with, and outlasts a refusal", async (context) => {
  const { network, page, nodes } = await watched(context, "--nodes 10 --council 10 --committee 4");
  await page.route("**/v1/health", (route) => route.fulfill({ status: 422, json: { error: "no" } }), { times: 1 });
  await load(network, crowd("miami", 3, 1000));
  const holders = async (): Promise<string[]> => (await network.run("status"))[0].partitions[0].holders;
  await eventually(async () => (await holders()).length === 4);
  const members = await holders();
  const stopped = nodes.filter(({ id }) => members.includes(id)).slice(GATEWAYS - 1);
  for (const { pid } of stopped) process.kill(pid, "SIGKILL");
  await eventually(async () => (await network.run("status"))[0].absent.length >= stopped.length);

  await see(page, "The council lacks 3 of its 10 members. One more loss stops the log.");
  const alarms = [await page.getByText("Keep the disks").innerText(), (await command(network, "status")).text];
  for (const { id } of stopped) {
    for (const alarm of alarms) assert.match(alarm, new RegExp(`Keep the disks.*${id}`));
    await page.getByRole("row", { name: `${id.slice(0, 12)} partition 0` }).waitFor();
  }
  await inspect(page, "phone-alarms");

  const heir = async () => {
    const seated: string[] = (await network.run("status"))[0].partitions[0].members;
    return nodes.findLastIndex(({ id }) => seated.includes(id) && !members.includes(id));
  };
  await eventually(async () => (await heir()) >= GATEWAYS);
  await (
    await ownPage(network, await heir())
  )("Too few nodes hold its partition's shares");
});

test("a full partition is an alarm, and a node that has left in good order is not", async (context) => {
  const { network, page } = await watched(context, "--nodes 4 --committee 4 --partition-rows 200");
  const [councillor, last] = [GATEWAYS, 5];
  await network.run("local", "add", network.dir, "2", "--no-council");
  const [councillorSays, lastSays] = [await ownPage(network, councillor), await ownPage(network, last)];
  await network.run("local", "leave", network.dir, String(councillor), "--shares-only");
  await councillorSays("sits on the council until another node can take its place");
  await see(page, "wait for others to take their places on the council");
  assert.match((await command(network, "status")).text, /add a node with open council ports/);

  const { id, pid } = (await network.run("local", "nodes", network.dir))[last];
  const groups = readdirSync(`${network.dir}/keys`).filter((name) => name.startsWith("group-"));
  await signAs(network, [...groups.keys()], "revoke", id);
  await lastSays("no longer vouches for it. It holds no shares, and can be switched off");
  await see(page, "6 of 6");
  process.kill(pid, "SIGKILL");
  await see(page, "5 of 5");
  await see(page, "Every committee can save trips");

  await load(network, crowd("miami", 23, 1000));
  await see(page, "refuses uploads beyond 200");
  assert.equal(await page.locator(".notice.good").count(), 0);
});

test("a node near its limit on disk that has left can be switched off, and the network's page stays green", async (context) => {
  const { network, page } = await watched(context, "--nodes 4 --committee 4");
  await network.run("local", "add", network.dir, "1", "--no-council");
  const says = await ownPage(network, 4, "disk_gb = 1e-9");
  await says("Near one of its limits");
  await network.run("local", "leave", network.dir, "4", "--shares-only");
  await says("can be switched off");
  await see(page, "5 of 5");
  process.kill((await network.run("local", "nodes", network.dir))[4].pid, "SIGKILL");
  await see(page, "4 of 4");
  await page.locator(".notice.good").waitFor();
});

test("the alarms stay, marked as old, when the log has stood still for an epoch", async (context) => {
  const { network, page, nodes } = await watched(context, "--nodes 4 --committee 4 --epoch 20s");
  await load(network, crowd("miami", 3, 1000));
  // A receipt needs only three holders, and the alarm names only holders.
  await eventually(async () => (await network.run("status"))[0].partitions[0].holders.length === 4);
  const stopped = nodes.slice(GATEWAYS);
  for (const { pid } of stopped) process.kill(pid, "SIGKILL");
  await page.clock.setFixedTime(Date.now() + 3_600_000);
  await see(page, "The shared log has stopped");
  await see(page, "Old news: this is the last that is known");

  let printed = "";
  await eventually(async () =>
    (printed = (await command(network, "status", "--timeout=5s")).text).includes("Old news"),
  );
  for (const alarm of [await page.getByText("Keep the disks").innerText(), printed]) {
    for (const { id } of stopped) assert.match(alarm, new RegExp(`Keep the disks.*${id}`));
  }
  assert.equal(await page.getByText("clock is wrong").count(), 0);
});

test("a node that no other can replace is told so, and leaves once one is added", async (context) => {
  const { network, page } = await watched(context, "--nodes 4 --committee 4");
  const [says, folder] = [await ownPage(network, 3), `${network.dir}/nodes/3`];
  await command(network, "node", "leave", folder, "--timeout=1s");
  await says("no other node can take its seat");
  await see(page, "A node wants to leave, and no other can take its seat. Add a node");
  assert.match((await command(network, "status")).text, /Add a node/);
  assert.match((await command(network, "node", "doctor", folder)).text, /PROBLEM roster .*ask for a new node/);

  await network.run("local", "add", network.dir, "1");
  await says("can be switched off");
  await see(page, "Every committee can save trips");
  assert.match((await command(network, "status")).text, /^4 nodes, /m);
});

test("a node near its limit that nobody can replace is told both", async (context) => {
  const { network } = await watched(context, "--nodes 4 --committee 4");
  const says = await ownPage(network, 3, "disk_gb = 1e-9");
  await says("Near one of its limits, so it has asked to be relieved. It wants to leave, and no other node can take");
});

test("nothing that is lost while the log stands still is called safe", async (context) => {
  const options = "--nodes 5 --council 5 --committee 4 --indexed-rows 16 --archive-after 1s";
  const { network, page } = await watched(context, options);
  const partition = async () => (await network.run("status"))[0].partitions[0];
  await load(network, crowd("miami", 20, 1000));
  await eventually(async () => (await partition()).archive?.fewest_fragments === 1024);
  await see(page, /ago the scarcest had 1024 of its 1024 fragments/);

  const members: string[] = (await partition()).members;
  const listed = await network.run("local", "nodes", network.dir);
  const survivor = listed.findIndex(({ id }) => members.includes(id));
  const wiped = listed.filter((_, index) => index !== survivor);
  const emptied = wiped.findLast(({ id }) => members.includes(id));
  const [survivorSays, emptiedSays] = [await ownPage(network, survivor), await ownPage(network, emptied.index)];
  const running = async () => (await network.run("local", "nodes", network.dir)).filter((it) => it.running);
  for (const { pid, index } of await running()) if (index !== survivor) process.kill(pid, "SIGKILL");
  await eventually(async () => (await running()).length === 1);
  for (const { index } of wiped) rmSync(`${network.dir}/nodes/${index}/data`, { recursive: true });

  await see(page, "archived objects had too few fragments to be read");
  const [spare] = wiped.filter(({ id }) => !members.includes(id));
  await page.getByRole("row", { name: `${spare.id.slice(0, 12)} fragments of the archive` }).waitFor();
  const printed = (await command(network, "status")).text;
  for (const alarm of [await page.getByText("Keep their disks").innerText(), printed]) {
    assert.match(alarm, new RegExp(`Keep their disks.*${spare.id}`));
  }
  const { archive, archive_age_ms, holders } = await partition();
  assert.ok(archive.fewest_fragments < 256 && archive.unreadable_objects > 0 && archive_age_ms >= 0);
  assert.equal(holders.length, 1);
  assert.match(
    await survivorSays.metrics(),
    /\nledgerline_unreadable_objects [1-9][^]*\nledgerline_census_age_seconds /,
  );
  await inspect(page, "phone-stopped");

  await network.run("local", "start", network.dir);
  await see(page, new RegExp(`come back without their shares.*${emptied.id}`));
  await see(page, "too few of the nodes that are present hold the shares");
  await see(page, "the groups must recover the log");
  assert.equal(await page.locator(".seats .ready").count(), 0);
  assert.equal((await partition()).holders.length, 1);
  await inspect(page, "phone-emptied");
  await emptiedSays("It has lost its shares");
  await survivorSays("Keep its disk");
  await survivorSays.page.getByRole("row", { name: /sitting.*unknown/ }).waitFor();
  const doctor = await command(network, "node", "doctor", `${network.dir}/nodes/${emptied.index}`);
  assert.match(doctor.text, /PROBLEM log .*recover the log[^]*PROBLEM shares /);

  await page.route("**/v1/**", () => {});
  await see(page, "No gateway has answered since");
  await see(page, "come back without their shares");
});
