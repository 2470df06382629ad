import assert from "node:assert/strict";
import { it } from "node:test";
import type { Page, Request } from "playwright-core";
import { u32, u64 } from "../../src/sharing/borsh.ts";
import { DESKTOP, PHONE, device, download, inspect, join, pick, press, see } from "../support/browser.ts";
import { uberExport } from "../support/week.ts";
import { type Stage, answer, researcher, twoOthers } from "./stage.ts";

const EXPORTS = "../crates/trips/tests/exports";
/** In an offer, after the enrolment and the pseudonym. */
const SEQUENCE_AT = 96 + 32;

export function journeys(stage: Stage) {
  for (const [size, kind, city] of [
    ["phone", PHONE, "Houston"],
    ["desktop", DESKTOP, "Dallas"],
  ] as const) {
    it(`goes from an invitation to a receipt to a result on a ${size}, and sends nothing in the clear`, async () => {
      const [page, week, requests] = [await device(stage.browser, kind), uberExport(city, 50), [] as Request[]];
      page.on("request", (request) => requests.push(request));
      await Promise.all([twoOthers(stage, city.toLowerCase()), contribute(stage, page, size, week)]);

      const asking = await researcher(stage, kind);
      const where = `city = '${city.toLowerCase()}'`;
      const csv = await answer(
        asking,
        `SELECT count(*) AS n, sum(base_pay_cents) AS cents, sum(duration_s) AS s FROM trips WHERE ${where}`,
      );
      assert.equal(csv, `n,cents,s\n52,${week.cents + 2000},${week.seconds + 1800}\n`);
      await press(page, "Findings");
      await see(page, `$${((week.cents + 2000) / 100).toFixed(2)}`);
      await inspect(page, `${size}-findings`);

      await press(page, "My key");
      const [secret] = (await download(page, "Download the key file")).split("\n");
      assert.ok(requests.filter((request) => request.url().endsWith("/offer")).length >= 3);
      for (const request of requests) assertSealed(request, [city, city.toLowerCase(), "2025-06", secret], week);
    });
  }

  it("comes back by its words on a new device, or by its key file, and no trip counts twice", async () => {
    const { browser, network } = stage;
    const [old, fresh] = [await device(browser, PHONE), await device(browser, DESKTOP)];
    await join(old, network);
    await pick(old, network.write("early.zip", uberExport("Miami", 3).zip));
    await press(old, "Contribute 3 trips");
    await see(old, "3 trips saved");
    await press(old, "My key");
    const words = await old.locator(".words li").allTextContents();
    const key = network.write("miami.key", await download(old, "Download the key file"));

    await fresh.goto(network.url);
    await fresh.getByText("I have joined before").click();
    await fresh.getByLabel("Your 24 words").fill(words.slice(1).join(" "));
    await press(fresh, "Restore my key");
    await see(fresh, "A key has 24 words, and these are 23.");
    await fresh
      .getByLabel("Your 24 words")
      .fill(words.map((word, at) => `${at + 1}. ${word.toUpperCase()}`).join("\n"));
    await press(fresh, "Restore my key");
    await pick(fresh, network.write("later.zip", uberExport("Miami", 5).zip));
    await press(fresh, "Contribute 2 new trips");
    await see(fresh, "The other 3 had been sent before");
    await press(fresh, "Receipts");
    await press(fresh, "Get its receipt");
    await fresh.getByRole("button", { name: "Download the receipt" }).nth(1).waitFor();
    assert.deepEqual(await fresh.locator("article h2").allTextContents(), ["2 trips", "3 trips"]);
    await fresh.reload();
    await see(fresh, /Receipt fetched on \w+ \d+, 20/);
    await see(fresh, "Driven: Jun 2, 2025");
    await inspect(fresh, "desktop-restored");
    await fresh.goBack();
    await fresh.getByRole("heading", { name: "Add trips" }).waitFor();

    await network.run("contribute", network.write("latest.zip", uberExport("Miami", 9).zip), "--key", key);
    await press(old, "Receipts");
    await tally(old, 9);
  });

  it("maps the columns of its own table by keyboard alone, and is told which rows are left out", async () => {
    const page = await device(stage.browser, DESKTOP);
    await page.goto(await stage.network.invite());
    await keyboard(page, "Join the pool", "Enter");
    await keyboard(page, "I have written them down", "Enter");
    await Promise.all([
      page.waitForEvent("filechooser").then((it) => it.setFiles(`${EXPORTS}/own.csv`)),
      page.title().then(() => keyboard(page, "Your export", "Space")),
    ]);
    const answers = {
      "Start time: its order": "month",
      "Whether the times are AM or PM": "They are on a 24",
      City: "Always New York",
      "Kind of work": "Always Delivery",
      "Your work on “Lyft”": "Ride",
      "Whether the pay includes the tip": "No",
      "Column “Notes” (twice, that night)": "Ignore it",
    };
    for (const [label, option] of Object.entries(answers)) {
      await keyboard(page, label);
      const chosen = () => page.locator(":focus option:checked").textContent();
      while (!(await chosen())?.startsWith(option)) await page.keyboard.press("ArrowDown");
    }
    await see(page, "5 rows cannot be used");
    await see(page, 'Row 8: Earned: "9,50" is not a number');
    await inspect(page, "desktop-mapping");
    await keyboard(page, "Go on without 5 rows", "Enter");
    await keyboard(page, "Contribute 4 trips", "Enter");
    await page.locator(":focus", { hasText: "4 trips saved" }).waitFor();

    // The command line, told the same, finds that it has sent these very trips.
    const { position, pseudonym } = JSON.parse(await download(page, "Download the receipt"));
    await press(page, "My key");
    const key = stage.network.write("own.key", await download(page, "Download the key file"));
    const told =
      "--timezone America/New_York --set city=new-york --set service=delivery --set currency=usd " +
      "--map started_at=When:month-first --set pay_has_tips=no --set clock=24-hour " +
      "--ignore Notes --set leave_out=5 --set service:Lyft=ride";
    const lines = await stage.network.run("contribute", `${EXPORTS}/own.csv`, "--key", key, ...told.split(" "));
    const { range } = lines.at(-1);
    assert.deepEqual(lines.slice(-2), [
      { event: "read", trips: 4, skipped: 5 },
      { driver_id: "", first_row: 0, rows: 4, position, pseudonym, range },
    ]);
  });

  it("is stopped from sending pesos as dollars, or Uber's fares as pay", async () => {
    const page = await device(stage.browser, PHONE);
    await join(page, stage.network);
    await pick(page, `${EXPORTS}/uber-2021/02 - Driver Lifetime Trips.csv`);
    await see(page, "does not say what you were paid");
    await pick(page, `${EXPORTS}/pesos.csv`);
    const answers = { City: "chicago", Currency: "usd", App: "uber", "Kind of work": "ride" };
    for (const [name, value] of Object.entries(answers)) {
      await page.getByRole("combobox", { name, exact: true }).selectOption(`value ${value}`);
    }
    await page.getByRole("combobox", { name: /^Column “Pago/ }).selectOption("ignore");
    await see(page, "pays 314 dollars an hour");
    assert.equal(await page.getByRole("button", { name: "Contribute" }).count(), 0);
    await inspect(page, "phone-pesos");
  });

  it("resumes a long export when the connection drops, and saves each trip once", async () => {
    const page = await device(stage.browser, PHONE);
    await join(page, stage.network);
    await pick(page, stage.network.write("long.zip", uberExport("Austin", 100).zip));
    // The second upload's first parcel gets through, and then nothing does.
    let [offers, online] = [0, true];
    await page.route("**/v1/**", (route) => {
      const [url, body] = [route.request().url(), route.request().postDataBuffer()];
      if (url.endsWith("/offer") && body!.readBigUInt64LE(SEQUENCE_AT) === 1n && ++offers === 2) online = false;
      return online ? route.continue() : route.abort("internetdisconnected");
    });
    await page.getByLabel("Save them in parts").check();
    await press(page, "Contribute 100 trips");
    await see(page, "The network cannot be reached");
    await see(page, "64 trips saved so far");
    await inspect(page, "phone-offline");
    online = true;
    await see(page, /^100 trips saved$/);
    await press(page, "Receipts");
    await tally(page, 100);
  });

  it("cannot join by an invitation that somebody has used", async () => {
    const [link, first, second] = [
      await stage.network.invite(),
      await device(stage.browser, PHONE),
      await device(stage.browser, PHONE),
    ];
    for (const [page, outcome] of [
      [first, "You have joined"],
      [second, "has been used already"],
    ] as const) {
      await page.goto(link);
      await press(page, "Join the pool");
      await see(page, outcome);
    }
  });
}

