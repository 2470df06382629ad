// The researcher's page says only what is so: in its cards, its charts and its files.

import assert from "node:assert/strict";
import { test } from "node:test";
import Papa from "papaparse";
import type { Page } from "playwright-core";
import { answer, ownStage, researcher } from "./browser/stage.ts";
import { PHONE, download, inspect, press, see } from "./support/browser.ts";

const stage = ownStage(
  "--nodes 4 --committee 4 --min-drivers 1 --version-gap 0 --reviewers 0",
  async ({ run, write }) => {
    const header =
      "driver_id,started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,tip_cents,bonus_cents," +
      "rider_fare_cents,surge_pct";
    const rows = Object.entries({ dallas: 500, miami: 800, seattle: 1400 }).flatMap(([city, cents]) =>
      [-10, -10, 20].map(
        (more, at) =>
          `${city}${at},2025-06-01T12:00:00-05:00,${city},lyft,ride,900,0,${5000 + at * at},${cents + more},0,0,,100`,
      ),
    );
    await run("load", write("trips.csv", [header, ...rows].join("\n")));
  },
);

const cells = (csv: string) => Papa.parse<string[]>(csv.trimEnd(), { delimiter: "," }).data;
const card = (page: Page) => page.locator("section", { has: page.getByRole("heading", { name: "The answer" }) });

test("an answer stands under its own question, though that is changed while it is on its way", async () => {
  const page = await researcher(stage);
  const about = (city: string) => `SELECT median(base_pay_cents) FROM trips WHERE city = '${city}'`;
  await page.getByLabel("Your question").fill(about("seattle"));
  await page.context().setOffline(true);
  await press(page, "Run it");
  await page.getByLabel("Your question").fill(about("dallas"));
  for (const name of ["Run it", "See its cost first"]) assert.ok(await page.getByRole("button", { name }).isDisabled());
  await page.context().setOffline(false);
  await card(page).getByText("$13.90").waitFor();
  await card(page).getByText(about("seattle")).waitFor();
  await see(page, "You have changed the question");
  await inspect(page, "changed-question");
  await press(page, "Run it");
  await card(page).getByText("$4.90").waitFor();
  assert.equal(await page.getByText(/You have changed the question|'seattle'/).count(), 0);
});

test("bars go from zero to either side, in proportion", async () => {
  const page = await researcher(stage);
  for (const [less, expected] of [
    [800, "0-33 33-33 33-100"],
    [1500, "0-100 30-100 90-100"],
    [400, "0-10 0-40 0-100"],
  ] as const) {
    await answer(page, `SELECT city, avg(base_pay_cents) - ${less} FROM trips GROUP BY city ORDER BY city`);
    const axis = (await page.locator(".bars > :nth-child(2)").boundingBox())!;
    const bars = await Promise.all((await page.locator(".bars i").all()).map((bar) => bar.boundingBox()));
    const ends = bars.flatMap((bar) => [bar!.x, bar!.x + bar!.width]).map((x) => (100 * (x - axis.x)) / axis.width);
    const wanted = expected.split(/[- ]/).map(Number);
    assert.ok(
      wanted.every((percent, at) => Math.abs(percent - ends[at]) < 1),
      `${ends} for ${expected}`,
    );
    await inspect(page, `bars-less-${less}`);
  }
});

test("the CSV has numbers as numbers and labels as text, and the JSON has both exactly", async () => {
  const page = await researcher(stage);
  const sql = `SELECT CASE WHEN city = 'dallas' THEN '5-6' WHEN city = 'miami' THEN '=1+1' ELSE 'año' END AS "@k",
    avg(distance_m) AS m, avg(base_pay_cents) - 789 AS gap FROM trips GROUP BY 1 ORDER BY 1`;
  const [csv, metres] = [await answer(page, sql), String(15005 / 3)];
  assert.deepEqual(cells(csv), [
    ["'@k", "m", "gap"],
    ["'5-6", metres, "-289"],
    ["'=1+1", metres, "11"],
    ["año", metres, "611"],
  ]);
  assert.ok(csv.startsWith("\ufeff"));
  const { rows } = (await stage.network.run("query", sql)).at(-1);
  assert.deepEqual(JSON.parse(await download(page, "as JSON")).rows, rows);
});

