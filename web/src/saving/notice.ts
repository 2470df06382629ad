// The notice that begins a withdrawal, and the entry with which any device ends it: crates/client/src/saving/notice.rs.

import { partitionOf } from "../pool/bulletin.ts";
import { json } from "../pool/gateways.ts";
import type { Pool } from "../pool/pool.ts";
import { Refusal, Trouble } from "../pool/trouble.ts";
import { type Bytes, join, u32, u64, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { sign } from "../sharing/keys.ts";
import { type Driver, hasTrips, isGone } from "./driver.ts";

/** How far a withdrawal's date may be from the log's: crates/ledger/src/exclusion.rs. */
const LIFE_MS = 3_600_000;

const isTimely = (madeMs: number, nowMs: number) => Math.abs(nowMs - madeMs) <= LIFE_MS;

/** Makes a fresh nonce that of a notice. */
export const dated = (nonce: Bytes, madeMs: number): Bytes => join(u64(madeMs), nonce.subarray(8));

/** The dates of the notices that no trips have followed. */
export function notices({ uploads }: Driver): number[] {
  const start = uploads.findLastIndex((upload) => hasTrips(upload) || isGone(upload)) + 1;
  return uploads.slice(start).map(({ nonce }) => Number(new DataView(unhex(nonce).buffer).getBigUint64(0, true)));
}

/** One of those, if the log would still take its withdrawal. */
export const openNotice = (driver: Driver, nowMs: number) => notices(driver).findLast((it) => isTimely(it, nowMs));

/** The position of the first upload that has trips and is not withdrawn, or Infinity. One that is given up counts while it has a key. */
export const firstLeft = ({ uploads, firstKeyed }: Driver) =>
  Math.min(uploads.find(hasTrips)?.position ?? Infinity, firstKeyed);

/**
 * Sends a withdrawal of what is left. The page signs the proof unread: of the first upload's batch, or else of the
 * driver's account in the archive. It names that batch or position itself, and the log takes no proof but of that.
 */
export async function post(pool: Pool, driver: Driver, madeMs: number) {
  const { pseudonym, enrolment, secret, keyed, uploads } = driver;
  const fetch = (path: string, body: Bytes) => pool.gateways.call(path, body, (bytes) => bytes);
  const taken = uploads.filter(hasTrips);
  const first = firstLeft(driver);
  const [domain, path, beginning] =
    first <= keyed
      ? ["withdrawal of archived uploads", "archived-withdrawals", join(await fetch("accounts", pseudonym), u64(first))]
      : ["withdrawal", "withdrawals", await withProof(taken[0].batch)];
  // It must reach as far as any key does, or its own could not be erased.
  const through = Math.max(taken.at(-1)?.position ?? 0, keyed);
  const withdrawal = join(pseudonym, enrolment, beginning, u64(through), u64(madeMs));
  const signature = sign(secret, digest(domain, unhex(pool.charter.network), withdrawal));
  await pool.gateways.call(path, join(withdrawal, pseudonym, signature), json).catch(async (error) => {
    // One that has gone out of date on its way may have counted, so the caller must look again.
    const isLate = error instanceof Refusal && !isTimely(madeMs, (await pool.bulletin(0)).timeMs);
    throw isLate ? new Trouble("waiting") : error;
  });

  async function withProof(batch: number) {
    const { id } = partitionOf(await pool.sitting(), pseudonym);
    return join(u64(batch), await fetch("receipts", join(u32(id), u64(batch))));
  }
}
