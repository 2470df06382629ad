// Which files a driver's earlier answers are taken for, and what becomes of a file that cannot be read as it is.

import assert from "node:assert/strict";
import { test } from "node:test";
import { writeXlsx } from "hucre/xlsx";
import type { Page } from "playwright-core";
import { driverIn } from "./browser/driver.ts";
import { ownStage } from "./browser/stage.ts";
import { inspect, pick, press, see } from "./support/browser.ts";

const stage = ownStage("--nodes 4 --committee 4 --min-drivers 3 --version-gap 0 --reviewers 0");

const shown = (page: Page, text: string | RegExp) => page.getByText(text).filter({ visible: true }).count();
const chosen = (page: Page, name: string | RegExp) => page.getByRole("combobox", { name }).first().inputValue();
const ADVICE = /take (your trips|them) back/;
const HEADINGS = "Date,Start,Minutes,Miles,Pay";

async function driverOf(year: number) {
  const driver = await driverIn(stage, year);
  const drove = async (app: string, service: string) => {
    await driver.answer(/^City/, "Always Honolulu");
    await driver.answer(/^App/, `Always ${app}`);
    await driver.answer("Kind of work", `Always ${service}`);
  };
  return { ...driver, drove };
}

async function workbook(page: Page, sheets: Record<string, string[]>) {
  const sheetOf = ([name, rows]: [string, string[]]) => ({ name, rows: rows.map((it) => it.split(",")) });
  await pick(page, stage.network.write("book.xlsx", await writeXlsx({ sheets: Object.entries(sheets).map(sheetOf) })));
}

test("a driver has a sheet for each app, and next week each gets its own answers", async () => {
  const { page, answer, drove, send } = await driverOf(2012);
  const DoorDash = [HEADINGS, "6/15/2012,5:05 PM,26,4,$10"];
  const Lyft = [HEADINGS, "6/16/2012,6:05 PM,30,9,$14"];
  await workbook(page, { DoorDash, Lyft });
  await answer("Which sheet", "DoorDash");
  await drove("Doordash", "Delivery");
  await send(1);
  await answer("Which sheet", "Lyft");
  await see(page, "Still needed: city, app, kind of work");
  await drove("Lyft", "Ride");
  await send(1);

  await workbook(page, { DoorDash: [...DoorDash, "6/22/2012,5:15 PM,20,3,$8"], Lyft });
  await answer("Which sheet", "DoorDash");
  await see(page, "You have sent 1 of these 2 before");
  assert.deepEqual([await chosen(page, /^App/), await shown(page, ADVICE)], ["value doordash", 0]);
  await send("1 new");
});

test("a driver is not asked again for the only sheet that they have sent", async () => {
  const { page, answer, drove, send } = await driverOf(2013);
  const [Trips, Costs] = [
    [HEADINGS, "6/15/2013,5:05 PM,26,4,$10"],
    ["Fuel", "$40"],
  ];
  await workbook(page, { Costs, Trips });
  await answer("Which sheet", "Trips");
  await drove("Lyft", "Ride");
  await send(1);
  await workbook(page, { Costs, Trips: [...Trips, "6/22/2013,5:15 PM,20,3,$8"] });
  await send("1 new");
});

test("a driver must confirm the answers for a file that continues none, and another app needs its kind of work", async () => {
  const { page, choose, answer, drove, canSend, send } = await driverOf(2014);
  await choose([HEADINGS, "6/15/2014,5:05 PM,26,4,$10"]);
  await drove("Doordash", "Delivery");
  await send(1);
  await choose([HEADINGS, "6/22/2014,6:05 PM,30,9,$14"]);
  await see(page, "which paid $14.00");
  assert.ok(!(await canSend()));
  await see(page, "Doordash · Delivery · Honolulu");
  await inspect(page, "phone-suggested");
  await answer(/^App/, "Always Lyft");
  await answer("Kind of work", "Always Ride");
  await see(page, "Lyft · Ride · Honolulu");
  await press(page, "They hold for this file");
  await send(1);
});

test("a driver is not told to withdraw, and sends no new row, while an answer makes other trips of the old ones", async () => {
  const { page, choose, answer, drove, send, hasSaved } = await driverOf(2015);
  const week = [HEADINGS, "6/15/2015,5:05 PM,26,4,$10"];
  await choose(week);
  await drove("Doordash", "Delivery");
  await send(1);
  await choose([...week, "6/22/2015,6:05 PM,30,9,$14"]);
  await see(page, "Contribute 1 new trip");
  await answer("Kind of work", "Always Ride");
  await see(page, "1 trip differs from the saved one");
  assert.equal(await shown(page, ADVICE), 0);
  assert.ok(await page.getByRole("button", { name: "Contribute" }).isDisabled());
  await inspect(page, "phone-read-otherwise");
  await press(page, "It is read rightly now");
  await see(page, ADVICE);
  await answer("Kind of work", "Always Delivery");
  await send("1 new");
  await hasSaved(2, 56, 24);
});

