// Standing studies and samples on the pages. Without reviewers a series can begin in the past, so no day need pass.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import Papa from "papaparse";
import type { Page } from "playwright-core";
import type { Heading } from "../src/pool/frame.ts";
import { ask, explain } from "../src/pool/jobs.ts";
import { Pool } from "../src/pool/pool.ts";
import { unhex } from "../src/sharing/borsh.ts";
import { prospect } from "../src/ui/series.tsx";
import { OWN } from "./browser/driver.ts";
import { ownStage, researcher } from "./browser/stage.ts";
import { crowd, load } from "./support/analysts.ts";
import { PHONE, device, download, inspect, join, pick, press, see } from "./support/browser.ts";

const PAY = "SELECT city, median(hourly_pay) FROM trips GROUP BY city";
const QUESTION = `[[question]]\nname = "Pay"\nsql = "${PAY}"\n`;
const MONTHS = ["2025-04", "2025-05", "2025-06"];

const stage = ownStage("--nodes 4 --committee 4 --min-drivers 3 --reviewers 0 --reserve", async (network) => {
  const during = (month: string, rows: string[]) => rows.map((row) => row.replace("2025-06", month));
  const seattle = MONTHS.map((month, at) => during(month, crowd("seattle", 3, 2000 + 500 * at)));
  const dallas = MONTHS.map((month, at) => during(month, crowd("dallas", at === 1 ? 2 : 3, 1500)));
  await load(network, ...seattle, ...dallas);
});

async function send(page: Page, file: string) {
  await page.getByLabel("a whole study").setInputFiles(stage.network.write("study.toml", file));
  await press(page, "Run the study");
}

test("a standing study is asked from its file, and charted with a gap where a city is withheld", async () => {
  const page = await researcher(stage, PHONE);
  await send(page, `every = "month"\nfrom = 2025-04-09\nruns = 3\n${QUESTION}`);
  await see(page, "It is a standing study, and has had 3 runs. No further run will begin.");
  const lines = await page
    .locator(".lines g > :first-child")
    .evaluateAll((all) => all.map((it) => it.getAttribute("d")));
  assert.deepEqual(await page.locator(".legend li").allInnerTexts(), ["dallas", "seattle"]);
  assert.deepEqual(lines, ["M0,100M100,100", `M0,${200 / 3}L50,${100 / 3}L100,0`]);
  const rows = Papa.parse<string[]>((await download(page, "all periods as CSV")).trimEnd()).data;
  assert.deepEqual(
    rows.slice(1).map((row) => row.slice(0, 4).join(" ")),
    ["2025-04-01 dallas 1500 24", "2025-04-01 seattle 2000 24", "2025-05-01 seattle 2500 24"].concat([
      "2025-06-01 dallas 1500 24",
      "2025-06-01 seattle 3000 24",
    ]),
  );
  await page.getByLabel("One period's figures").selectOption({ label: "May 1, 2025" });
  await see(page, "It takes only the trips that began from May 1, 2025 to May 31, 2025.");
  await inspect(page, "phone-series");
});

test("no line joins fits that rest on different cells, and the page and its file say so", async () => {
  const page = await researcher(stage);
  const fit = `[[question]]\nname = "Level"\nformula = "hourly_pay ~ factor(city), thin = drop"\n`;
  await send(page, `every = "month"\nfrom = 2025-04-09\nruns = 3\n${fit}`);
  await see(page, "The fit's cells, terms or reference levels change on May 1, 2025; Jun 1, 2025.");
  await page.getByLabel("Lines").selectOption("(Intercept)");
  assert.equal(await page.locator(".lines g > :first-child").getAttribute("d"), "M0,100M50,0M100,100");
  const rows = Papa.parse<string[]>((await download(page, "all periods as CSV")).trimEnd()).data;
  assert.deepEqual(
    rows.filter((row) => row[1] === "(Intercept)").map((row) => row.slice(-2).join(" ")),
    ["1 factor(city) = dallas", "2 factor(city) = seattle", "1 factor(city) = dallas"],
  );
});

test("a sample that the log would refuse is not sent", async () => {
  const [page, jobs] = [await researcher(stage), (await stage.network.run("jobs")).length];
  await send(page, `sample = "1/16"\n${QUESTION}`);
  await page.getByRole("alert").getByText("Nothing was sent, since it could count no upload").waitFor();
  assert.equal((await stage.network.run("jobs")).length, jobs);
});

