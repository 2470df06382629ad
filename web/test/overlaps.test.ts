// A driver sends two files that overlap, one from the page and one with the command. No work counts twice, no other work
// is lost, and the driver is told of every trip that is left out.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import { randomBytes } from "@noble/hashes/utils.js";
import { Pool } from "../src/pool/pool.ts";
import { Courier, InDoubt } from "../src/saving/courier.ts";
import { Driver } from "../src/saving/driver.ts";
import { enrol } from "../src/saving/enrol.ts";
import { hex, unhex } from "../src/sharing/borsh.ts";
import { PHONE, device, inspect, join, launch, press, see } from "./support/browser.ts";
import { type Network, startNetwork } from "./support/network.ts";
import { open } from "./support/reading.ts";

/** Files by name, in which every fare is $10. */
type Sent = { texts: Record<string, string>; zone?: string; said?: Record<string, string> };

const RIDES = "request_timestamp_local,begintrip_timestamp_local,dropoff_timestamp_local,request_timestamp_utc";
const DELIVERIES =
  "courier_accept_timestamp_local,courier_begintrip_timestamp_local,courier_dropoff_timestamp_local,courier_accept_timestamp_utc";

/** Each leg is the minutes after nine of its order, acceptance, pickup and drop-off. */
function uber(legs: string, { times = RIDES, tipped = "" } = {}): Sent {
  const at = (minutes: number) => new Date(Date.UTC(2024, 5, 2, 9, minutes)).toISOString().slice(0, 19);
  const kind = times === RIDES ? "transport" : "delivery";
  const trips = [`city_name,${times},trip_distance_miles,status`];
  const payments = ["amount_local,currency_code,classification,category,recognize_timestamp_local"];
  for (const [ordered, ...minutes] of legs.split(", ").map((leg) => leg.split(" ").map(Number))) {
    trips.push(`Chicago,${[...minutes, minutes[0] + 300].map(at)},3.0,completed`);
    payments.push(`10.00,USD,${kind}.fare.base,driver_payment_fares,${at(ordered)}`);
  }
  if (tipped) payments.push(`2.00,USD,${kind}.misc.tip,tip,${at(Number(tipped))}`);
  return { texts: { "trips.csv": trips.join("\n"), "payments.csv": payments.join("\n") } };
}

const SAID = { clock: "24-hour" };

/** Trips of twenty minutes, each a start and an app. */
function notes(trips: string[], zone = "America/Chicago"): Sent {
  const rows = trips.map((trip) => `${trip.length < 15 ? "2024-06-02 " : ""}${trip},20,3,10.00,USD,chicago`);
  return {
    texts: { "notes.csv": ["Start,App,Minutes,Miles,Pay,Currency,City", ...rows].join("\n") },
    zone,
    said: SAID,
  };
}

const on = (...starts: string[]) => notes(starts.map((start) => `${start},uber`));
/** A trip at ten on some days of a month. */
const routine = (month: string, days: string) => on(...days.split(" ").map((day) => `${month}-${day} 10:00`));

function columns(...starts: string[]): Sent {
  const header =
    "started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,tip_cents,bonus_cents,rider_fare_cents,surge_pct";
  const rows = starts.map((start) => `${start},chicago,uber,ride,1200,0,4800,1000,0,0,,100`);
  return { texts: { "own.csv": [header, ...rows].join("\n") } };
}

const zoned = (start: string, zone: string): Sent => ({ ...columns(start), zone });

/** The same file without its apps, which the driver gives. */
function unnamed({ texts, zone }: Sent, said: Sent["said"], miles = "3"): Sent {
  const rewrite = (text: string) => text.replaceAll(",uber,", ",,").replaceAll(",20,3,", `,20,${miles},`);
  return { texts: Object.fromEntries(Object.entries(texts).map(([name, text]) => [name, rewrite(text)])), zone, said };
}

