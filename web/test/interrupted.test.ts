// A driver leaves, or stops the page, while something is on its way. They must learn how it ended.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page, Route } from "playwright-core";
import { ownStage } from "./browser/stage.ts";
import { PHONE, device, download, inspect, join, pick, press, see } from "./support/browser.ts";
import { uberExport } from "./support/week.ts";

const stage = ownStage("--nodes 4 --committee 4 --min-drivers 3 --version-gap 0 --reviewers 0");

async function joined(): Promise<Page> {
  const page = await device(stage.browser, PHONE);
  await join(page, stage.network);
  return page;
}

async function send(page: Page, trips: number) {
  await pick(page, stage.network.write(`${trips}.zip`, uberExport("Miami", trips).zip));
  await press(page, `Contribute ${trips} trips`);
}

async function reopened(page: Page): Promise<Page> {
  await page.close();
  await page.context().setOffline(false);
  const next = await page.context().newPage();
  await next.goto(stage.network.url);
  return next;
}

const seeSaved = (page: Page, trips: number) =>
  page.locator(`div:has(> dt:text-is('trips saved')) > dd:text-is('${trips}')`).waitFor();

async function withdrawingOffline(): Promise<Page> {
  const page = await joined();
  await send(page, 5);
  await see(page, "5 trips saved");
  await press(page, "Receipts");
  await page.getByText("Take back or correct my trips").click();
  await page.context().setOffline(true);
  await press(page, "Take back 5 trips");
  await press(page, "Yes, take them back");
  await press(page, "My key");
  await see(page, "Your trips have not been taken back yet");
  await see(page, "The network cannot be reached");
  return page;
}

test("a withdrawal goes on when the driver opens another section", async () => {
  const page = await withdrawingOffline();
  await inspect(page, "withdrawing");
  await page.context().setOffline(false);
  await see(page, "Your trips have been taken back");
  await press(page, "Receipts");
  await seeSaved(page, 0);
});

test("it goes on when the page is next opened", async () => {
  const next = await reopened(await withdrawingOffline());
  await see(next, "Your trips have been taken back");
  await press(next, "Receipts");
  await seeSaved(next, 0);
});

test("it then leaves whole a file that was sent from elsewhere since, and the driver is told", async () => {
  const [page, { network }] = [await withdrawingOffline(), stage];
  const key = network.write("driver.key", await download(page, "Download the key file"));
  await network.run("contribute", network.write("later.zip", uberExport("Miami", 8).zip), "--key", key);
  const next = await reopened(page);
  await see(next, /Your trips have been taken back|More trips of yours are saved/);
  await press(next, "Receipts");
  await seeSaved(next, 8);
  await see(next, "so none has been taken back");
  await takeBack(next, 8);
  await seeSaved(next, 0);
});

test("a tab that was cut off does not take the corrected file, once another tab has finished its withdrawal", async () => {
  const page = await withdrawingOffline();
  await page.route("**", (route) => route.abort());
  await page.context().setOffline(false);
  const other = await page.context().newPage();
  await other.goto(stage.network.url);
  await see(other, "You can add a corrected file now");
  await press(other, "Add trips");
  await send(other, 8);
  await see(other, "8 trips saved");
  await page.unroute("**");
  await page.bringToFront();
  await see(page, "Your trips have been taken back");
  const key = stage.network.write("driver.key", await download(page, "Download the key file"));
  assert.equal((await stage.network.run("withdraw", "--key", key))[0].event, "withdrawn", "they are gone already");
});

test("it is promised to go on only once the device has stored it, and another open tab then takes it up", async () => {
  const page = await joined();
  await send(page, 5);
  await see(page, "5 trips saved");
  const other = await page.context().newPage();
  await other.goto(stage.network.url);
  await press(other, "Receipts");
  await press(page, "Receipts");
  await page.getByText("Take back or correct my trips").click();
  await page.context().setOffline(true);
  // A transaction that never runs out of requests holds up every other, as a slow disk would.
  await other.evaluate(`new Promise((held) => {
    indexedDB.open("ledgerline").onsuccess = ({ target }) => {
      const store = target.result.transaction("wallets", "readwrite").objectStore("wallets");
      const spin = () => window.isFree || (store.count().onsuccess = () => (held(), spin()));
      spin();
    };
  })`);
  await press(page, "Take back 5 trips");
  await press(page, "Yes, take them back");
  await see(page, "Your trips have not been taken back yet");
  assert.equal(await page.getByText("If you close this page").count(), 0);
  await other.evaluate("window.isFree = true");
  await see(page, "If you close this page");
  await page.close();
  await other.context().setOffline(false);
  await see(other, "Your trips have been taken back");
  await seeSaved(other, 0);
});