test("a driver is held back just so if they press before the page knows what is saved, and no trip is called new", async () => {
  const { page, choose, answer, drove, send, hasSaved } = await driverOf(2016);
  const week = [HEADINGS, "6/15/2016,5:05 PM,26,4,$10"];
  await choose(week);
  await drove("Doordash", "Delivery");
  await send(1);
  await page.context().setOffline(true);
  await choose([...week, "6/22/2016,6:05 PM,30,9,$14"]);
  await see(page, "which paid $24.00");
  await answer("Kind of work", "Always Ride");
  await press(page, "Contribute 2 trips, except any sent before");
  await page.context().setOffline(false);
  await see(page, "1 trip differs from the saved one");
  await page.getByRole("button", { name: "Contribute 1 new trip", disabled: true }).waitFor();
  await hasSaved(1, 26, 10);
});

test("a driver corrects a cell and leaves a row out, once, though those rows move", async () => {
  const { page, notes, send, hasSaved } = await driverOf(2017);
  const rows = ["06-15 13:00,20,3,7", "06-15 14:00,25,6..2,8", "06-15 15:00,,5,10"];
  await notes("Minutes,Miles,Pay", ...rows);
  await page.getByRole("textbox", { name: "Row 3: Miles" }).fill("6.2");
  await press(page, "Use this: Row 3");
  await press(page, "Go on without 1 row");
  await see(page, "Contribute 2 trips");
  assert.equal(await shown(page, "Go on without"), 0);
  await send(2);
  await notes("Minutes,Miles,Pay", "06-22 13:00,15,2,6", ...rows);
  await see(page, "Contribute 1 new trip");
  assert.equal(await shown(page, "What should these cells say?"), 0);
  await page.getByText("2 rows that you have answered for before").click();
  assert.equal(await page.getByRole("textbox", { name: "Row 4: Miles" }).inputValue(), "6.2");
  await inspect(page, "phone-corrected-before");
  await send("1 new");
  await hasSaved(3, 60, 21);
});

test("a driver is asked for a city and an app whose columns are blank, and for dates that have no year", async () => {
  const { page, choose, drove, send, hasSaved } = await driverOf(2018);
  await choose([`${HEADINGS},City,App`, "6/15,5:05 PM,26,4,$10,,"]);
  await see(page, "Still needed: city, app, kind of work");
  await drove("Lyft", "Ride");
  await see(page, 'Date: "6/15" has no year');
  await inspect(page, "phone-no-year");
  await page.getByRole("textbox", { name: "Row 2: Date" }).fill("6/15/2018");
  await press(page, "Use this");
  await send(1);
  await hasSaved(1, 26, 10);
});

test("a driver is told that a picture is one", async () => {
  const { page } = await driverOf(2021);
  await pick(page, "../docs/images/driver.png");
  await see(page, "driver.png is a picture");
});

test("a driver is told of a reading that traps, and the next file is read", async () => {
  const { page, notes, answer, send } = await driverOf(2019);
  // The module panics at a request that it cannot parse.
  await page.evaluate(`{
      const make = WebAssembly.instantiate;
      WebAssembly.instantiate = async (...all) => {
        const { exports } = await make(...all);
        return { exports: { ...exports, respond: (bytes) => exports.respond(window.isTrapping ? 1 : bytes) } };
      };
      void 0;
    }`);
  const week = (pay: number) => notes("Minutes,Miles,Pay,Tolls", `06-15 13:00,20,3,${pay},2`);
  await week(7);
  await see(page, "What are these columns?");
  await page.evaluate("window.isTrapping = true");
  await answer(/^Column “Tolls”/, "Ignore it");
  await see(page, "2019.csv could not be read to the end");
  await inspect(page, "phone-trap");
  await page.evaluate("window.isTrapping = false");
  await week(9);
  await answer(/^Column “Tolls”/, "Ignore it");
  await send(1);
  assert.equal(await shown(page, "could not be read"), 0);
});

test("a driver sees the name of their own column where its cell cannot be added to the tip", async () => {
  const { page, notes, answer } = await driverOf(2020);
  await notes("Minutes,Miles,Pay,Notes", "06-15 13:00,20,3,7,$5 cash tip", "06-15 14:00,20,4,8,rain");
  await answer(/^Column “Notes”/, "It is a tip on top of the pay");
  await see(page, /^Row \d: .*Notes: /);
  assert.equal(await shown(page, "tip_cents"), 0);
});
