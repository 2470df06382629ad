// Taking back all that a driver has saved: crates/ledger/src/exclusion.rs, and docs/design/saving.md.

import type { Pool } from "../pool/pool.ts";
import { Refusal, Trouble, type Watch } from "../pool/trouble.ts";
import { t } from "../ui/language.ts";
import { Courier, type Drafted } from "./courier.ts";
import { Driver, type Remembered, type Saved, type Shelf, hasTrips } from "./driver.ts";
import { firstLeft, openNotice, post } from "./notice.ts";
import { Overtaken } from "./recall.ts";

/** The uploads that a driver meant: those that they were shown, up to a position, and those that this device had begun. */
export interface Meant {
  through: number;
  stopped: Drafted[];
}

/** The position up to which a driver knows its uploads. One that has been given up may have none. */
export const shownThrough = ({ uploads }: Driver) => uploads.findLast((it) => it.position > 0)?.position ?? 0;

/**
 * Ends only on the committee's testimony that they are gone, since a gateway could drop the entry and say that it had not.
 * It takes all that is saved when the log takes it: crates/client/src/saving/withdrawing.rs. So it takes nothing if some upload was
 * not `meant`. That one's file may have repeated the earlier trips, and would be left in part.
 */
export async function withdraw(pool: Pool, watch: Watch, driver: Driver, meant: Meant): Promise<void> {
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
  const isMeant = ({ position, nonce }: Pick<Saved, "position" | "nonce">) =>
    position <= meant.through || meant.stopped.some((it) => it.nonce === nonce);
  let known = await recall();
  const hasLater = () => known.uploads.some((upload) => hasTrips(upload) && !isMeant(upload));
  // What is saved is taken back even if the committee will save nothing more.
  let refusal: Refusal | undefined;
  const spend = (sequence: number): Promise<boolean> =>
    new Courier(pool, afresh(), watch).spend(sequence).catch((error) => {
      if (error instanceof Overtaken) return spend(sequence);
      if (!(error instanceof Refusal)) throw error;
      refusal = error;
      return false;
    });
  const [next, keyed] = [known.uploads.length, { position: known.firstKeyed, nonce: "" }];
  let canSpend = !hasLater() && (await spend(next));
  known = await recall();
  const sent = [keyed, ...known.uploads.slice(0, next + 1).filter(hasTrips)];
  const last = sent.findLast((it) => it.position < Infinity && isMeant(it))?.position ?? 0;
  await pool.persist(watch, async () => {
    while (firstLeft(known) <= last) {
      const { timeMs } = await pool.sitting();
      if (hasLater())
        throw new Refusal(t("More trips of yours are saved than you were shown, so none has been taken back."));
      const madeMs = openNotice(known, timeMs);
      if (madeMs === undefined && canSpend) {
        canSpend = await spend(known.uploads.length);
        known = await recall();
        continue;
      }
      // Its batch may have been archived meanwhile, and a later try must know.
      await post(pool, known, madeMs ?? timeMs).finally(async () => (known = await recall()));
      if (firstLeft(known) <= last) throw new Trouble("waiting");
    }
  });
  if (refusal) throw refusal;
}
