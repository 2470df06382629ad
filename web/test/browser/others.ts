import assert from "node:assert/strict";
import { it } from "node:test";
import { DESKTOP, PHONE, device, download, inspect, press, see } from "../support/browser.ts";
import { type Stage, answer, researcher } from "./stage.ts";

export function others(stage: Stage) {
  it("a researcher sees a mistake, a cost, and then the answers that the command line gets", async () => {
    const { network } = stage;
    const file = network.write("made-up.csv", "");
    await network.run("synth", "--rows", "1500", "--seed", "1", "--out", file);
    await network.run("load", file);
    const page = await researcher(stage);
    await page.getByLabel("Your question").fill("SELECT avg(salary) FROM trips");
    await press(page, "Run it");
    await page.getByRole("alert").getByText("salary").waitFor();
    await press(page, "Pay by city");
    await press(page, "See its cost first");
    await see(page, "passes over them");

    const sql = "SELECT platform, avg(hourly_pay) FROM trips GROUP BY platform ORDER BY 2 DESC";
    const [csv, { columns, rows }] = [await answer(page, sql), (await network.run("query", sql)).at(-1)];
    const quotient = (exact: string) =>
      exact
        .split("/")
        .map(Number)
        .reduce((above, below) => above / below);
    const decimals = rows.map(([platform, mean]: string[]) => [platform, quotient(mean)]);
    assert.equal(csv, `${[columns, ...decimals].join("\n")}\n`);
    assert.deepEqual(JSON.parse(await download(page, "as JSON")).rows, rows);
    assert.equal(await page.locator(".bars i").count(), rows.length);
    await inspect(page, "desktop-research");

    const [formula, fitting] = ["base_pay_cents ~ distance_m", await researcher(stage, PHONE)];
    await press(fitting, "What sets the pay");
    await fitting.getByLabel("Standard errors").selectOption("hc1");
    const fit = await answer(fitting, `${formula} WHERE service = 'ride'`);
    const { coef, se } = (await network.run("regress", formula, "--se", "hc1", "--where", "service = 'ride'")).at(-1);
    const written = fit.match(new RegExp(`^distance_m,(.*),${se.distance_m},hc1,0$`, "m"))?.[1];
    // The fraction's parts may be too long for floats, so its quotient is rounded three times.
    assert.ok(Math.abs(Number(written) / quotient(coef.distance_m) - 1) <= 4 * Number.EPSILON, fit);
    assert.deepEqual(JSON.parse(await download(fitting, "as JSON")).coef, coef);
    await inspect(fitting, "phone-regression");
  });

  it("the gateway serves every call that it describes", async () => {
    const [gateway] = stage.network.charter.gateways;
    const { paths } = await (await fetch(`${gateway}/v1/openapi.json`)).json();
    assert.ok("/v1/testimony" in paths);
    for (const [path, calls] of Object.entries<object>(paths)) {
      const [method] = Object.keys(calls);
      const { status } = await fetch(gateway + path.replace("{member}", "00".repeat(32)), { method });
      assert.equal(status, method === "get" ? 200 : 400, path);
    }
  });

  it("the network's page shows a node that has stopped, and a call for an upgrade", async () => {
    const [page, { network }] = [await device(stage.browser, DESKTOP), stage];
    await page.goto(`${network.url}status.html`);
    await see(page, "5 of 5");
    await see(page, "Every committee can save trips");
    process.kill((await network.run("local", "nodes", network.dir))[4].pid, "SIGKILL");
    await see(page, "4 of 5");
    await see(page, "Nodes that do not answer");
    assert.equal(await page.locator(".notice.good").count(), 0);
    const petition = `${network.dir}/upgrade.petition`;
    for (const group of [0, 1, 2]) {
      await network.run("group", "--key", `${network.dir}/keys/group-${group}.key`, "upgrade", petition);
    }
    await see(page, "nodes are ready for the next release");
    await inspect(page, "desktop-status");
  });
}