/** Notes whose rows overlap, and are all trips. */
const overlapping = (trips: string[]): Sent => ({
  ...notes(trips),
  said: { ...SAID, real_trips: "all", shared_time: "yes" },
});

/** The same notes of another kind of work, so that no trip is a saved one in all but its start. */
const delivered = (sent: Sent): Sent => ({ ...sent, said: { ...sent.said, service: "delivery" } });

const TEN = notes(["10:00,uber"]);
const APART = "0 0 5 20, 30 30 35 50, 60 60 65 80";
const [FIRST, AGAIN] = ["2024-11-03T01:30:00-05:00", "2024-11-03T01:30:00-06:00"];
const courier = { times: DELIVERIES };
const everyHour = Array.from({ length: 70 }, (_, hour) => new Date(Date.UTC(2024, 5, 2, hour)).toISOString());
const stacked = ["uber", "uber"].flatMap((app, at) => everyHour.map((it) => `${it.slice(0, 14)}0${at},${app}`));

/** What it is about, the two files, how many fares the pool must then have, and how many trips the second leaves out. */
const CASES: [string, Sent, Sent, number, number][] = [
  ["a longer export", uber("0 0 5 20, 30 30 35 50"), uber(APART), 3, 0],
  ["a tip comes later", uber("0 0 5 20, 30 30 35 50"), uber(APART, { tipped: "30" }), 3, 1],
  ["the next export begins a ride later", uber("0 0 5 20, 17 17 25 40"), uber("17 17 25 40, 60 60 65 80"), 3, 1],
  ["the next export begins with a ride that was queued", uber("0 0 5 20"), uber("17 17 25 40"), 2, 0],
  ["the first export ends in a shared ride", uber("30 30 35 50"), uber("30 30 35 50, 38 38 42 65"), 1, 1],
  [
    "the first export ends between two deliveries",
    uber("24 30 35 50", courier),
    uber("24 30 35 50, 27 52 58 72", courier),
    1,
    1,
  ],
  ["a delivery was merged across a pause", uber("24 30 35 40, 27 70 75 85", courier), notes(["10:10,uber"]), 2, 1],
  ["the device is in another zone", notes(["10:00,uber"]), notes(["10:00,uber"], "America/New_York"), 1, 1],
  [
    "times in UTC are put in another zone",
    notes(["2024-06-02 15:00Z,uber"]),
    notes(["2024-06-02 15:00Z,uber"], "America/Denver"),
    1,
    1,
  ],
  ["notes repeat an export", uber(APART), delivered(notes(["09:03,uber", "09:31,uber", "11:00,uber"])), 4, 2],
  ["Ledgerline's columns repeat an export", uber(APART), columns("2024-06-02T09:00:00-05:00", FIRST), 4, 1],
  [
    "another app had the driver at the same time",
    uber(APART),
    unnamed(notes(["09:00,lyft", "09:30,lyft"]), {}, "4"),
    5,
    0,
  ],
  [
    "among other work, a routine has a day that is another's with day and month swapped",
    notes(["01 10", "02 10", "03 10", "04 13", "05 14", "06 15"].map((it) => `2024-02-${it}:00,uber`)),
    delivered(notes(["01 10", "02 10", "03 10", "04 16", "05 17", "06 18"].map((it) => `2024-03-${it}:00,uber`))),
    12,
    0,
  ],
  [
    "a running log has more of a routine",
    routine("2024-02", "01 02 03"),
    routine("2024-02", "01 02 03 04 05 06"),
    6,
    0,
  ],
  ["one trip follows another", notes(["10:00,uber"]), delivered(notes(["10:19,uber", "09:40,uber"])), 3, 0],
  ["a file has trips that overlap", notes(["10:00,uber"]), overlapping(["10:00,uber", "10:02,uber"]), 2, 0],
  ["those are in different uploads", notes(["08:30,lyft"]), overlapping(stacked), 141, 0],
  ["the clock shows an hour twice", notes([`${FIRST},uber`]), notes([`${FIRST},uber`, `${AGAIN},uber`]), 2, 0],
  ["Ledgerline's columns differ in an offset", columns(FIRST), edited(columns(AGAIN), ",ride,", ",delivery,"), 2, 0],
  ["they have none", zoned("2024-06-02T09:00", "America/Chicago"), zoned("2024-06-02T09:00", "America/Denver"), 1, 1],
  ["they are put in a zone later", columns("2024-06-02T15:00:00Z"), zoned("2024-06-02T15:00Z", "US/Central"), 1, 1],
  ["that zone changes nothing", columns(FIRST), zoned(FIRST, "America/Chicago"), 1, 0],
  ["the driver corrects the app", unnamed(TEN, { platform: "lyft" }), unnamed(TEN, { platform: "uber" }), 1, 1],
  ["and the kind of work", unnamed(TEN, { platform: "lyft", service: "delivery" }), TEN, 1, 1],
  ["a file named another app", columns(FIRST), unnamed(columns(FIRST), { platform: "lyft" }), 1, 1],
  [
    "two apps had other trips at once",
    unnamed(notes(["10:00,uber", "11:00,uber"]), { platform: "lyft" }),
    unnamed(notes(["10:00,uber", "11:05,uber"]), { platform: "uber" }, "4"),
    4,
    0,
  ],
  [
    "two exports cut a chain of deliveries",
    uber("0 0 5 40, 30 30 35 50", courier),
    uber("30 30 35 50, 45 45 48 90", courier),
    2,
    1,
  ],
  [
    "they have no delivery of it in common",
    uber("0 0 5 40, 30 30 35 50", courier),
    uber("45 45 48 90, 80 80 85 100", courier),
    4,
    0,
  ],
  [
    "a short delivery begins the earlier chain",
    uber("0 0 3 9, 5 5 7 50", courier),
    uber("41 41 52 90, 70 70 75 100", courier),
    4,
    0,
  ],
  [
    "a short delivery ends the later chain",
    uber("41 41 52 95, 91 91 93 100", courier),
    uber("0 0 5 40, 5 5 7 50", courier),
    4,
    0,
  ],
  [
    "an earlier delivery cuts the start off a common chain",
    uber("40 40 62 70, 45 45 63 72", courier),
    uber("0 0 5 56, 40 40 62 70, 45 45 63 72, 68 68 71 130", courier),
    3,
    1,
  ],
];

