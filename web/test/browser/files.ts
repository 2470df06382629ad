// Files that are easily misread, or sent twice.

import assert from "node:assert/strict";
import { it } from "node:test";
import { inspect, pick, press, see } from "../support/browser.ts";
import { OWN, driverIn } from "./driver.ts";
import type { Stage } from "./stage.ts";

export function files(stage: Stage) {
  const driverOf = (year: number) => driverIn(stage, year);

  it("corrects a file and chooses it again under the same name", async () => {
    const { page, notes, send, hasSaved } = await driverOf(2011);
    await notes("Minutes,Miles,Pay", "06-15 09:00,30,5,11.00");
    await see(page, "$11.00");
    // A browser reports no change if the file that is chosen is the one that the input still has.
    assert.equal(await page.getByLabel("Your export").inputValue(), "");
    await notes("Minutes,Miles,Pay", "06-15 09:00,30,5,17.00");
    await see(page, "$17.00");
    await send(1);
    await hasSaved(1, 30, 17);
  });

  it("raises a tip in Ledgerline's own columns, and that trip is left out and listed", async () => {
    const { page, choose, send, hasSaved } = await driverOf(2012);
    const row = (hour: number, tip: number) =>
      `2012-06-15T${hour}:00:00-10:00,honolulu,lyft,ride,1800,0,8000,1000,${tip},0,,100`;
    await choose([OWN, row(10, 0), row(11, 100)]);
    await send(2);
    await choose([OWN, row(10, 0), row(11, 400)]);
    await see(page, "1 trip differs from the saved one");
    await press(page, "Check that they are saved");
    await see(page, "1 trip left out");
    await page.getByText("When they began").click();
    await see(page, "2012-06-15 11:00");
    await hasSaved(2, 60, 21);
  });

  it("corrects a date in their notes, and is asked whether that is another trip", async () => {
    const { page, notes, send, hasSaved } = await driverOf(2013);
    await notes("Minutes,Miles,Pay", "06-15 09:00,30,5,11", "09-15 10:00,20,4,9");
    await send(2);
    await notes("Minutes,Miles,Pay", "06-15 09:00,30,5,11", "06-15 10:00,20,4,9");
    await send("1 new", "Have you sent these before?");
    await press(page, "Go on, and leave these out");
    await see(page, "1 trip left out");
    await hasSaved(2, 50, 20);
  });

  it("sends a second order that overlaps a saved one, is asked, and has it saved", async () => {
    const { page, notes, send, hasSaved } = await driverOf(2014);
    await notes("Minutes,Miles,Pay", "06-15 09:00,30,5,11");
    await send(1);
    await notes("Minutes,Miles,Pay", "06-15 09:10,30,5,11");
    await send(1, "Have you sent these before?");
    await page.getByRole("checkbox", { name: "2014-06-15 09:10" }).check();
    await inspect(page, "phone-overlaps");
    await press(page, "Go on, and save the ticked trips");
    await page.getByRole("checkbox", { name: "it would keep 10 min" }).check();
    await press(page, "Go on, and count that time once");
    await see(page, "1 trip saved");
    await hasSaved(2, 40, 22);
  });

  it("can keep a second order that began in the same minute, though it looks just like the first", async () => {
    const { page, notes, send, hasSaved } = await driverOf(2018);
    await notes("Minutes,Miles,Base,Tip", "06-15 09:00,30,5,4,7");
    await send(1);
    await notes("Minutes,Miles,Base,Tip", "06-15 09:00,30,5,4,3", "06-15 12:00,20,3,5,0");
    await send("1 new", "1 trip left out");
    await inspect(page, "phone-same-minute");
    await press(page, "Some of these are other trips");
    await page.getByRole("checkbox", { name: "2018-06-15 09:00" }).check();
    await press(page, "Go on, and save the ticked trips");
    await press(page, "Go on, with their whole lengths");
    await see(page, /^1 trip saved$/);
    assert.equal(await page.getByText("left out").count(), 0);
    await hasSaved(3, 80, 23);
  });

  it("sees which time zone is taken for an export that lacks nothing else, and can change it", async () => {
    const { page, choose, answer } = await driverOf(2019);
    await choose([OWN, "2019-06-15T09:00:00-10:00,honolulu,lyft,ride,1800,0,8000,1000,0,0,,100"]);
    await see(page, "$20.00");
    assert.equal(await page.getByText("Time zone you drove in").count(), 0);
    const files = ["lifetime_trips", "payments"].map(
      (name) => `../crates/trips/tests/exports/uber-2025/Driver/driver_${name}-0.csv`,
    );
    await page.getByLabel("Your export").setInputFiles(files);
    await answer("Time zone you drove in", "America/Chicago");
    await inspect(page, "phone-zone");
  });

  it("is asked what 15 means beside 1 hr 5 min", async () => {
    const { page, notes, answer, canSend, send, hasSaved } = await driverOf(2015);
    await notes("Duration,Miles,Pay", "06-15 09:00,1 hr 5 min,20,30", "06-15 11:00,15,3,8");
    await see(page, "Still needed: length of the trip.");
    assert.ok(!(await canSend()));
    await answer("Length of the trip: its unit", "minutes");
    await send(2);
    await hasSaved(2, 80, 38);
  });

  it("is asked in plain view about other money, a bonus within the pay, and the way to the store", async () => {
    const { page, notes, answer, canSend, send, hasSaved } = await driverOf(2016);
    await notes("Minutes,Miles,Earnings,Tip,Bonus,In hand,Mins to store,Tolls", "06-15 09:00,20,5,12,1,2,3,10,4");
    await answer("Whether the pay includes the tip", "Yes, it is included");
    await answer("Whether the pay includes the bonus", "Yes, it is included");
    await answer(/^Column “In hand”/, "It is a tip on top of the pay");
    await answer(/^Column “Mins to store”/, "Add it to the trip's length");
    assert.ok(!(await canSend()));
    await answer(/^Column “Tolls”/, "Ignore it");
    await see(page, "$30.00");
    await inspect(page, "phone-columns");
    await send(1);
    await hasSaved(1, 30, 15);
  });

  it("chooses a sheet of a workbook, and is told why a broken one cannot be used", async () => {
    const { page, answer } = await driverOf(2020);
    await pick(page, "../crates/trips/tests/exports/workbooks/cut-short.xlsx");
    await see(page, "cut-short.xlsx cannot be used: the workbook is damaged");
    await pick(page, "../crates/trips/tests/exports/workbooks/months.xlsx");
    await answer("Which sheet", "June");
    await answer(/^City/, "Always Honolulu");
    await answer(/^App/, "Always Lyft");
    await answer("Kind of work", "Always Ride");
    await page.getByText("See the 1 trip").click();
    await see(page, /Jun 15, 5:00\sPM, 20 min/);
    await inspect(page, "phone-workbook");
  });

  it("is asked about AM or PM and their own word for a trip, and next week only whether PM holds for the new row", async () => {
    const { page, notes, answer, canSend, send, hasSaved } = await driverOf(2021);
    const week = [
      "Minutes,Miles,Pay,Tolls,How it went",
      "06-15 5:30,30,5,11,2,drove",
      "06-15 6:30,30,9,4,0,nah",
    ] as const;
    await notes(...week);
    await answer(/^Column “Tolls”/, "Ignore it");
    await answer(/^Column “How it went”/, "It says which trips I completed");
    await answer("How it went: “drove”", "It means completed");
    await answer("How it went: “nah”", "Leave these trips out");
    assert.ok(!(await canSend()));
    await answer("AM or PM", "All are PM");
    await send(1);
    await page.reload();
    await notes(...week, "06-22 7:00,20,4,9,3,drove");
    await see(page, "Your answers from last time are filled in");
    await see(page, "Are the new rows read rightly?");
    assert.deepEqual(await page.getByText(/^Row \d$/).allTextContents(), ["Row 4"]);
    assert.ok(!(await canSend()));
    await inspect(page, "phone-remembered");
    await press(page, "The new rows are right");
    await see(page, "You have sent 1 of these 2 before");
    await send("1 new");
    await hasSaved(2, 50, 20);
  });

  it("is asked for the kind of work on each app, and next week only for a new app's", async () => {
    const { page, choose, answer, canSend, send } = await driverOf(2032);
    const notes = (...apps: string[]) =>
      choose([
        "City,Currency,Start,Minutes,Miles,Pay,App",
        ...apps.map((app, at) => `Honolulu,USD,2032-06-15 ${13 + at}:00,${20 + at},${3 + at},${10 + at},${app}`),
      ]);
    await notes("Uber", "Uber Eats");
    await answer("Your work on “Uber”", "Ride");
    assert.ok(!(await canSend()));
    await answer("Your work on “Uber Eats”", "Delivery");
    await inspect(page, "phone-services");
    await send(2);
    await page.reload();
    await notes("Uber", "Uber Eats", "Lyft");
    await see(page, "Still needed: kind of work");
    assert.equal(await page.getByRole("combobox", { name: "Your work on “Uber Eats”" }).inputValue(), "delivery");
    await answer("Your work on “Lyft”", "Ride");
    await send("1 new");
  });

  it("keeps the trips that have no cash tip, and is asked about a row that adds up others", async () => {
    const { page, notes, send, hasSaved } = await driverOf(2010);
    await notes("Minutes,Miles,Base,Cash tip", "06-15 09:00,30,5,11,", "06-15 10:00,20,4,9,5", "06-15 09:00,80,9,20,5");
    await page.getByRole("combobox", { name: "Tip", exact: true }).selectOption("column Cash tip");
    await see(page, "it looks like a total of other rows");
    await inspect(page, "phone-doubts");
    await press(page, "None of these is a trip");
    await send(2);
    await hasSaved(2, 50, 25);
  });

  it("corrects the app in their notes, and is asked whether that is another trip", async () => {
    const { page, choose, send, hasSaved } = await driverOf(2033);
    const on = (app: string) =>
      choose(["City,App,Service,Currency,Start,Minutes,Miles,Pay", `Honolulu,${app},ride,USD,2033-06-15 13:00,20,4,9`]);
    await on("Lyft");
    await send(1);
    await on("Uber");
    await press(page, /^(Contribute|Check that they are saved)/);
    await see(page, "Have you sent these before?");
    await press(page, "Go on, and leave these out");
    await see(page, "1 trip left out");
    await hasSaved(1, 20, 9);
  });

  it("is asked about miles to the pickup, and about money under a heading of distance", async () => {
    const { page, notes, answer, canSend, send, hasSaved } = await driverOf(2034);
    await notes("Minutes,Miles,Pay,Miles to pickup,Long distance", "06-15 13:00,20,4,9,2,5.00");
    await answer(/^Column “Long distance”/, "Add it to the pay");
    assert.ok(!(await canSend()));
    await answer(/^Column “Miles to pickup”/, "Add it to the distance");
    await see(page, "$42.00");
    await send(1);
    await hasSaved(1, 20, 14);
  });

  it("keeps rows that end early, a cash tip that no total has, and the trips of a merged date", async () => {
    const { page, notes, answer, send, hasSaved } = await driverOf(2035);
    await notes("Minutes,Miles,Base pay,Tip,Total,Cash tip", "06-15 13:00,30,5,8,2,10,5", "06-15 14:00,30,6,9,3,12");
    await answer(/^Column “Cash tip”/, "It is a tip on top of the pay");
    await page.getByRole("checkbox", { name: "Row 3" }).check();
    await press(page, "The ticked rows are trips");
    await send(2);
    await hasSaved(2, 60, 27);
    await pick(page, "../crates/trips/tests/exports/workbooks/merged-date.xlsx");
    await see(page, "See the 3 trips");
  });

  it("sends one file from two tabs at once, and has the receipt for its trips", async () => {
    const { page, notes, hasSaved } = await driverOf(2036);
    await notes("Minutes,Miles,Pay", "06-15 13:00,30,5,11", "06-15 14:00,20,4,9");
    const tabs = [page, await page.context().newPage()];
    await tabs[1].goto(page.url());
    await pick(tabs[1], `${stage.network.dir}/2036.csv`);
    await Promise.all(tabs.map((tab) => see(tab, "Contribute 2 trips")));
    await Promise.all(tabs.map((tab) => press(tab, /^(Contribute|Check that they are saved)/)));
    await Promise.all(tabs.map((tab) => see(tab, "The volunteers have signed for")));
    await page.reload();
    await press(page, "Receipts");
    await page.getByRole("heading", { name: "2 trips", exact: true }).first().waitFor();
    await hasSaved(2, 50, 20);
  });

  it("cannot send shifts or a total that is off, and is warned of a trip that is hard to believe", async () => {
    const { page, notes, answer, canSend } = await driverOf(2017);
    await notes("Hours,Miles,Pay,Deliveries", "06-15 09:00,4,50,90,8");
    await see(page, "its rows are shifts or days");
    assert.ok(!(await canSend()));
    await notes("Hours,Miles,Pay", "06-15 09:00,2,90,71");
    await see(page, "its rows look like shifts or days");
    await answer("What a row is", "One trip");
    await see(page, "$71.00");
    await notes("Minutes,Miles,Pay,Total", "06-15 09:00,30,5,12,15", "06-15 10:00,30,5,1250,1250");
    await see(page, "in row 2, Total is $15.00");
    assert.ok(!(await canSend()));
    await press(page, "“Total” is something else");
    await page.getByRole("checkbox", { name: "Row 3" }).check();
    assert.ok(!(await canSend()));
    await press(page, "The ticked rows are trips");
    await see(page, "2017-06-15 10:00: it pays over $300 an hour");
  });
}
