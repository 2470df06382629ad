// Each thing that a driver can do, on a phone that is set to some language.

import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { beforeEach, it } from "node:test";
import type { Page } from "playwright-core";
import { reworded, speak, t } from "../../src/ui/language.ts";
import { money } from "../../src/ui/words.ts";
import { PHONE, device, inspect, press, see } from "../support/browser.ts";
import { uberExport } from "../support/week.ts";
import { type Stage, twoOthers } from "./stage.ts";

const EXPORTS = "../crates/trips/tests/exports";

/** The cities must be no other test's. */
export function flows(stage: Stage, language: string, [city, otherCity]: string[]) {
  const file = `languages/${language}.json`;
  const { texts = {}, importer } = existsSync(file) ? JSON.parse(readFileSync(file, "utf8")) : {};
  beforeEach(() => speak(language, texts, importer));
  const look = (page: Page, name: string) => inspect(page, `${language}-${name}`);

  async function joined(): Promise<Page> {
    const page = await device(stage.browser, PHONE, language);
    await page.goto(await stage.network.invite());
    await press(page, t("Join the pool"));
    await press(page, t("I have written them down"));
    return page;
  }

  it("joins, is told of a mistake, and may change the language without losing the invitation", async () => {
    const page = await device(stage.browser, PHONE, language);
    await page.goto(`${stage.network.url}#invitation=0000`);
    await press(page, t("Join the pool"));
    await see(page, t("This invitation is mistyped, or has been used already."));
    await look(page, "join");
    const [other, button] = language === "en-US" ? ["es-US", "Unirme"] : ["en-US", "Join the pool"];
    await page.getByLabel(t("Language")).selectOption(other);
    await see(page, button);
    assert.equal(await page.locator("[name=invitation]").inputValue(), "0000");
    await page.reload();
    await see(page, button);
    assert.equal(await page.locator("html").getAttribute("lang"), other);
  });

  it("sees the app's cut and their city's pay, asking just what a driver elsewhere asks, and reads the finding", async () => {
    const { network } = stage;
    const [page, week] = [await joined(), uberExport(city, 9)];
    await pick(page, network.write("week.zip", week.zip));
    await see(page, t("The app's cut: {0}%", 25));
    await see(page, t("This page found no recent figure for {0}. Your trips can help to make one.", city));
    await contribute(page, 9);
    await look(page, "saved");

    await twoOthers(stage, city.toLowerCase());
    const sql = "SELECT city, median(hourly_pay) AS typical FROM trips GROUP BY city ORDER BY 2 DESC";
    const [, theirs] = (await network.run("query", sql))
      .at(-1)
      .rows.find(([it]: string[]) => it === city.toLowerCase());
    await network.run("query", "SELECT city, median(hourly_pay) FROM trips WHERE platform = 'lyft' GROUP BY city");
    const yours = week.trips.map(({ cents, seconds }) => Math.floor((cents * 3600) / seconds)).sort((a, b) => a - b)[4];
    const gap = Math.round((100 * (theirs - yours)) / theirs);
    const here = await asked(
      page,
      network.write("again.zip", week.zip),
      t("You earn {0}% less than is typical in {1}", gap, city),
    );
    assert.deepEqual(await page.locator(".bars .number").allTextContents(), [money(yours), money(theirs)]);
    await page.getByText(t("Check it against Uber's payments")).click();
    await see(page, money(-week.cut));
    await look(page, "pay");
    const unpublished = t("This page found no recent figure for {0}. Your trips can help to make one.", "Boston");
    assert.deepEqual(await asked(page, network.write("boston.zip", uberExport("Boston", 9).zip), unpublished), here);

    await press(page, t("Findings"));
    const name = t("{0}, by {1}", t("Typical {0} on a trip", t("pay an hour")), t("City").toLowerCase());
    const finding = page.locator("article").first();
    await finding.getByRole("heading", { name, exact: true }).waitFor();
    await finding.locator(".bars").getByText(money(theirs)).first().waitFor();
    assert.ok(await finding.getByText(sql).isHidden());
    await finding.getByText(t("The exact question")).click();
    await see(page, sql);
    await look(page, "findings");
  });

  it("gives Uber's files of deliveries unzipped, and checks the receipt", async () => {
    const page = await joined();
    const files = ["31 - Courier Lifetime Trip Data.csv", "23a - Driver Payments.csv"];
    await pick(page, ...files.map((name) => `${EXPORTS}/uber-courier/${name}`));
    await see(page, "$33.65");
    await contribute(page, 4);
    await press(page, t("Receipts"));
    await see(page, t("Still saved. The volunteers signed for it again just now."));
    await look(page, "receipts");
  });

  it("has a table of their own read by its headings, and says the rest", async () => {
    const page = await joined();
    await pick(page, `${EXPORTS}/semicolons.csv`);
    for (const [name, value] of [
      [t("City"), "chicago"],
      [t("App"), "lyft"],
      [t("Kind of work"), "ride"],
      [t("Whether the pay includes the tip"), "no"],
      [t("Whether the times are AM or PM"), "24-hour"],
    ]) {
      await page.getByRole("combobox", { name, exact: true }).selectOption(`value ${value}`);
    }
    await page.getByRole("combobox", { name: /^\S+ .Time to pickup/ }).selectOption("add added_s");
    await see(page, t("{0} {0|row|rows} cannot be used", 1));
    await see(page, reworded("the pay is not in US dollars"));
    await press(page, t("Go on without {0} {0|row|rows}", 1));
    await see(page, "$18.25");
    await look(page, "table");
    await contribute(page, 2);
  });

  it("has every tab within the bar, though the text is twice as large", async () => {
    const page = await joined();
    await page.locator(".tabs").waitFor();
    await page.evaluate(`document.documentElement.style.fontSize = "200%"`);
    const overflows = await page
      .locator(".tabs, .tabs button")
      .evaluateAll((all) => all.map((it) => it.scrollWidth > it.clientWidth));
    assert.deepEqual(overflows, Array(5).fill(false));
  });

  it("takes their trips back, though a gateway drops that, and a corrected file counts in their place", async () => {
    const { network } = stage;
    const [page, wrong, right] = [await joined(), uberExport(otherCity, 5), uberExport(otherCity, 3)];
    const sql = `SELECT count(*), sum(base_pay_cents) FROM trips WHERE city = '${otherCity.toLowerCase()}'`;
    const pooled = async () => (await network.run("query", sql)).at(-1).rows;
    await twoOthers(stage, otherCity.toLowerCase());
    await pick(page, network.write("wrong.zip", wrong.zip));
    await contribute(page, 5);
    assert.deepEqual(await pooled(), [[7, wrong.cents + 2000]]);

    await page.route("**/v1/withdrawals", (route) => route.fulfill({ json: {} }));
    await press(page, t("Receipts"));
    await page.getByText(t("Take back or correct my trips")).click();
    await press(page, t("Take back {0} {0|trip|trips}", 5));
    await look(page, "withdraw");
    await press(page, t("Yes, take them back"));
    await see(page, t("Too few volunteers are answering just now. This page keeps trying."));
    assert.equal(await page.getByText(t("Your trips have been taken back")).count(), 0);
    await page.unroute("**/v1/withdrawals");
    await see(page, t("Your trips have been taken back"));
    await see(page, t("These were taken back, or the volunteers lost some. You can send them again."));
    await look(page, "withdrawn");

    await press(page, t("Add trips"));
    await pick(page, network.write("right.zip", right.zip));
    await contribute(page, 3);
    assert.deepEqual(await pooled(), [[5, right.cents + 2000]]);
    await press(page, t("Findings"));
    await page.locator("article", { hasText: sql }).first().getByText(t("What is excluded")).click();
    await see(page, `: ${t("withdrawn")}.`);
  });

  it("asks for a city that is not listed, by its name alone", async () => {
    const [page, town] = [await joined(), `Little ${city}`];
    await pick(page, stage.network.write("town.zip", uberExport(town, 3).zip));
    const [request] = await Promise.all([
      page.waitForRequest("**/v1/cities"),
      press(page, t("Ask for it to be added")),
    ]);
    await see(page, t("You have asked for {0}. Once the drivers' groups have added it, choose your file again.", town));
    await look(page, "city");
    assert.deepEqual(request.postDataJSON(), { city: town });
    const wanted = await stage.network.run("web", "cities");
    assert.equal(wanted.find((it) => it.city === `little-${city.toLowerCase()}`).requests, 1);
  });
}

const pick = (page: Page, ...files: string[]) => page.getByLabel(t("Your export")).setInputFiles(files);

async function contribute(page: Page, trips: number) {
  await press(page, t("Contribute {0} {0|trip|trips}", trips));
  await page.getByRole("heading", { name: t("{0} {0|trip|trips} saved", trips) }).waitFor();
}

/** Picks a file, and returns the matters that the page asked about before it showed some text. */
async function asked(page: Page, file: string, text: string): Promise<Set<string>> {
  const matters = new Set<string>();
  page.on("request", (it) => it.url().endsWith("/testimony") && matters.add(JSON.stringify(it.postDataJSON().matter)));
  await pick(page, file);
  await see(page, text);
  return new Set(matters);
}