let network: Network;
before(async () => {
  network = await startNetwork("--nodes 4 --committee 4 --version-gap 0 --reviewers 0 --min-drivers 1");
});
after(() => network.stop());

let written = 0;
const write = ({ texts }: Sent) =>
  Object.entries(texts).map(([name, text]) => network.write(`${written++}-${name}`, text));

/** A new driver's two ways to send. Each keeps every length, and gives the number of trips that it was told are left out. */
async function newDriver() {
  const [charter, secret] = [{ ...network.charter, desk: network.url.slice(0, -1) }, randomBytes(32)];
  const enrolment = await enrol(charter, secret, (await network.invite()).split("=")[1]);
  const page = async ({ texts, zone, said = {} }: Sent) => {
    const opened = open(Object.entries(texts).map(([name, text]) => ({ name, bytes: Buffer.from(text) })));
    const values = Object.fromEntries(Object.entries(said).map(([field, value]) => [field, { value }]));
    const fields = { ...(zone && { started_at: { zone }, service: { value: "ride" } }), ...values };
    const watch = { signal: new AbortController().signal, heldUp() {} };
    const courier = new Courier(new Pool(charter, () => {}), new Driver(secret, unhex(enrolment)), watch);
    courier.atOnce = new Set();
    await courier.contribute(opened.read({ fields }, charter).trips, () => {});
    return courier.leftOut.length;
  };
  const send = withKey(`${hex(secret)}\n${enrolment}`);
  const command = async (sent: Sent, ...answers: string[]) => {
    const said = sent.zone ? ["--timezone", sent.zone, "--set", "service=ride"] : [];
    said.push(...Object.entries(sent.said ?? {}).flatMap((it) => ["--set", it.join("=")]));
    return (await send(write(sent), ...said, "--at-once=none", ...answers)).at(-1).left_out?.length ?? 0;
  };
  return { page, command };
}

