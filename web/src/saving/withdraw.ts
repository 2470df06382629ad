// Taking back all that a driver has saved: crates/ledger/src/exclusion.rs, and docs/design/saving.md.

import { partitionOf } from "../pool/bulletin.ts";
import { json } from "../pool/gateways.ts";
import type { Pool } from "../pool/pool.ts";
import { Refusal, Trouble, type Watch } from "../pool/trouble.ts";
import { join, u32, u64, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { sign } from "../sharing/keys.ts";
import { Courier, type Drafted, Overtaken } from "./courier.ts";
import { Driver, type Saved, hasTrips } from "./driver.ts";

/** The page signs the receipt unread. It names the batch itself, and the log takes no receipt but that batch's. */
async function post(pool: Pool, { pseudonym, enrolment, secret }: Driver, { batch }: Saved, last: Saved) {
  const bulletin = await pool.sitting();
  const partition = partitionOf(bulletin, pseudonym);
  const receipt = await pool.gateways.call("receipts", join(u32(partition.id), u64(batch)), (bytes) => bytes);
  const withdrawal = join(pseudonym, enrolment, u64(batch), receipt, u64(last.position), u64(bulletin.timeMs));
  const signature = sign(secret, digest("withdrawal", unhex(pool.charter.network), withdrawal));
  await pool.gateways.call("withdrawals", join(withdrawal, pseudonym, signature), json);
}

/** The uploads that a driver meant, if that was some time ago: those up to a position, and those that this device had begun. */
export interface Meant {
  through: number;
  stopped: Drafted[];
}

/**
 * Ends only on the committee's testimony that they are gone, since a gateway could drop the entry and say that it had not.
 * It takes all that was sent when it began: crates/client/src/saving/withdrawing.rs. What another device sends meanwhile may stay.
 */
export async function withdraw(pool: Pool, watch: Watch, driver: Driver, meant?: Meant): Promise<void> {
  const afresh = () => new Driver(driver.secret, driver.enrolment);
  // That the committee answers does not mean that the trouble is over.
  const recalling: Watch = { signal: watch.signal, heldUp: (trouble) => trouble && watch.heldUp(trouble) };
  const recall = async (): Promise<Saved[]> => {
    const fresh = afresh();
    await new Courier(pool, fresh, recalling).recall();
    return fresh.uploads;
  };
  const isMeant = ({ position, nonce }: Saved) =>
    !meant || position <= meant.through || meant.stopped.some((it) => it.nonce === nonce);
  const next = (await recall()).length;
  // What is saved is taken back even if the committee will save nothing more.
  const spend = (): Promise<Refusal | void> =>
    new Courier(pool, afresh(), watch).spend(next).catch((error) => {
      if (!(error instanceof Refusal)) throw error;
      return error instanceof Overtaken ? spend() : error;
    });
  const refusal = await spend();
  let uploads = await recall();
  const last = uploads.slice(0, next + 1).findLast((upload) => hasTrips(upload) && isMeant(upload));
  const firstKept = () => last && uploads.find((upload) => hasTrips(upload) && upload.position <= last.position);
  await pool.persist(watch, async () => {
    const first = firstKept();
    if (!first) return;
    await post(pool, driver, first, last!);
    uploads = await recall();
    if (firstKept()) throw new Trouble("waiting");
  });
  if (refusal) throw refusal;
}
