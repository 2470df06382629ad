import { readFileSync } from "node:fs";
import { after, afterEach, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { DESKTOP, device, download, launch, press } from "../support/browser.ts";
import { type Network, startNetwork } from "../support/network.ts";

export interface Stage {
  browser: Browser;
  network: Network;
}

/** A browser and a network for the tests of one file. `options` are those of `local up`. */
export function ownStage(options: string, prepare?: (network: Network) => Promise<void>): Stage {
  const stage = {} as Stage;
  before(async () => {
    stage.browser = await launch();
    stage.network = await startNetwork(options);
    await prepare?.(stage.network);
  });
  afterEach(() => Promise.all(stage.browser.contexts().map((context) => context.close())));
  after(() => Promise.all([stage.browser?.close(), stage.network?.stop()]));
  return stage;
}

/** The researcher's page, with the analyst's key. */
export async function researcher({ browser, network }: Stage, kind = DESKTOP): Promise<Page> {
  const page = await device(browser, kind);
  await page.goto(`${network.url}research.html#key=${readFileSync(`${network.dir}/keys/analyst.key`, "utf8").trim()}`);
  return page;
}

/** Runs a question, and returns its CSV. */
export async function answer(page: Page, question: string): Promise<string> {
  await page.getByLabel("Your question").fill(question);
  await press(page, "Run it");
  return download(page, "Download as CSV");
}

/** Two other drivers in a city, with one trip of $10 each. Its cell is published only if a third joins them. */
export async function twoOthers({ network }: Stage, city: string) {
  const header =
    "driver_id,started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,tip_cents,bonus_cents," +
    "rider_fare_cents,surge_pct";
  const rows = ["a", "b"].map((id) => `${id},2025-06-01T12:00:00-05:00,${city},lyft,ride,900,0,5000,1000,0,0,,100`);
  await network.run("load", network.write(`${city}.csv`, [header, ...rows].join("\n")));
}