/** A new driver, in a browser. */
async function onPhone(context: TestContext) {
  const browser = await launch();
  context.after(() => browser.close());
  const page = await device(browser, PHONE);
  await join(page, network);
  const choose = (sent: Sent) => page.getByLabel("Your export").setInputFiles(write(sent));
  const contribute = (sent: Sent, trips: string) => choose(sent).then(() => press(page, `Contribute ${trips}`));
  return { page, choose, contribute };
}

/** The command, with a new driver's key unless one is given. */
function withKey(text = hex(randomBytes(32))) {
  const key = network.write(`${written++}.key`, `${text}\n`);
  return (files: string[], ...said: string[]) => network.run("contribute", ...files, "--key", key, ...said);
}

async function fares(): Promise<number> {
  const { rows } = (await network.run("query", "SELECT sum(base_pay_cents) FROM trips")).at(-1);
  return (rows[0]?.[0] ?? 0) / 1000;
}

test("the driver's page lists the trips that it leaves out", async (context) => {
  const { page, contribute } = await onPhone(context);
  await contribute(uber("0 0 5 20, 30 30 35 50"), "2 trips");
  await see(page, "2 trips saved");
  await contribute(uber(APART, { tipped: "30" }), "1 new trip");
  await see(page, "1 trip left out");
  await see(page, "1 trip saved");
  await page.getByText("When they began").click();
  await see(page, "2024-06-02 09:30");
  await inspect(page, "phone-left-out");
});

test("the command lists every row of a merged trip that it leaves out", async () => {
  const command = withKey();
  const send = (legs: string) => command(write(uber(legs, courier)));
  await send("0 0 5 40, 30 30 35 50");
  const lines = await send("0 0 5 40, 30 30 35 50, 45 45 48 90");
  assert.deepEqual(
    lines.filter(({ event }) => event === "skipped").map(({ row }) => row),
    [2, 3, 4],
  );
});

test("a row of one of several files is asked about, and answered for, by the name of its file", async () => {
  const send = withKey();
  const [ride, delivery] = [uber("0 0 5 20", { tipped: "0" }).texts, uber("60 65 70 85", courier).texts];
  await send(write(uber("0 0 5 20")));
  await send(write(unnamed(TEN, {}, "4")), "--timezone=US/Central", "--set=service=ride", "--set=platform=uber");
  const paid = `${ride["payments.csv"]}\n${delivery["payments.csv"].split("\n")[1]}`;
  const files = write({
    texts: { "rides.csv": ride["trips.csv"], "eats.csv": delivery["trips.csv"], "paid.csv": paid },
  });
  const [, asked] = /--other-trips '(\S+eats.csv:2)'/.exec(await send(files).catch((it) => it.stderr))!;
  await assert.rejects(send(files, "--other-trips=2"), { code: 2, stderr: /which file/ });
  const saved = await fares();
  await send(files, "--other-trips", asked, "--at-once=none");
  assert.equal(await fares(), saved + 1);
});

test("a saved trip that a file no longer counts is pointed out", async (context) => {
  const [first, second] = [uber(APART), uber("0 0 5 20, 60 60 65 80")];
  const command = withKey();
  const send = async (sent: Sent) => (await command(write(sent))).at(-1).missing;
  assert.deepEqual([await send(first), await send(second)], [undefined, ["2024-06-02 09:30:00"]]);
  assert.equal(await send(uber("200 200 205 220")), undefined);

  const { page, choose, contribute } = await onPhone(context);
  await contribute(first, "3 trips");
  await see(page, "3 trips saved");
  await choose(second);
  await see(page, "not among this file's: 2024-06-02 09:30.");
});

