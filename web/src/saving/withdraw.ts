// Taking back all that a driver has saved: crates/ledger/src/exclusion.rs, and docs/exclusions.md.

import { partitionOf } from "../pool/bulletin.ts";
import { json } from "../pool/gateways.ts";
import type { Pool } from "../pool/pool.ts";
import { Trouble, type Watch } from "../pool/trouble.ts";
import { join, u32, u64, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { sign } from "../sharing/keys.ts";
import { Courier } from "./courier.ts";
import { Driver, type Saved, isGone } from "./driver.ts";

/** The page signs the receipt unread. It names the batch itself, and the log takes no receipt but that batch's. */
async function post(pool: Pool, { pseudonym, enrolment, secret }: Driver, { batch }: Saved, last: Saved) {
  const partition = partitionOf(await pool.bulletin(), pseudonym);
  const receipt = await pool.gateways.call("receipts", join(u32(partition.id), u64(batch)), (bytes) => bytes);
  const withdrawal = join(pseudonym, enrolment, u64(batch), receipt, u64(last.position), u64(Date.now()));
  const signature = sign(secret, digest("withdrawal", unhex(pool.charter.network), withdrawal));
  await pool.gateways.call("withdrawals", join(withdrawal, pseudonym, signature), json);
}

/**
 * Ends only on the committee's testimony that they are gone, since a gateway could drop the entry and say that it had not.
 * It takes all that was saved when it began, up to position `through`. Any upload that another device saves meanwhile may stay.
 */
export async function withdraw(pool: Pool, watch: Watch, driver: Driver, through = Infinity): Promise<void> {
  // That the committee answers does not mean that the trouble is over.
  const recalling: Watch = { signal: watch.signal, heldUp: (trouble) => trouble && watch.heldUp(trouble) };
  const recall = async (): Promise<Saved[]> => {
    const fresh = new Driver(driver.secret, driver.enrolment);
    await new Courier(pool, fresh, recalling).recall();
    return fresh.uploads;
  };
  let uploads = await recall();
  const last = uploads.findLast(({ position }) => position <= through);
  if (!last) return;
  const firstKept = () => uploads.find((upload) => !isGone(upload) && upload.position <= last.position);
  return pool.persist(watch, async () => {
    const first = firstKept();
    if (!first) return;
    await post(pool, driver, first, last);
    uploads = await recall();
    if (firstKept()) throw new Trouble("waiting");
  });
}
