// What a real browser keeps for a driver. The first release's own page wrote the fixture, so it is never recorded again.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { withReceipt } from "../src/driver/store.ts";
import type { Receipt } from "../src/saving/courier.ts";
import { ownStage, researcher } from "./browser/stage.ts";
import { PHONE, device, download, inspect, join, pick, press, profile, see } from "./support/browser.ts";
import { uberExport } from "./support/week.ts";

const stage = ownStage("--nodes 4 --committee 4 --min-drivers 3 --version-gap 0 --reviewers 0");
const first = JSON.parse(readFileSync("test/fixtures/first-store.json", "utf8"));

const words = async (page: Page) => (await page.locator(".words li").allTextContents()).join(" ");

/** A phone that holds a recorded store, filed under this network's name. */
async function recorded(moment: string): Promise<Page> {
  const page = await device(stage.browser, PHONE);
  await page.goto(`${stage.network.url}mark.svg`);
  for (const [name, value] of Object.entries(first.localStorage[moment])) {
    const item = [name.replace(first.network, stage.network.charter.network), value];
    await page.evaluate(`localStorage.setItem(...${JSON.stringify(item)})`);
  }
  await page.goto(await stage.network.invite());
  return page;
}

async function send(page: Page, trips: number) {
  await pick(page, stage.network.write("week.zip", uberExport("Miami", trips).zip));
  await press(page, `Contribute ${trips} trips`);
  await see(page, `${trips} trips saved`);
}

async function receipts(page: Page): Promise<string[]> {
  await press(page, "Receipts");
  await see(page, "What the pool has of yours");
  return page.locator("article h2").allTextContents();
}

test("the first release's store opens with its words, its key file and its receipts, and can be removed", async () => {
  const page = await recorded("used");
  assert.deepEqual(await receipts(page), ["3 trips", "5 trips"]);
  assert.deepEqual(JSON.parse(await download(page, "Download the receipt")), first.receipt);
  await press(page, "My key");
  assert.equal(await download(page, "Download the key file"), first.keyFile);
  assert.equal(await words(page), first.words);
  page.on("dialog", (dialog) => dialog.accept());
  await press(page, "Remove from this device");
  await see(page, "Join the pool");
  await page.reload();
  await see(page, "Join the pool");
  assert.deepEqual(await page.evaluate("Object.keys(localStorage)"), ["ledgerline language"]);
});

test("a driver who had not written the words down is shown the same ones, once", async () => {
  const page = await recorded("joined");
  await see(page, "Write down these 24 words");
  assert.equal(await words(page), first.words);
  await press(page, "I have written them down");
  await see(page, "Your export");
  await page.reload();
  await see(page, "Your export");
});

test("a driver who was joining keeps that key, and receipts that the older page adds later are taken in", async () => {
  const page = await recorded("joining");
  await press(page, "Join the pool");
  await see(page, "Write down these 24 words");
  assert.equal(await words(page), first.words);
  await press(page, "I have written them down");
  const item = [`ledgerline ${stage.network.charter.network}`, first.localStorage.used[`ledgerline ${first.network}`]];
  await page.evaluate(`localStorage.setItem(...${JSON.stringify(item)})`);
  await send(page, 7);
  await page.evaluate("localStorage.clear()");
  await page.reload();
  assert.deepEqual(await receipts(page), ["7 trips", "3 trips", "5 trips"]);
});

test("a browser that is killed as its invitation is spent keeps the key, and later its receipt", async (context) => {
  const [link, folder] = [await stage.network.invite(), `${stage.network.dir}/killed`];
  const joining = await profile(context, folder);
  await joining.page.goto(link);
  await Promise.all([joining.page.waitForResponse("**/v1/enrol"), press(joining.page, "Join the pool")]);
  await joining.kill();

  const sending = await profile(context, folder);
  await sending.page.goto(link);
  await see(sending.page, /Join the pool|You have joined/);
  if (await sending.page.getByText("Join the pool").isVisible()) await press(sending.page, "Join the pool");
  await see(sending.page, /You have joined|used already/);
  assert.equal(await sending.page.getByText("used already").count(), 0);
  await press(sending.page, "I have written them down");
  await send(sending.page, 4);
  await sending.kill();

  const { page } = await profile(context, folder);
  await page.goto(stage.network.url);
  assert.deepEqual(await receipts(page), ["4 trips"]);
});

test("no invitation is spent unless a strict transaction has committed the key", async () => {
  const [page, sent] = [await device(stage.browser, PHONE), [] as string[]];
  page.on("request", (request) => request.url().endsWith("/enrol") && sent.push(request.url()));
  await page.goto(await stage.network.invite());
  // As on a full disk, the write succeeds and the transaction fails.
  await page.evaluate(`{
    const put = IDBObjectStore.prototype.put;
    IDBObjectStore.prototype.put = function (...given) {
      window.durability = this.transaction.durability;
      const request = put.apply(this, given);
      request.addEventListener("success", () => this.transaction.abort());
      return request;
    };
    undefined;
  }`);
  await press(page, "Join the pool");
  await see(page, /does not let the page keep your key|You have joined/);
  assert.deepEqual([sent, await page.evaluate("window.durability")], [[], "strict"]);
});

test("a key that is removed in one tab goes from the others", async () => {
  const page = await device(stage.browser, PHONE);
  await join(page, stage.network);
  await see(page, "Your export");
  const other = await page.context().newPage();
  await other.goto(stage.network.url);
  other.on("dialog", (dialog) => dialog.accept());
  await press(other, "My key");
  await press(other, "Remove from this device");
  await see(page, "Join the pool");
});

test("with site data blocked, a driver is told what to allow, and a researcher can still work", async (context) => {
  const blocking = { profile: { default_content_setting_values: { cookies: 2 } } };
  const { page } = await profile(context, `${stage.network.dir}/blocked`, blocking);
  await page.goto(await stage.network.invite());
  await see(page, "Allow cookies and site data for this site");
  await inspect(page, "blocked");
  await page.getByLabel("Language").selectOption("es-US");
  await see(page, "Permite las cookies");
  await page.goto(`${stage.network.url}research.html#key=${"11".repeat(32)}`);
  await see(page, "You ask as researcher");
  await press(page, "See its cost first");
  await see(page, "passes over them");
});

test("a link's secret leaves the address bar of any page, though that is open already", async () => {
  const page = await researcher(stage);
  const holder = await page.getByText("You ask as researcher").textContent();
  for (const address of ["research.html", "", "", "status.html", "research.html"]) {
    await page.goto(`${stage.network.url}${address}#key=${"11".repeat(32)}&invitation=00`);
    await page.waitForURL(stage.network.url + address);
  }
  assert.notEqual(await page.getByText("You ask as researcher").textContent(), holder);
  await press(page, "Use another key");
  await page.reload();
  await see(page, "Your key, to ask questions");
});

test("of two tabs that send one file, the receipt of the one that saved it is kept, whichever ends first", () => {
  const [saver, other] = [5, 0].map((new_trips) => ({ position: 9, trips: 5, new_trips }) as Receipt);
  assert.deepEqual([other, saver].reduce(withReceipt, {}).receipts, [saver]);
  assert.deepEqual([saver, other].reduce(withReceipt, {}).receipts, [saver]);
});