/** Keeps offers within the page while a condition holds. Chromium sends those that a route is holding when their page closes. */
const holdOffers = (page: Page, condition = "true") =>
  page.evaluate(`{
    const send = fetch;
    const hold = ({ signal }) => new Promise((_, fail) => signal.addEventListener("abort", () => fail(signal.reason)));
    const isHeld = (url) => String(url).endsWith("/offer") && ${condition};
    void (window.fetch = (url, init) => (isHeld(url) ? hold(init) : send(url, init)));
  }`);

/** Sends 5 trips over a link that delays every member's share, and returns what lets them arrive. */
async function sendDelayed(page: Page, begin = () => send(page, 5)): Promise<() => Promise<Response[]>> {
  const offers = new Map<string, { url: string; body: Uint8Array<ArrayBuffer> }>();
  let haveLeft = () => {};
  const leaving = new Promise<void>((wake) => (haveLeft = wake));
  const routes: Route[] = [];
  await page.route("**/offer", (route, request) => {
    routes.push(route);
    const url = request.url();
    offers.set(new URL(url).pathname, { url, body: new Uint8Array(request.postDataBuffer()!) });
    if (offers.size === 4) haveLeft();
  });
  await begin();
  await leaving;
  await holdOffers(page);
  await page.route("**/offer", (route) => route.abort());
  await Promise.all(routes.map((route) => route.abort()));
  return () => Promise.all([...offers.values()].map(({ url, body }) => fetch(url, { method: "POST", body })));
}

async function seeReceipt(page: Page) {
  await see(page, "Your sending was stopped, but it saved 5 trips");
  await press(page, "Receipts");
  await see(page, "Still saved");
  const { trips, new_trips, testimony } = JSON.parse(await download(page, "Download the receipt"));
  assert.deepEqual([trips, new_trips, await page.locator("article").count()], [5, 5, 1]);
  assert.ok(Object.keys(testimony[0].signatures).length >= 3);
  assert.equal(await page.getByText("are not saved").count(), 0);
}

test("a driver who stops is told that nothing is saved yet, and gets a receipt when the shares arrive", async () => {
  const page = await joined();
  const arrive = await sendDelayed(page);
  assert.equal(await page.getByText("sending was stopped").count(), 0);
  await press(page, "Stop for now");
  await see(page, "are not saved. If their shares still arrive");
  const { y } = (await page.getByText("are not saved").boundingBox())!;
  assert.ok(y >= 0, "the news is off the screen");
  await inspect(page, "stopped");
  await arrive();
  await seeReceipt(page);
  await inspect(page, "stopped-but-saved");
});

test("a driver who closes the page gets the receipt when it is next opened", async () => {
  const page = await joined();
  const arrive = await sendDelayed(page);
  const next = await reopened(page);
  await arrive();
  await seeReceipt(next);
});

test("a driver who stops and sends again has one receipt, and no warning", async () => {
  const page = await joined();
  await page.route("**/offer", (route) => route.abort());
  await Promise.all([page.waitForRequest("**/offer"), send(page, 5)]);
  await press(page, "Stop for now");
  await see(page, "are not saved");
  await page.unroute("**/offer");
  await press(page, "Contribute 5 trips");
  await see(page, /^5 trips saved$/);
  await page.getByText(/sending (was )?stopped/).waitFor({ state: "detached" });
  await press(page, "Receipts");
  await see(page, "Still saved");
  assert.equal(await page.locator("article").count(), 1);
});

async function takeBack(page: Page, trips: number) {
  await press(page, "Receipts");
  await page.getByText("Take back or correct my trips").click();
  await press(page, `Take back ${trips} trips`);
  await press(page, "Yes, take them back");
  await see(page, "Your trips have been taken back");
}

