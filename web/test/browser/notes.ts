// Notes that grow week by week: what is asked of the first file, and what is not asked again.

import assert from "node:assert/strict";
import { it } from "node:test";
import type { Page } from "playwright-core";
import { PHONE, device, inspect, pick, press, see } from "../support/browser.ts";
import { driverIn } from "./driver.ts";
import type { Stage } from "./stage.ts";

const shown = (page: Page, text: string) => page.getByText(text).filter({ visible: true }).count();
const dropDowns = (page: Page) => page.getByRole("main").getByRole("combobox").count();

export function notes(stage: Stage) {
  it("counts the minutes of stacked orders once, and is not asked about them again, on any phone", async () => {
    const { page, notes, answer, canSend, send, hasSaved } = await driverIn(stage, 2037);
    const week = ["Minutes,Miles,Pay", "06-15 13:00,20,3,7", "06-15 13:04,26,4,8", "06-16 13:00,30,5,10"] as const;
    await notes(...week);
    await page.getByRole("checkbox", { name: "Row 3" }).check();
    await press(page, "The ticked rows are trips");
    await see(page, /Jun 15, 2037, 1:04\sPM: 18 min, 4 mi/);
    assert.ok(!(await canSend()));
    await inspect(page, "phone-proposal");
    await answer(/Did you drive them at once/, "Yes");
    await see(page, "16 min do not count twice");
    await see(page, "$25.00");
    await send(3);
    await hasSaved(3, 60, 25);

    const later = [...week, "06-22 13:00,15,3,9"] as const;
    await notes(...later);
    await see(page, "In all: 4 trips, which paid $34.00.");
    await see(page, "Contribute 1 new trip");
    assert.equal(await shown(page, "Are these rows trips?"), 0);
    assert.equal(await shown(page, "Is this right?"), 0);
    await inspect(page, "phone-stacked");

    await press(page, "My key");
    const words = await page.locator(".words li").allTextContents();
    const other = await device(stage.browser, PHONE);
    await other.goto(stage.network.url);
    await other.getByText("I have joined before").click();
    await other.getByLabel("Your 24 words").fill(words.join(" "));
    await press(other, "Restore my key");
    await pick(other, `${stage.network.dir}/2037.csv`);
    await see(other, "In all: 4 trips, which paid $34.00.");
    await press(other, "Contribute 1 new trip");
    await see(other, "1 trip saved");
    await hasSaved(4, 75, 34);
  });

  it("is asked about a cell that cannot be read, and its trip counts", async () => {
    const { page, notes, canSend, send, hasSaved } = await driverIn(stage, 2038);
    await notes("Minutes,Miles,Base,Tip", "06-15 13:00,20,3,7,no", "06-15 14:00,25,,8,2", "06-15 15:00,30,5,10,");
    const cell = page.getByRole("textbox", { name: "Row 3: Miles" });
    await cell.fill("four");
    await cell.press("Enter");
    await see(page, '"four" is not a number');
    assert.ok(!(await canSend()));
    await inspect(page, "phone-odd-cell");
    await cell.fill("4");
    await press(page, "Use this");
    await send(3);
    await hasSaved(3, 75, 27);
  });

  it("is told that a corrected fare differs from the saved one, and a check adds no receipt", async () => {
    const { page, notes, send } = await driverIn(stage, 2039);
    const week = (fare: number) => notes("Minutes,Miles,Pay", "06-15 13:00,20,3,7", `06-15 14:00,40,9,${fare}`);
    await week(24);
    await send(2);
    await week(42);
    await see(page, "1 trip differs from the saved one");
    await see(page, "2039-06-15 14:00, $42.00");
    await see(page, "You have sent 1 of these 2 before");
    assert.equal(await shown(page, "Nothing in this file is new"), 0);
    await inspect(page, "phone-differs");
    await press(page, "Check that they are saved");
    await see(page, "1 trip left out");
    await press(page, "Receipts");
    await see(page, "Still saved");
    assert.deepEqual(await page.locator("article h2").allTextContents(), ["2 trips"]);
  });

  it("sees three rows as they are read, confirms the unused columns once, and next week answers nothing", async () => {
    const { page, choose, answer, canSend, send, hasSaved } = await driverIn(stage, 2040);
    const week = [
      "Date,Start,End,Miles,Base pay,Tip,Store,ZIP,Order ID",
      "6/15/2040,5:05 PM,5:35 PM,4.2,$9.00,$1.00,Chipotle,96813,A1001",
      "6/15/2040,6:00 PM,6:20 PM,2.9,$5.50,$4.50,Wendys,96814,A1002",
      "6/16/2040,6:00 PM,6:25 PM,3.5,$7.00,,Chipotle,96813,A1003",
      "6/16/2040,7:00 PM,7:15 PM,2.0,$6.00,,Subway,96815,A1004",
    ];
    await choose(week);
    await see(page, "Still needed: city, app, kind of work.");
    assert.equal(await dropDowns(page), 3);
    await inspect(page, "phone-first-questions");
    await answer(/^City/, "Always Honolulu");
    await answer(/^App/, "Always Doordash");
    await answer("Kind of work", "Always Delivery");
    await see(page, "Not used: Store, ZIP, Order ID.");
    await see(page, /Jun 15, 2040, 6:00\sPM: 20 min, 2.9 mi/);
    await see(page, "$5.50 pay + $4.50 tip = $10.00");
    await see(page, "In all: 4 trips, which paid $33.00.");
    assert.equal(await page.getByText(/^Row \d: 6\/1/).count(), 3);
    assert.ok(!(await canSend()));
    await inspect(page, "phone-preview");

    await page.getByText("Correct how it is read").click();
    const pay = page.getByRole("combobox", { name: "Pay", exact: true });
    assert.doesNotMatch((await pay.textContent())!, /ZIP|Store|Order ID/);
    await answer("Distance: its unit", "kilometres");
    await see(page, "20 min, 1.8 mi");
    await press(page, "That is right");
    await send(4);

    await choose([...week, "7/1/2040,5:00 PM,5:30 PM,8,$10.00,$2.00,KFC,96816,A1005"]);
    await see(page, /Jul 1, 2040, 5:00\sPM: 30 min, 5 mi/);
    await send("1 new");
    await hasSaved(5, 120, 45);
  });

  it("names the column of pay, which is then not asked about a second time", async () => {
    const { page, notes, answer } = await driverIn(stage, 2041);
    await notes("Minutes,Miles,Got,Average", "06-15 13:00,20,3,7,$33.1153846153846");
    await see(page, "Column “Average” ($33.12)");
    await answer(/^Pay/, "Column “Got” (7)");
    await answer(/^Column “Average”/, "Ignore it");
    await see(page, "In all: 1 trip, which paid $7.00.");
    assert.equal(await page.getByRole("combobox", { name: /^Column “Got”/ }).count(), 0);
  });
}
