// The researcher's page under the default rules, with review and editions: interim answers, and studies.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { routineAnalyst } from "../src/pool/interim.ts";
import { ownStage, researcher } from "./browser/stage.ts";
import { PHONE, download, inspect, press, see } from "./support/browser.ts";
import type { Network } from "./support/network.ts";

const MEDIANS = "SELECT city, median(hourly_pay) FROM trips GROUP BY city";

/** Rides alone, since the routine regression is refused where some kind of work has few drivers. */
async function load({ run, write }: Network, rows: number, seed: number) {
  const file = write("made-up.csv", "");
  await run("synth", "--rows", String(rows), "--seed", String(seed), "--out", file);
  const rides = readFileSync(file, "utf8").replace(/,[\w-]+,(delivery|grocery|parcel),/g, ",lyft,ride,");
  await run("load", write("rides.csv", rides));
}

const stage = ownStage("--nodes 4 --committee 4 --min-drivers 3 --edition 10s", (network) => load(network, 2000, 1));

test("the last edition's answer comes first, is marked so in files too, and is asked for at most once", async () => {
  const { run } = stage.network;
  const old = (await run("query", `${MEDIANS} ORDER BY city`)).at(-1);
  const own = async () => (await run("jobs", "--mine")).length;
  const signal = AbortSignal.timeout(180_000);
  while ((await run("jobs")).length < 3) await setTimeout(500, null, { signal });
  for (const { job, analyst } of (await run("jobs")).slice(0, 2)) {
    assert.equal(analyst, routineAnalyst());
    await run("result", job);
  }
  await load(stage.network, 1, 2);

  const routine = await researcher(stage, PHONE);
  await press(routine, "Run it");
  await see(routine, `Interim answer, on version ${old.version}`);
  assert.equal(await routine.getByText("Answered on every trip").count(), 0);
  const exact = JSON.parse(await download(routine, "interim JSON"));
  assert.deepEqual([exact.interim_version, exact.rows.sort()], [old.version, old.rows]);
  const [file] = await Promise.all([routine.waitForEvent("download"), press(routine, "interim CSV")]);
  assert.match(file.suggestedFilename(), new RegExp(`^interim-answer-version-${old.version}-job-\\w{12}\\.csv$`));
  assert.match(
    readFileSync(await file.path(), "utf8"),
    new RegExp(`^city,.*,interim_version\n(.*,${old.version}\n)+$`),
  );
  await inspect(routine, "phone-interim");

  const fit = await researcher(stage, PHONE);
  await press(fit, "What sets the pay");
  await press(fit, "Run it");
  assert.match(await download(fit, "interim CSV"), new RegExp(`^term,.*,interim_version\n(.*,${old.version}\n)+$`));
  assert.equal(await own(), 3);

  // The log has no answer to this one. The page is reloaded before its second job arrives, and again after.
  const other = await researcher(stage, PHONE);
  const requests = new Set<string>();
  let isDropping = true;
  await other.route("**/v1/jobs", (route) => {
    requests.add(route.request().postDataBuffer()!.toString("hex"));
    return isDropping && requests.size > 1 ? route.abort() : route.continue();
  });
  await other.getByLabel("Your question").fill(`${MEDIANS} ORDER BY city DESC`);
  await Promise.all([other.waitForEvent("requestfailed", () => requests.size > 1), press(other, "Run it")]);
  await other.reload();
  isDropping = false;
  await see(other, `Interim answer, on version ${old.version}`);
  await other.reload();
  assert.deepEqual(JSON.parse(await download(other, "interim JSON")).rows.reverse(), old.rows);
  assert.deepEqual([requests.size, await own()], [2, 5]);

  await load(stage.network, 2000, 3);
  await see(routine, "Answered on every trip");
  assert.equal(await routine.getByText(/interim/i).count(), 0);
  const job = await routine.getByText(/^[0-9a-f]{64}$/).innerText();
  const [shown, fresh] = [JSON.parse(await download(routine, "as JSON")), (await run("result", job)).at(-1)];
  assert.ok(fresh.version > old.version);
  assert.deepEqual([shown.interim_version, shown.rows], [undefined, fresh.rows]);
});

test("a study is asked from its file, reviewed once, and shown with each figure's N", async () => {
  const { run, write, dir } = stage.network;
  const page = await researcher(stage, PHONE);
  const choose = (column: string, field: string) => {
    const table = `name = "Pay by city"\nsql = "SELECT city, avg(${column}) AS pay FROM trips GROUP BY city"`;
    const fit = `name = "Distance"\nformula = "base_pay_cents ~ distance_m"\n${field} = "hc1"`;
    const file = write("pay.toml", `[[question]]\n${table}\n[[question]]\n${fit}\n`);
    return page.getByLabel("a whole study").setInputFiles(file);
  };
  await choose("salary", "errors");
  await page
    .getByRole("alert")
    .getByText(/line 7 .*`errors`/)
    .waitFor();
  await choose("salary", "se");
  await press(page, "Run the study");
  await page.getByRole("alert").getByText("salary").waitFor();
  await choose("base_pay_cents", "se");
  await press(page, "See the study's cost first");
  await see(page, "What it costs and publishes");
  await press(page, "Run the study");
  await see(page, "it needs the approval of 2 member groups");
  await page.reload();
  const [{ job }, ...others] = await run("review");
  assert.deepEqual(others, []);
  for (const group of [0, 1]) await run("group", "--key", `${dir}/keys/group-${group}.key`, "approve", job);

  const { rows, n } = (await run("result", job)).find(({ name }) => name === "Pay by city");
  await see(page, `N = ${n[0][1].toLocaleString("en-US")}`);
  await see(page, "It has robust standard errors");
  const exact = JSON.parse(await download(page, "as JSON"));
  assert.deepEqual([exact.rows, exact.n], [rows, n]);
  const lines = (await download(page, "as CSV")).trimEnd().split("\n");
  assert.deepEqual(
    lines.map((line) => line.split(",")[2]),
    ["n(pay)", ...n.map((row: number[]) => String(row[1] ?? "withheld"))],
  );
  await inspect(page, "phone-study");
});
