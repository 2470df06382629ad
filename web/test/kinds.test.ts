// Every kind of value, table and fit reads the same in the command, `verify`, Python and the page.
// agreement.test.ts has the kinds that take editions and review.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agreed } from "./browser/faces.ts";
import { ownStage } from "./browser/stage.ts";
import { crowd, load } from "./support/analysts.ts";

const stage = ownStage(
  "--nodes 4 --committee 4 --cities test/fixtures/cities.txt --version-gap 0 --reviewers 0",
  async (network) => {
    await load(network, crowd("akron", 7, 1800), crowd("boise", 10, 900), crowd("akron", 5, 1300, ""));
  },
);
const ask = async (...words: string[]) => (await stage.network.run(...words)).at(-1);
const fromCommand = async (...words: string[]) => (await agreed(stage, (await ask(...words)).job)).faces.result.answers;

test("tables of every type of value agree", async () => {
  const [{ types }] = await fromCommand(
    "query",
    `SELECT '24/7' AS label, started_at::DATE AS day, count(*) > 9 AS many, count(*) AS n, avg(distance_m) AS far,
      stddev(base_pay_cents) AS spread, quantile_disc(hourly_pay, [0.25, 0.5]) AS pay, sum(tip_cents) // sum(wait_s) AS nothing
    FROM trips WHERE started_at >= '2025-06-01' AND started_at < '2025-06-03' GROUP BY day`,
  );
  assert.deepEqual(new Set(types), new Set(["text", "date", "boolean", "integer", "fraction", "float"]));
});

test("a table of drivers with cells and values withheld agrees, as does one with no rows", async () => {
  const { job, withheld_values } = await ask(
    "query",
    `SELECT city, avg(pay), avg(fares) FROM
    (SELECT city, sum(base_pay_cents) AS pay, sum(rider_fare_cents) AS fares FROM trips GROUP BY driver_id, city) GROUP BY city`,
  );
  assert.deepEqual(withheld_values, [[0, 2]]);
  await agreed(stage, job, "few");
  assert.deepEqual((await fromCommand("query", "SELECT count(*) FROM trips HAVING count(*) < 3"))[0].rows, []);
});

test("an exact fit and a rounded one agree", async () => {
  const [exact] = await fromCommand("regress", "base_pay_cents ~ distance_m + duration_s + city");
  const [rounded] = await fromCommand("regress", "log(base_pay_cents) ~ distance_m | city", "--se", "cluster");
  assert.deepEqual([exact.aliased, exact.rounded, rounded.rounded], [["duration_s"], [], ["logarithms", "residuals"]]);
});

test("a study that leaves withdrawn trips out agrees", async () => {
  const { run, write } = stage.network;
  await run("withdraw", "--driver-id", "d0");
  const study = `[[question]]\nname = "Trips"\nsql = "SELECT count(*) FROM trips"
    [[question]]\nname = "Pay"\nformula = "base_pay_cents ~ distance_m"`;
  const { faces } = await agreed(stage, (await ask("study", write("study.toml", study))).job, "excluded");
  assert.deepEqual(faces.result.answers[0].rows, [[168]]);
});