test("trips of one file are not held against each other, whatever its column of ids says", async () => {
  const [header, row] = columns(FIRST).texts["own.csv"].split("\n");
  const lines = [`driver_id,${header}`, `a,${row}`, `b,${row.replace("4800", "5900")}`];
  const [driver, saved] = [await newDriver(), await fares()];
  await driver.command({ texts: { "own.csv": lines.join("\n") } });
  assert.equal(await fares(), saved + 2);
});

const own = (...times: string[]) => columns(...times.map((it) => `2024-06-02T${it}:00-05:00`));
/** The same file with some of its text replaced, once for each replacement. */
function edited(sent: Sent, from: string, ...replacements: string[]): Sent {
  const [[name, text]] = Object.entries(sent.texts);
  return { ...sent, texts: { [name]: replacements.reduce((text, to) => text.replace(from, to), text) } };
}

const unlike = (...starts: string[]) => edited(columns(...starts), ",4800,", ",4900,");
const dateless = (started_on: string, miles: string) =>
  edited(unnamed(on("17:10", "18:25"), { started_on, platform: "uber" }, miles), "2024-06-02 ", "", "");

const DOUBTS: [string, Sent, Sent][] = [
  ["the file's own app is corrected", uber(APART), notes(["09:00,lyft", "09:30,lyft"])],
  ["AM is corrected to PM in trips that are alike", on("05:30", "06:30"), on("17:30", "18:30")],
  ["so it is in Ledgerline's columns", own("05:30", "06:30"), own("17:30", "18:30")],
  [
    "an offset is corrected late in November",
    columns("2024-11-20T01:30:00-05:00"),
    columns("2024-11-20T01:30:00-06:00"),
  ],
  ["equal trips move by an hour, over midnight", on("22:00", "23:05"), on("23:00", "2024-06-03 00:05")],
  ["equal trips move by different hours", on("13:10", "14:25"), on("15:10", "17:25")],
  ["one of two equal trips is sent again with another hour", on("13:10", "14:25"), on("16:25")],
  ["two equal trips move by weeks", routine("2024-06", "03 04"), routine("2024-06", "23 24")],
  ["AM and the date's order are corrected at once", on("2024-03-09 05:30"), on("2024-09-03 17:30")],
  [
    "AM and the distances are",
    on("05:30", "06:30", "07:40"),
    unnamed(on("17:30", "18:30", "19:40"), { platform: "uber" }, "5"),
  ],
  ["the app and the distance are", unnamed(TEN, { platform: "lyft" }), unnamed(TEN, { platform: "uber" }, "4")],
  ["the day that they gave and the distances are", dateless("2024-06-02", "3"), dateless("2024-07-19", "4")],
  ["an offset and the distance are", columns("2024-06-02T10:00:00Z"), unlike("2024-06-02T10:00:00-05:00")],
  [
    "UTC had been written with a local offset, over midnight",
    unlike("2024-06-02T22:00:00-05:00", "2024-06-03T01:10:00-05:00"),
    unlike("2024-06-02T17:00:00-05:00", "2024-06-02T20:10:00-05:00"),
  ],
  ["a trip that is timed to the second moves", columns("2024-06-02T10:07:41Z"), columns("2024-07-19T05:07:41Z")],
  ["a routine has other dates", routine("2024-06", "03 04 05"), routine("2024-07", "13 14 15")],
  ["a routine comes again a month on", routine("2024-02", "01 02 03"), routine("2024-03", "01 02 03")],
  ["noon is corrected to the next midnight", on("2024-06-15 12:10"), on("2024-06-16 00:10")],
  ["a lone trip's minutes are corrected", on("17:03"), on("17:30")],
  ["a lone trip's date moves by weeks", on("2024-06-03 10:00"), on("2024-06-30 10:00")],
  ["a routine's year is corrected", routine("2023-01", "20 21"), routine("2024-01", "20 21")],
  ["day and month are swapped", on("2024-03-09 10:00"), on("2024-09-03 10:00")],
  [
    "they are swapped throughout a routine",
    routine("2024-01", "02 03 04"),
    on("2024-02-01 10:00", "2024-03-01 10:00", "2024-04-01 10:00"),
  ],
  [
    "the year is corrected throughout",
    on("2023-01-20 10:00", "2023-01-20 11:00", "2023-01-21 12:00"),
    on("2024-01-20 10:00", "2024-01-20 11:00", "2024-01-21 12:00"),
  ],
  ["a lone trip's hour is corrected in Ledgerline's columns", own("17:30"), own("18:30")],
  ["so are those of equal trips", own("13:10", "14:25"), own("15:10", "16:25")],
  ["their dates are", own("13:10", "14:25"), edited(own("13:10", "14:25"), "06-02", "06-20", "06-20")],
  ["they are, and have no offset", zoned("2024-06-02T09:00", "US/Central"), zoned("2024-06-09T09:00", "US/Central")],
  ["a longer order began in the same minute", TEN, edited(TEN, ",20,3,", ",35,6,")],
];