async function contribute({ network }: Stage, page: Page, size: string, week: ReturnType<typeof uberExport>) {
  await page.goto(await network.invite());
  await see(page, "Keep it private");
  await inspect(page, `${size}-join`);
  await press(page, "Join the pool");
  await see(page, "Write down these 24 words");
  await inspect(page, `${size}-words`);
  await press(page, "I have written them down");
  await pick(page, network.write(`${size}.zip`, week.zip));
  await see(page, `$${((week.cents * 36) / week.seconds).toFixed(2)}`);
  await see(page, `$${(week.cut / 100).toFixed(2)} of that did not reach you`);
  await see(page, "1 row cannot be used");
  await inspect(page, `${size}-pay`);
  await press(page, "Contribute 50 trips");
  await see(page, /^50 trips saved$/);
  await inspect(page, `${size}-saved`);
  const receipt = JSON.parse(await download(page, "Download the receipt"));
  assert.ok(receipt.trips === 50 && Object.keys(receipt.testimony[0].signatures).length >= 2);
  await page.reload();
  await press(page, "Receipts");
  await tally(page, 50);
  await see(page, "Still saved");
  await inspect(page, `${size}-receipts`);
}

/** Checks how many trips the pool has. The first members to answer may be a moment behind, so too few is asked again. */
async function tally(page: Page, trips: number) {
  const shown = async () => Number(await page.locator("div:has(> dt:text-is('trips saved')) > dd").textContent());
  for (let tries = 0; tries < 100 && (await shown()) < trips; tries++) await press(page, "Check again");
  assert.equal(await shown(), trips);
}

