// How long a slow phone takes to read a long export: from picking the file until the pay is shown. See docs/design/web.md.

import { PHONE, device, join, launch, pick, see } from "./test/support/browser.ts";
import { startNetwork } from "./test/support/network.ts";
import { lifetime } from "./test/support/week.ts";

const [RUNS, SLOWDOWN] = [3, 4];
const TRIPS = Number(process.argv[2] ?? 20_000);

const [browser, network] = await Promise.all([launch(), startNetwork("--nodes 4 --committee 4 --reviewers 0")]);
try {
  for (const [name, bytes] of Object.entries(lifetime(TRIPS))) {
    const seconds = [];
    for (let run = 0; run < RUNS; run++) seconds.push(await read(network.write(name, bytes)));
    console.log(`${name}: ${seconds.join(", ")} s`);
  }
} finally {
  await Promise.all([browser.close(), network.stop()]);
}

/** A first visit, so the importer is fetched and compiled too. */
async function read(file: string) {
  const page = await device(browser, PHONE);
  await join(page, network);
  await (await page.context().newCDPSession(page)).send("Emulation.setCPUThrottlingRate", { rate: SLOWDOWN });
  const picked = performance.now();
  await pick(page, file);
  await see(page, TRIPS.toLocaleString("en-US"));
  const seconds = ((performance.now() - picked) / 1000).toFixed(2);
  await page.context().close();
  return seconds;
}
