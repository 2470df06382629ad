import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { it } from "node:test";
import { ask, explain, latestJobs } from "../../src/pool/jobs.ts";
import { Pool } from "../../src/pool/pool.ts";
import { unhex } from "../../src/sharing/borsh.ts";
import { inspect, press, see } from "../support/browser.ts";
import { startNetwork } from "../support/network.ts";
import { type Stage, researcher } from "./stage.ts";

export function review(stage: Stage) {
  it("sees a held question beside its twin, and its researcher gets the answer once two groups have signed", async (test) => {
    const network = await startNetwork("--nodes 4 --committee 4 --min-drivers 3 --version-gap 0");
    test.after(network.stop);
    const file = network.write("made-up.csv", "");
    await network.run("synth", "--rows", "500", "--seed", "1", "--out", file);
    await network.run("load", file);
    await network.run("query", "SELECT sum(base_pay_cents) FROM trips");

    const asking = await researcher({ ...stage, network });
    await asking.getByLabel("Your question").fill("SELECT sum(base_pay_cents) FROM trips WHERE duration_s > 100");
    await press(asking, "Run it");
    await see(asking, "it needs the approval of 2 member groups");

    const reviewing = await researcher({ ...stage, network });
    await reviewing.getByText("For reviewers").click();
    await see(reviewing, "It lacks:");
    await see(reviewing, "Approvals: 0 of 2");
    await inspect(reviewing, "desktop-review");

    await asking.reload();
    await see(asking, "it needs the approval of 2 member groups");
    assert.match(await asking.getByLabel("Your question").inputValue(), /duration_s > 100/);

    // Neither running it again nor a mistake after it makes another job, or loses this one.
    const [{ job }] = await network.run("review");
    await press(asking, "Run it");
    await see(asking, job);
    await asking.getByLabel("Your question").fill("SELECT sum(nothing) FROM trips");
    await press(asking, "Run it");
    await see(asking, "This cannot be asked");
    await see(asking, job);
    assert.equal((await network.run("review")).length, 1);
    for (const group of [0, 1])
      await network.run("group", "--key", `${network.dir}/keys/group-${group}.key`, "approve", job);
    await see(asking, "Answered on every trip");

    // Of more than a page of held questions, the oldest is reached, and its researcher can give it up.
    const [pool, watch] = [new Pool(network.charter, () => {}), { signal: test.signal, heldUp() {} }];
    const key = unhex(readFileSync(`${network.dir}/keys/analyst.key`, "utf8").trim());
    const hold = async (seconds: number) => {
      const question = { sql: `SELECT sum(tip_cents) FROM trips WHERE duration_s > ${seconds}` };
      return ask(pool, watch, key, {
        ...(await explain(pool, watch, question)),
        question,
        version: null,
        withoutLost: false,
      });
    };
    const oldest = await hold(200);
    await Promise.all(Array.from({ length: 20 }, (_, at) => hold(300 + at)));
    await reviewing.reload();
    await press(reviewing, "Show earlier questions (1 more)");
    await see(reviewing, "duration_s > 200");
    await press(asking, "Earlier questions");
    await asking.getByLabel("Only my own").check();
    await press(asking, "Show earlier questions (3 more)");
    const card = asking.locator("article", { hasText: oldest });
    await card.getByText("Held for review").waitFor();
    await card.getByRole("button", { name: "Cancel this question" }).click();
    await card.getByText("its analyst cancelled it").waitFor();
    await inspect(asking, "desktop-earlier");
    const strangers = await pool.persist(watch, () => latestJobs(pool, { analyst: "00".repeat(32) }, 1));
    assert.deepEqual(strangers, { jobs: [], earlier: 0 });
  });

  it("finds a study among its questions, with each table under its name", async (test) => {
    const network = await startNetwork("--nodes 4 --committee 4 --min-drivers 3 --reviewers 0");
    test.after(network.stop);
    const file = network.write("made-up.csv", "");
    await network.run("synth", "--rows", "500", "--seed", "1", "--out", file);
    await network.run("load", file);
    const questions = [
      'name = "All trips"\nsql = "SELECT count(*) + 7 FROM trips"',
      'name = "Pay by distance"\nformula = "base_pay_cents ~ distance_m"',
    ];
    await network.run("study", network.write("study.toml", questions.map((it) => `[[question]]\n${it}\n`).join("")));

    const page = await researcher({ ...stage, network });
    await page.getByText("Earlier questions").click();
    await page.getByRole("cell", { name: "507" }).waitFor();
    await page.getByRole("heading", { name: "Pay by distance" }).waitFor();
    await see(page, "(Intercept)");
  });

  it("is told what a question waits for, and runs it at once on the last edition", async (test) => {
    const network = await startNetwork("--nodes 4 --committee 4 --min-drivers 3 --edition 100h");
    test.after(network.stop);
    const file = network.write("made-up.csv", "");
    await network.run("synth", "--rows", "2000", "--seed", "1", "--out", file);
    await network.run("load", file);
    const { version } = (await network.run("query", "SELECT city, median(hourly_pay) FROM trips GROUP BY city")).at(-1);
    await network.run("synth", "--rows", "1", "--seed", "2", "--out", file);
    await network.run("load", file);

    const asking = await researcher({ ...stage, network });
    await press(asking, "Run it");
    await see(asking, "Waiting for the next edition of the trips, which is due");
    await see(asking, "Waiting until 9 more drivers have added trips");
    await press(asking, `Ask about version ${version} instead`);
    await see(asking, `Answered on every trip saved up to position ${version}`);
    const states = async () => (await network.run("jobs", "--mine")).map(({ state }) => state);
    assert.deepEqual(await states(), ["done", "cancelled", "done"]);

    // A gateway that drops a cancellation is not believed.
    await press(asking, "Run it");
    await see(asking, "Waiting until 9 more drivers have added trips");
    await inspect(asking, "desktop-waiting");

    // Neither a mistake after it nor running it again loses it, or makes another job.
    const field = asking.getByLabel("Your question");
    const waiting = await field.inputValue();
    await field.fill("SELECT sum(nothing) FROM trips");
    await press(asking, "Run it");
    await see(asking, "This cannot be asked");
    await see(asking, "Waiting until 9 more drivers have added trips");
    await field.fill(waiting);
    await press(asking, "Run it");
    await see(asking, "You have asked this already");
    await asking.route("**/v1/cancellations", (route) => route.fulfill({ json: {} }), { times: 1 });
    await press(asking, "Cancel this question");
    await see(asking, "its analyst cancelled it");
    assert.deepEqual(await states(), ["cancelled", "done", "cancelled", "done"]);

    await asking.getByLabel("Version").fill("1");
    await press(asking, "See its cost first");
    await see(asking, "is not the version of an earlier job");
    await asking.getByLabel("Version").fill(String(version));
    await press(asking, "See its cost first");
    const [{ padded_rows }] = await network.run("query", waiting, "--explain", "--version", String(version));
    await see(asking, `On version ${version}.`);
    await see(asking, padded_rows.toLocaleString("en-US"));
    await press(asking, "Run it");
    await see(asking, `Answered on every trip saved up to position ${version}`);
  });
}
