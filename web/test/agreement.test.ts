// The command, `verify`, Python and the page say the same of an answer. The tests go on from each other's editions.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agreed, files } from "./browser/faces.ts";
import { ownStage, researcher } from "./browser/stage.ts";
import { command, crowd, load, python, signAs } from "./support/analysts.ts";
import { inspect, press, see } from "./support/browser.ts";

const PAY = "SELECT city, median(hourly_pay) AS pay FROM trips GROUP BY city";
const UNDER_THE_FLOOR = `${PAY} HAVING pay < 2000`;

const versions: number[] = [];
const ask = async (...words: string[]) => (await stage.network.run(...words)).at(-1);

// Reno is small. Boise's pay rises in the second edition, and it has no new drivers in the third.
const stage = ownStage("--nodes 4 --committee 4 --cities test/fixtures/cities.txt", async (network) => {
  await signAs(network, [0, 1, 2], "small-cities", "--week", "365d", "reno", `${network.dir}/small.petition`);
  for (const boise of [crowd("boise", 12, 1500), crowd("boise", 14, 2500), []]) {
    await load(network, crowd("akron", 12, 1800), crowd("reno", 12, 2100), crowd("tulsa", 12, 2200), boise);
    versions.push((await ask("query", UNDER_THE_FLOOR)).version);
  }
});

test("a table tells a city with no new drivers from a small one, and the page has their last figures", async () => {
  await agreed(stage, (await ask("query", PAY, "--version", String(versions[0]))).job);
  const { card } = await agreed(stage, (await ask("query", PAY)).job, "old", "small");
  const rows = card.getByRole("group", { name: "As last published" }).locator("tbody tr");
  await rows.first().waitFor();
  assert.deepEqual(await rows.allInnerTexts(), [`boise\t$25.00\t${versions[1]}`, `reno\t$21.00\t${versions[0]}`]);
  await inspect(card.page(), "last-published");
});

test("a figure that a later one has superseded is not the last published", async () => {
  const earlier = (await stage.network.run("query", UNDER_THE_FLOOR)).find(({ event }) => event === "earlier");
  assert.deepEqual(earlier.last_published, []);
});

test("an answer that HAVING empties is not called used up, nor a city that WHERE rules out thin", async () => {
  const [none, akron] = [`${PAY} HAVING pay < 1600`, PAY.replace("GROUP", "WHERE city = 'akron' GROUP")];
  for (const [question, ...caveats] of [[none, "old", "small"], [akron]] as const) {
    const { faces } = await agreed(stage, (await ask("query", question)).job, ...caveats);
    for (const { text } of Object.values(faces)) assert.doesNotMatch(text, /last with figures|used the others up/);
  }
});

test("a version is advised only if it has a figure for the question", async () => {
  const reno = "SELECT median(hourly_pay) FROM trips WHERE city = 'reno'";
  const [earlier, done] = (await stage.network.run("query", reno)).slice(-2);
  assert.deepEqual([earlier.last_version_with_figures, earlier.weekly_version], [null, versions[0]]);
  await agreed(stage, done.job, "small");
  assert.deepEqual((await ask("query", reno, "--version", String(versions[0]))).rows, [[2100]]);
});

test("an interim answer is marked everywhere, has all its rows in its exhibit, and never passes for the fresh one", async () => {
  const quantile = (at: number) => `SELECT city, quantile_disc(hourly_pay, ${at}) FROM trips GROUP BY city`;
  await ask("query", `${quantile(0.75)} LIMIT 1`);
  await load(stage.network, crowd("akron", 1, 1800));
  const { asked, interim } = await python(stage.network, "interim", quantile(0.75));
  assert.equal((await python(stage.network, "jobs"))[0], asked);
  const { faces } = await agreed(stage, interim.job, "old", "small", "interim");
  assert.deepEqual([interim.rows.length, faces.verify.answers[0].rows], [2, interim.rows]);

  const page = await researcher(stage);
  await page.getByLabel("Your question").fill(quantile(0.1));
  await press(page, "Run it");
  await see(page, "Interim answer, on version");
  // With any more, the edition could be made before the last of them is saved.
  await load(stage.network, crowd("akron", 9, 900));
  await see(page, "Answered on every trip");
  await press(page, "Earlier questions");
  const [second, fresh] = [page.locator("article").nth(0), page.locator("article").nth(1)];
  await second.getByText("An interim answer, on the trips saved up to").waitFor();
  await fresh.getByText("$9.00").first().waitFor();
  assert.equal(await second.locator("details[open]").count(), 0);
});

test("the page does not offer a version that refuses the question", async () => {
  await load(stage.network, crowd("akron", 1, 1800));
  const page = await researcher(stage);
  await page.getByLabel("Your question").fill("SELECT count(*) FROM trips");
  await press(page, "Run it");
  await see(page, "There is no interim answer");
  assert.equal(await page.getByRole("button", { name: "instead" }).count(), 0);
  await press(page, "See its cost first");
  await press(page, "Cancel this question");
  await see(page, "its analyst cancelled it");
});