test("the page signs each kind of frame as the log reads it", async ({ signal }) => {
  const [pool, watch] = [new Pool(stage.network.charter, () => {}), { signal, heldUp() {} }];
  const key = unhex(readFileSync(`${stage.network.dir}/keys/analyst.key`, "utf8").trim());
  const study = [{ name: "Pay", sql: PAY }];
  for (const heading of [{ saved: ["2025-01-01", "2040-01-01"] }, { every: "week", sample: "3/128" }] as Heading[]) {
    const cost = await explain(pool, watch, { study }, heading);
    const question = { study, ...cost.frame };
    const job = await ask(pool, watch, key, { ...cost, question, version: null, withoutLost: false });
    const listed = (await stage.network.run("jobs")).find((it) => it.job === job);
    assert.deepEqual(listed.question, { ...question, ...heading });
  }
});

test("a driver sees the series for their own city", async () => {
  const page = await device(stage.browser, PHONE);
  await join(page, stage.network);
  const trip = "2025-07-01T12:00:00-07:00,seattle,lyft,ride,3600,0,5000,2200,0,0,,100";
  await pick(page, stage.network.write("own.csv", `${OWN}\n${trip}`));
  const name = "over time. Seattle. Apr 1, 2025: $20.00; May 1, 2025: $25.00; Jun 1, 2025: $30.00.";
  await page.getByRole("img", { name }).waitFor();
  assert.deepEqual(await page.locator(".legend li").allInnerTexts(), ["Seattle"]);
  await inspect(page, "phone-trend");
});

test("a period with no figure says why, the file has units, and a run is listed under its study", async () => {
  const page = await researcher(stage);
  await send(page, `every = "month"\nfrom = 2025-03-09\nruns = 2\n${QUESTION}`);
  await see(page, "has had 2 runs");
  await see(page, "There is no figure for Mar 1, 2025. The reason: it has no rows, since too few drivers");
  const file = await download(page, "all periods as CSV");
  const [march, april] = Papa.parse<Record<string, string>>(file.trimEnd(), { header: true }).data;
  assert.match(`${march.period} ${march.no_figure}`, /^2025-03-01 .* too few drivers/);
  assert.deepEqual([april["unit(median(hourly_pay))"], april.no_figure], ["cents_per_hour", ""]);
  const job = await page.getByText(/^[0-9a-f]{64}$/).innerText();
  await press(page, "Earlier questions");
  await page
    .locator("article", { hasText: april.job })
    .getByText(`a run of standing study ${job.slice(0, 12)}`)
    .waitFor();
});

test("a run that is under way or put off is told as that", () => {
  const none = { runs: [], places: [], under_way: 0, next_period: null, next_run: null, is_put_off: false };
  assert.match(prospect({ ...none, under_way: 1 }), /0 runs\. 1 more is under way\.$/);
  assert.match(prospect({ ...none, next_run: "2025-04-10", is_put_off: true }), /0 runs\. The next is put off/);
  assert.match(prospect({ ...none, next_run: "2025-04-10" }), /0 runs\. The next is about to begin\.$/);
});

test("a standing study's file that is sent again in a later week finds its series, which takes two presses to end", async () => {
  const page = await researcher(stage);
  const lastWeek = new Date(Date.now() - 7 * 86_400_000).toISOString().slice(0, 10);
  const [job, other] = [page.getByText(/^[0-9a-f]{64}$/), QUESTION.replace("Pay", "Weekly")];
  await send(page, `every = "week"\nsample = "1/8"\nfrom = ${lastWeek}\n${other}`);
  await see(page, "It is a standing study");
  const first = await job.innerText();
  await send(page, `every = "week"\nsample = "1/8"\n${other}`);
  await see(page, "You have asked this already");
  assert.deepEqual([await job.innerText(), await page.getByText("What it costs").count()], [first, 0]);

  await press(page, "Earlier questions");
  const card = page.locator("article", { hasText: `Job ${first}` });
  await card.getByRole("button", { name: "Cancel this question" }).click();
  await card.getByText("This cannot be undone").waitFor();
  await inspect(page, "cancelling-a-study");
  const state = async () => (await stage.network.run("jobs")).find((it) => it.job === first).state;
  assert.equal(await state(), "standing");
  await card.getByRole("button", { name: "Yes, cancel it" }).click();
  await card.getByText("No further run will begin").waitFor();
  assert.equal(await state(), "cancelled");
});
