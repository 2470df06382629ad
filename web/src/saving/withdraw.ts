// Taking back all that a driver has saved: crates/ledger/src/exclusion.rs, and docs/design/saving.md.

import { partitionOf } from "../pool/bulletin.ts";
import { json } from "../pool/gateways.ts";
import type { Pool } from "../pool/pool.ts";
import { Refusal, Trouble, type Watch } from "../pool/trouble.ts";
import { type Bytes, join, u32, u64, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { sign } from "../sharing/keys.ts";
import { t } from "../ui/language.ts";
import { Courier, type Drafted } from "./courier.ts";
import { Driver, type Remembered, type Saved, type Shelf, hasTrips } from "./driver.ts";
import { Overtaken } from "./recall.ts";

/**
 * The page signs the proof unread: of the first upload's batch, or else of the driver's account in the archive. It names that batch
 * or position itself, and the log takes no proof but of that.
 */
async function post(pool: Pool, { pseudonym, enrolment, secret, keyed }: Driver, first: Saved, last: Saved) {
  const bulletin = await pool.sitting();
  const fetch = (path: string, body: Bytes) => pool.gateways.call(path, body, (bytes) => bytes);
  const batch = join(u32(partitionOf(bulletin, pseudonym).id), u64(first.batch));
  const [domain, path, beginning] =
    first.position <= keyed
      ? [
          "withdrawal of archived uploads",
          "archived-withdrawals",
          join(await fetch("accounts", pseudonym), u64(first.position)),
        ]
      : ["withdrawal", "withdrawals", join(u64(first.batch), await fetch("receipts", batch))];
  // It must reach as far as any key does, or its own could not be erased.
  const withdrawal = join(pseudonym, enrolment, beginning, u64(Math.max(last.position, keyed)), u64(bulletin.timeMs));
  const signature = sign(secret, digest(domain, unhex(pool.charter.network), withdrawal));
  await pool.gateways.call(path, join(withdrawal, pseudonym, signature), json);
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
  let remembered: Remembered | undefined;
  const inMemory: Shelf = { read: async () => remembered, write: async (it) => void (remembered = it) };
  const afresh = () => new Driver(driver.secret, driver.enrolment, driver.shelf ?? inMemory);
  // That the committee answers does not mean that the trouble is over.
  const recalling: Watch = { signal: watch.signal, heldUp: (trouble) => trouble && watch.heldUp(trouble) };
  const recall = async (): Promise<Driver> => {
    const fresh = afresh();
    await new Courier(pool, fresh, recalling).recall();
    return fresh;
  };
  const isMeant = ({ position, nonce }: Saved) =>
    !meant || position <= meant.through || meant.stopped.some((it) => it.nonce === nonce);
  const next = (await recall()).uploads.length;
  // What is saved is taken back even if the committee will save nothing more.
  const spend = (): Promise<Refusal | void> =>
    new Courier(pool, afresh(), watch).spend(next).catch((error) => {
      if (!(error instanceof Refusal)) throw error;
      return error instanceof Overtaken ? spend() : error;
    });
  const refusal = await spend();
  let known = await recall();
  const last = known.uploads.slice(0, next + 1).findLast((upload) => hasTrips(upload) && isMeant(upload));
  const firstKept = () => last && known.uploads.find((upload) => hasTrips(upload) && upload.position <= last.position);
  await pool.persist(watch, async () => {
    const first = firstKept();
    if (!first) return;
    if (known.uploads.some((it) => hasTrips(it) && last!.position < it.position && it.position <= known.keyed))
      throw new Refusal(t("Later trips of yours are now stored with those. Try again to take them all back."));
    // Its batch may have been archived meanwhile, and a later try must know.
    await post(pool, known, first, last!).finally(async () => (known = await recall()));
    if (firstKept()) throw new Trouble("waiting");
  });
  if (refusal) throw refusal;
}