for (const [about, first, second] of DOUBTS) {
  test(`the driver is asked about every trip if ${about}`, async () => {
    const [driver, trips] = [await newDriver(), Object.values(second.texts)[0].split("\n").length - 1];
    await driver.command(first);
    const saved = await fares();
    await assert.rejects(driver.page(second), (error) => error instanceof InDoubt && error.trips.length === trips);
    const rows = Array.from({ length: trips }, (_, at) => at + (second.zone ? 2 : 0));
    await assert.rejects(driver.command(second), { code: 2, stdout: new RegExp(`"in_doubt":\\[${rows}]`) });
    assert.equal(await fares(), saved);
    await driver.command(second, `--other-trips=${rows}`);
    assert.equal(await fares(), saved + trips);
  });
}

/** How many trips are asked about, when two equal orders come again with these starts. */
async function askedAfterTwoOrders(...starts: string[]): Promise<number> {
  const driver = await newDriver();
  await driver.page({ ...on("10:00", "10:00"), said: { ...SAID, copies: "no", shared_time: "yes" } });
  return driver.page(on(...starts)).then(
    () => 0,
    (error) => (error instanceof InDoubt ? error.trips.length : Promise.reject(error)),
  );
}

test("two equal orders are asked about once their times are corrected", async () => {
  const asked = [await askedAfterTwoOrders("10:00", "11:00"), await askedAfterTwoOrders("13:10", "14:25")];
  assert.deepEqual(asked, [1, 2]);
});

test("a trip that is said to be a saved one stays out once the others are saved", async () => {
  const [driver, saved] = [await newDriver(), await fares()];
  await driver.command(unlike("2024-06-02T10:00:00-05:00", "2024-06-02T11:10:00-05:00"));
  await driver.command(unlike("2024-06-02T13:00:00-05:00", "2024-06-02T14:10:00-05:00"), "--other-trips=0");
  assert.equal(await fares(), saved + 3);
});

for (const [about, first, second, kept, leftOut] of CASES) {
  test(about, async () => {
    for (const [earlier, later] of [["page", "command"] as const, ["command", "page"] as const]) {
      const [driver, others] = [await newDriver(), await fares()];
      await driver[earlier](first);
      const reported = [await driver[later](second), await driver[earlier](second)];
      const seen = { kept: (await fares()) - others, reported };
      assert.deepEqual(seen, { kept, reported: [leftOut, leftOut] }, `the ${later} gave ${JSON.stringify(seen)}`);
    }
  });
}