/** Presses "Run the study" twice, and has the one job that comes of that approved. */
async function study(...questions: string[]): Promise<string> {
  const page = await researcher(stage);
  const file = stage.network.write("study.toml", questions.map((it) => `[[question]]\n${it}\n`).join(""));
  await page.getByLabel("a whole study").setInputFiles(file);
  await page.getByLabel("Version").fill(String(versions[0]));
  await press(page, "Run the study");
  await page.getByRole("alert").getByText("standard").waitFor();
  await page.getByLabel("Version").fill("");
  for (const _ of ["once", "again"]) {
    await press(page, "Run the study");
    await see(page, "it needs the approval");
  }
  const [{ job }, ...others] = await stage.network.run("review");
  assert.deepEqual(others, []);
  await signAs(stage.network, [0, 1], "approve", job);
  return job;
}

const NOBODY = `name = "Nobody"\nformula = "base_pay_cents ~ distance_m"\nwhere = "platform = 'uber'"`;

test("a study's figures have their own N, what is withheld says so, and its files say what they are", async () => {
  await load(stage.network, crowd("boise", 6, 1500, ""), crowd("akron", 10, 900));
  const job = await study(
    `name = "Kept"\nsql = "SELECT avg(base_pay_cents) AS pay, median(100 * base_pay_cents // rider_fare_cents) AS kept FROM trips WHERE city = 'boise'"`,
    `name = "Low pay"\nsql = "SELECT count(*) AS trips, sum(tip_cents) // sum(bonus_cents) AS ratio, avg(distance_m) FILTER (WHERE base_pay_cents < 1000) AS far, city FROM trips WHERE city IN ('akron', 'tulsa') GROUP BY city"`,
    `name = "Distance"\nformula = "base_pay_cents ~ distance_m"\nwhere = "city = 'akron'"`,
    NOBODY,
  );
  const { faces, card } = await agreed(stage, job, "heldOut");
  for (const { text } of [faces.result, faces.verify, faces.python]) {
    assert.match(text, /N of pay +N of kept\n.* 224 +withheld\n/);
    assert.match(text, /252 +NULL +withheld +tulsa/);
  }
  assert.match(await card.locator(".bars").innerText(), /^akron\s+[\d.]+\s+N = 133\s+tulsa\s+withheld\s+N = withheld$/);
  assert.doesNotMatch(faces.page.text, /Answered on every trip/);
  const { version, held_out } = faces.result.answers[0];
  const tables = await files(card, /CSV/);
  assert.deepEqual(
    tables.map(({ name }) => name),
    ["kept", "low-pay", "distance"].map((name) => `${name}-version-${version}-job-${job.slice(0, 12)}.csv`),
  );
  assert.ok(tables[0].text.includes(`,224,withheld,Kept,${job},${version},`) && tables[0].text.includes(held_out));
  const [{ state, reason }] = await stage.network.run("jobs");
  assert.deepEqual([state, reason], ["done", 'some questions of the study were refused: ["Nobody"]']);
  const refusal = /== Nobody\n\nIt is refused: .*/.exec(faces.result.text)![0];
  const verified = await command(stage.network, "verify", `${stage.network.dir}/${job}.exhibit`);
  assert.deepEqual([verified.code, verified.text.includes(refusal)], [0, true]);
});

test("a study with no answer at all is listed as refused, and has no exhibit", async () => {
  await load(stage.network, crowd("akron", 10, 900));
  const job = await study(NOBODY);
  assert.equal((await command(stage.network, "result", job)).code, 3);
  assert.equal((await stage.network.run("jobs"))[0].state, "refused");
  assert.equal((await command(stage.network, "export", job, "--out", `${stage.network.dir}/none`)).code, 3);
});

test("a lone approved answer says that a small city's drivers did not count in it", async () => {
  await load(stage.network, crowd("reno", 12, 2100), crowd("akron", 3, 900));
  const asking = ask("query", "SELECT platform, median(tip_cents) FROM trips GROUP BY platform");
  let held = [];
  while (held.length === 0) held = await stage.network.run("review");
  await signAs(stage.network, [0, 1], "approve", held[0].job);
  await agreed(stage, (await asking).job, "old", "partlySmall");
});

test("a petition for small cities that another has overtaken is refused", async () => {
  const list = (city: string) => ["small-cities", city, `${stage.network.dir}/${city}.petition`];
  await signAs(stage.network, [0], ...list("akron"));
  await signAs(stage.network, [0, 1, 2, 2], ...list("boise"));
  await assert.rejects(signAs(stage.network, [1, 2], ...list("akron")), /begin another/);
});