test("shares that arrive after a withdrawal are not saved", async () => {
  const page = await joined();
  await send(page, 2);
  await see(page, "2 trips saved");
  await pick(page, stage.network.write("5.zip", uberExport("Miami", 5).zip));
  const arrive = await sendDelayed(page, () => press(page, "Contribute 3 new trips"));
  await takeBack(await reopened(page), 2);
  const fates = await Promise.all((await arrive()).map(async (reply) => (await reply.json()).fate));
  assert.ok(fates.filter((fate) => fate === "spent").length >= 3, `the members say ${fates}`);
});

test("a withdrawal puts the old file away", async () => {
  const page = await joined();
  await send(page, 5);
  await see(page, "5 trips saved");
  await takeBack(page, 5);
  await press(page, "Add trips");
  await see(page, "Your export");
  assert.equal(await page.getByText("5.zip").count(), 0);
  assert.equal(await page.getByRole("button", { name: "Contribute" }).count(), 0);
});

for (const [trips, button] of [
  [5, "Check that they are saved"],
  [6, "Contribute 1 new trip"],
] as const) {
  test(`"${button}" sends no trip that was withdrawn on another device`, async () => {
    const [page, { network }] = [await joined(), stage];
    await send(page, 5);
    await see(page, "5 trips saved");
    await pick(page, network.write("again.zip", uberExport("Miami", trips).zip));
    await see(page, button);
    await press(page, "My key");
    const key = network.write("driver.key", await download(page, "Download the key file"));
    await network.run("withdraw", "--key", key);
    await press(page, "Add trips");
    await press(page, button);
    await see(page, /Nothing was sent|\d trips saved/);
    assert.equal((await network.run("withdraw", "--key", key))[0].event, "unchanged");
    await press(page, `Contribute ${trips} trips`);
    await see(page, `${trips} trips saved`);
  });
}

test("a driver who leaves during a later part is told how many trips were not saved", async () => {
  const page = await joined();
  await pick(page, stage.network.write("150.zip", uberExport("Miami", 150).zip));
  await page.getByLabel(/Save them in parts/).check();
  // The page counts a part as saved before it offers the next.
  await holdOffers(page, `document.body.textContent.includes("64 trips saved so far")`);
  await press(page, "Contribute 150 trips");
  await see(page, "64 trips saved so far");
  const again = await reopened(page);
  const news = again.getByText("it saved 64 trips");
  assert.match((await news.textContent())!, /86 more were not saved. Send the same file again/);
  await again.reload();
  await see(again, "it saved 64 trips");
  await pick(again, `${stage.network.dir}/150.zip`);
  await press(again, "Contribute 86 new trips");
  await see(again, "86 trips saved");
  assert.equal(await news.count(), 0);
});

test("a sending counts only its own trips as saved so far", async () => {
  const page = await joined();
  await send(page, 2);
  await see(page, "2 trips saved");
  await pick(page, stage.network.write("5.zip", uberExport("Miami", 5).zip));
  await sendDelayed(page, () => press(page, "Contribute 3 new trips"));
  assert.equal(await page.getByText("saved so far").count(), 0);
});

test("a sending that never got through is mentioned when the page is next opened, until that is hidden", async () => {
  const page = await joined();
  await pick(page, stage.network.write("5.zip", uberExport("Miami", 5).zip));
  await see(page, "Contribute 5 trips");
  await page.context().setOffline(true);
  await press(page, "Contribute 5 trips");
  await see(page, "The network cannot be reached");
  assert.equal(await page.getByText("sending was stopped").count(), 0);
  const next = await reopened(page);
  await see(next, "Your sending was stopped before anything was sent");
  await press(next, "Hide this");
  await next.getByText("sending was stopped").waitFor({ state: "detached" });
});

test("a phone whose clock is two hours out takes trips back", async () => {
  for (const hours of [2, -2]) {
    const page = await joined();
    await send(page, 2);
    await see(page, "2 trips saved");
    await page.clock.setSystemTime(Date.now() + hours * 3_600_000);
    await press(page, "Receipts");
    await page.getByText("Take back or correct my trips").click();
    await press(page, "Take back 2 trips");
    await press(page, "Yes, take them back");
    await see(page, "Your trips have been taken back");
  }
});
