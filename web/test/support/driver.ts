// A driver who uses the page's own modules, with no browser.

import type { TestContext } from "node:test";
import { randomBytes } from "@noble/hashes/utils.js";
import { Pool } from "../../src/pool/pool.ts";
import type { Watch } from "../../src/pool/trouble.ts";
import { Courier } from "../../src/saving/courier.ts";
import { Driver, type Shelf } from "../../src/saving/driver.ts";
import { enrol } from "../../src/saving/enrol.ts";
import { shownThrough, withdraw } from "../../src/saving/withdraw.ts";
import { unhex } from "../../src/sharing/borsh.ts";
import { startNetwork } from "./network.ts";
import { open } from "./reading.ts";
import { uberExport } from "./week.ts";

export const ALONE = "--nodes 4 --committee 4 --version-gap 0 --reviewers 0 --min-drivers 1";

export const patient: Watch = { signal: new AbortController().signal, heldUp() {} };

/** Ends the work once it has been held up so many times. */
export function impatient(times: number): Watch {
  const stop = new AbortController();
  return { signal: stop.signal, heldUp: (trouble) => trouble && --times === 0 && stop.abort(new Error("it waits")) };
}

/** Takes back all that a driver has saved by now, as they would be shown it. */
export async function withdrawAll(pool: Pool, driver: Driver) {
  await new Courier(pool, driver, patient).recall();
  await withdraw(pool, patient, driver, { through: shownThrough(driver), stopped: [] });
}

/** A network, and such a driver. */
export async function enrolled(context: TestContext, options = "") {
  const network = await startNetwork(`${ALONE} ${options}`.trim());
  context.after(network.stop);
  const [charter, secret] = [{ ...network.charter, desk: network.url.slice(0, -1) }, randomBytes(32)];
  const enrolment = unhex(await enrol(charter, secret, (await network.invite()).split("=")[1]));
  const newPool = () => new Pool(charter, () => {});
  const newDriver = (shelf?: Shelf) => new Driver(secret, enrolment, shelf);
  const send = (pool: Pool, count: number, watch = patient, inParts = false, shelf?: Shelf) => {
    const opened = open([{ name: "year.zip", bytes: uberExport("Denver", count).zip }]);
    const { trips } = opened.read({ fields: {} }, charter);
    return new Courier(pool, newDriver(shelf), watch).contribute(trips, () => {}, inParts);
  };
  const count = async () => (await network.run("query", "SELECT count(*) FROM trips")).at(-1).rows[0]?.[0] ?? 0;
  return { ...network, newPool, newDriver, send, count };
}
