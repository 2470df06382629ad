// A driver with a table of their own. Each has a year of its own, by which it finds what the pool has.

import assert from "node:assert/strict";
import { PHONE, device, join, pick, press, see } from "../support/browser.ts";
import type { Stage } from "./stage.ts";

export const OWN =
  "started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,tip_cents,bonus_cents,rider_fare_cents,surge_pct";

export async function driverIn(stage: Stage, year: number) {
  const { browser, network } = stage;
  const page = await device(browser, PHONE);
  // A figure takes three drivers. These two add a second each, and no pay.
  const others = ["a", "b"].map((id) => `${id},${year}-01-01T12:00:00-10:00,honolulu,lyft,ride,1,0,0,0,0,0,,100`);
  await Promise.all([
    join(page, network),
    network.run("load", network.write(`${year}-others.csv`, [`driver_id,${OWN}`, ...others].join("\n"))),
  ]);
  const choose = (lines: string[]) => pick(page, network.write(`${year}.csv`, lines.join("\n")));
  return {
    page,
    choose,
    /** Each row begins with its month, its day and its time. */
    notes: (header: string, ...rows: string[]) =>
      choose([
        `City,App,Service,Currency,Start,${header}`,
        ...rows.map((row) => `Honolulu,Lyft,ride,USD,${year}-${row}`),
      ]),
    answer: (name: string | RegExp, label: string) =>
      page.getByRole("combobox", { name }).first().selectOption({ label }),
    canSend: async () => (await page.getByRole("button", { name: "Contribute" }).count()) > 0,
    async send(trips: number | string, outcome: string | RegExp = /\d trips? saved$/) {
      await press(page, `Contribute ${trips} trip`);
      await see(page, outcome);
    },
    async hasSaved(trips: number, minutes: number, dollars: number) {
      const figures = "count(*), sum(duration_s), sum(base_pay_cents + tip_cents + bonus_cents)";
      const sql = `SELECT ${figures} FROM trips WHERE started_at >= '${year}-01-01' AND started_at < '${year + 1}-01-01'`;
      assert.deepEqual((await network.run("query", sql)).at(-1).rows, [[trips + 2, 60 * minutes + 2, 100 * dollars]]);
    },
  };
}
