// How long a week's trips take on a slow phone, and how many bytes. See docs/design/web.md.

import { DESKTOP, PHONE, device, join, launch, pick, press, see } from "./test/support/browser.ts";
import { startNetwork } from "./test/support/network.ts";
import { uberExport } from "./test/support/week.ts";

const [RUNS, TRIPS, SLOWDOWN] = [7, 50, 4];

const [browser, network] = await Promise.all([launch(), startNetwork("--nodes 15 --committee 13 --reviewers 0")]);
try {
  const file = network.write("week.zip", uberExport("Chicago", TRIPS).zip);
  const status = await device(browser, DESKTOP);
  await status.goto(`${network.url}status.html`);
  await see(status, "Every committee can save trips");
  await status.close();
  const runs = [];
  for (let run = 0; run < RUNS; run++) runs.push(await visit(file));
  console.table(runs);
} finally {
  await Promise.all([browser.close(), network.stop()]);
}

/** A first visit, with nothing cached. The time runs from picking the file, and the bytes from opening the link. */
async function visit(file: string) {
  const page = await device(browser, PHONE);
  await (await page.context().newCDPSession(page)).send("Emulation.setCPUThrottlingRate", { rate: SLOWDOWN });
  const sizes: Promise<{ [part: string]: number }>[] = [];
  page.on("requestfinished", (request) => sizes.push(request.sizes()));
  await join(page, network);
  const picked = performance.now();
  await pick(page, file);
  await press(page, `Contribute ${TRIPS} trips`);
  const pressed = performance.now();
  await see(page, `${TRIPS} trips saved`);
  const saved = performance.now();
  const bytes = (await Promise.all(sizes)).flatMap(Object.values).reduce((sum, part) => sum + part);
  await page.close();
  const seconds = (since: number) => Math.round((saved - since) / 10) / 100;
  return {
    "s from the file": seconds(picked),
    "s from the button": seconds(pressed),
    "kB, both ways": Math.round(bytes / 1000),
  };
}