/** Tabs to the control of that name, and presses a key on it. */
async function keyboard(page: Page, name: string, key?: string) {
  await see(page, name);
  const focused = `(({ labels, tagName, textContent }) => labels?.[0]?.firstChild.textContent ?? (tagName === "BODY" ? "" : textContent))(document.activeElement)`;
  for (let tabs = 0; (await page.evaluate(focused)) !== name; tabs++) {
    assert.ok(tabs < 60, `the Tab key never reaches ${name}`);
    await page.keyboard.press("Tab");
  }
  if (key) await page.keyboard.press(key);
}

/** No text or number of a trip is in a request, nor a row's bits, which would be long runs of zero bytes. */
function assertSealed(request: Request, texts: string[], { trips }: ReturnType<typeof uberExport>) {
  const body = request.postDataBuffer() ?? Buffer.of();
  const whole = Buffer.concat([Buffer.from(request.url() + JSON.stringify(request.headers())), body]);
  // An offer ends with a small position. Read together with the ciphertext's last byte, that spells a random number of a trip's size.
  const parts = request.url().endsWith("/offer") ? [whole.subarray(0, -8), whole.subarray(-8)] : [whole];
  const numbers = trips.flatMap(({ seconds, cents }) => [
    u64(seconds),
    u64(cents),
    Buffer.concat([u32(seconds), u32(0)]),
  ]);
  for (const secret of [...texts, Buffer.from(texts.at(-1)!, "hex"), ...numbers, Buffer.alloc(24)]) {
    assert.ok(!parts.some((part) => part.includes(secret as Buffer)), `${request.url()} carries ${secret}`);
  }
  if (body.toString("latin1").startsWith('{"') && !request.url().endsWith("/offer")) {
    const names = new Set<string>();
    JSON.parse(body.toString(), (name, value) => (names.add(name), value));
    const allowed = /^(\d*|pseudonym|invitation|members|quorum|nonce|matter|about|driver|from|job|text)$/;
    assert.deepEqual(
      [...names].filter((name) => !allowed.test(name)),
      [],
    );
  }
}
