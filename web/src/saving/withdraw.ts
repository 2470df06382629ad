// Taking back all that a driver has saved: crates/ledger/src/exclusion.rs, and docs/exclusions.md.

import { json } from "../pool/gateways.ts";
import type { Pool } from "../pool/pool.ts";
import { Trouble, type Watch } from "../pool/trouble.ts";
import { type Bytes, join, u64, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { sign } from "../sharing/keys.ts";
import { Courier } from "./courier.ts";
import { Driver, type Saved, isGone } from "./driver.ts";

function signWithdrawal(network: string, { pseudonym, enrolment, secret }: Driver, from: number): Bytes {
  const withdrawal = join(pseudonym, enrolment, u64(from), u64(Date.now()));
  return join(withdrawal, pseudonym, sign(secret, digest("withdrawal", unhex(network), withdrawal)));
}

/**
 * Ends only on the committee's testimony that they are gone, since a gateway could drop the entry and say that it had not.
 * Returns how many uploads are gone. Any that another device saves meanwhile may stay.
 */
export async function withdraw(pool: Pool, watch: Watch, driver: Driver): Promise<number> {
  // That the committee answers does not mean that the trouble is over.
  const recalling: Watch = { signal: watch.signal, heldUp: (trouble) => trouble && watch.heldUp(trouble) };
  const recall = async (): Promise<Saved[]> => {
    const fresh = new Driver(driver.secret, driver.enrolment);
    await new Courier(pool, fresh, recalling).recall();
    return fresh.uploads;
  };
  const count = driver.uploads.length;
  let uploads = driver.uploads;
  const firstKept = () => uploads.slice(0, count).find((upload) => !isGone(upload));
  return pool.persist(watch, async () => {
    const from = firstKept()?.position;
    if (from !== undefined)
      await pool.gateways.call("withdrawals", signWithdrawal(pool.charter.network, driver, from), json);
    uploads = await recall();
    if (uploads.length < count || firstKept()) throw new Trouble("waiting");
    const kept = uploads.findIndex((upload) => !isGone(upload));
    return kept < 0 ? uploads.length : kept;
  });
}