test("a fit says which standard errors it has: on the page, in its file, in the list and from the command", async () => {
  const [page, formula] = [await researcher(stage), "base_pay_cents ~ distance_m"];
  await page.getByLabel("Your question").fill(formula);
  for (const [kind, words] of [
    ["classical", "classical standard errors"],
    ["cluster", "standard errors clustered by driver"],
  ]) {
    await page.getByLabel("Standard errors").selectOption(kind);
    assert.deepEqual(
      cells(await answer(page, formula)).map((row) => row[3]),
      ["se_type", kind, kind],
    );
    await see(page, `It has ${words}.`);
  }
  await inspect(page, "clustered");
  await press(page, "Earlier questions");
  await page.locator("article").getByText("It has standard errors clustered by driver.").waitFor();
  const [{ job }] = await stage.network.run("jobs");
  assert.equal((await stage.network.run("result", job)).at(-1).se_type, "cluster");
});

test("a phone has room for a fit's standard errors", async () => {
  const page = await researcher(stage, PHONE);
  await answer(page, "base_pay_cents ~ factor(city):distance_m");
  const table = page.getByRole("group", { name: "The coefficients" });
  assert.equal(await table.evaluate((it) => it.scrollWidth - it.clientWidth), 0);
  await inspect(page, "phone-fit");
});

test("a syntax error is pointed at, an empty answer says so, and terms keep the formula's order", async () => {
  const page = await researcher(stage, PHONE);
  const field = page.getByLabel("Your question");
  await field.fill("\n SELECT city, count(*)\nFROM trips\nWHERE city = = 'miami'");
  await press(page, "Run it");
  await see(page, "Line: 3, Column: 14");
  await page.waitForFunction(
    `(({ value, selectionStart }) => value?.slice(selectionStart))(document.activeElement) === "= 'miami'"`,
  );
  await inspect(page, "phone-mistake");
  await field.fill("SELECT city, count(*) FROM trips WHERE city = 'miami' GROUP BY city HAVING count(*) > 99");
  await press(page, "Run it");
  await see(page, "The answer has no rows.");
  const terms = cells(await answer(page, "base_pay_cents ~ factor(city) + distance_m")).map(([term]) => term);
  assert.equal(terms.at(-1), "distance_m");
});

test("bars are of the figure and named by all their keys, wherever those stand", async () => {
  const page = await researcher(stage);
  await answer(
    page,
    "-- pay, ~2025\nSELECT city, avg(base_pay_cents), isodow(started_at) AS day FROM trips GROUP BY city, day",
  );
  assert.match(
    await page.locator(".bars").innerText(),
    /^dallas, 7\s+\$5.00\s+miami, 7\s+\$8.00\s+seattle, 7\s+\$14.00$/,
  );
});

test("a mistake is told within sight of the button, on a laptop's screen", async () => {
  const page = await researcher(stage, { viewport: { width: 1366, height: 768 } });
  await page.getByLabel("Your question").fill("SELECT avg(salary) FROM trips");
  await press(page, "Run it");
  const { y, height } = (await page.getByRole("alert").getByText("salary").boundingBox())!;
  assert.ok(y >= 0 && y + height < 769, `${y} to ${y + height}`);
});

test("an error goes once the question is edited, a second file has units and withheld rows, and the list says how a job ended", async () => {
  const page = await researcher(stage);
  await page.getByLabel("Your question").fill("SELECT wages FROM trips");
  await press(page, "Run it");
  await page.getByText("there is no column wages").waitFor();
  const sql = "SELECT city, median(base_pay_cents) AS pay FROM trips GROUP BY city";
  await page.getByLabel("Your question").fill(sql);
  await page.getByText("there is no column wages").waitFor({ state: "detached" });

  const [, ...shown] = cells(await answer(page, sql));
  const { withheld } = (await stage.network.run("query", sql)).at(-1);
  assert.ok(shown.length > 0 && withheld.length > 0);
  assert.deepEqual(cells(await download(page, "with units")), [
    ["city", "pay", "unit(pay)", "withheld_cell"],
    ...shown.map((row) => [...row, "cents", ""]),
    ...withheld.map(([city]: string[]) => ["", "withheld", "cents", city]),
  ]);
  await press(page, "Earlier questions");
  await page.getByText("It ran.").first().waitFor();
});
