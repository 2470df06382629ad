// The council's word on who the committees are: crates/ledger/src/bulletin.rs.

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { type Bytes, Reader, hex, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { endorsed } from "../sharing/keys.ts";
import type { Charter } from "./charter.ts";
import { Trouble } from "./trouble.ts";

export interface Member {
  id: string;
  epochKey: string;
}

export type Bulletin = ReturnType<typeof decode>;
export type Partition = Bulletin["partitions"][number];

/** An idle council endorses a checkpoint each minute, which is longer than the shortest epochs. */
const LEAST_LIFE_MS = 120_000;
/** The height, the state's hash and the endorsement come before the bulletin. */
const HEAD = 8 + 32 + 48;

/** Believes a certified bulletin only if the charter's council endorsed it. It is decoded only then. */
export function verify(charter: Charter, certified: Bytes): Bulletin {
  const endorsement = certified.subarray(HEAD - 48, HEAD);
  if (!endorsed(charter.council_key, checkpoint(charter.network, certified), endorsement)) throw new Trouble("forged");
  return decode(certified);
}

/** Reads a trail, and returns where it leads from a mark: crates/ledger/src/mark.rs. */
export function follow(mark: Bytes, read: Reader): string {
  for (let left = read.u32(); left > 0; left--) {
    mark = read.flag() ? digest("two marks", read.bytes(32), mark) : digest("two marks", mark, read.bytes(32));
  }
  return hex(mark);
}

/** Whether it is at most an epoch old by this device's clock. */
export const isCurrent = (charter: Charter, bulletin: Bulletin) =>
  Date.now() - bulletin.timeMs < Math.max(charter.epoch_ms, LEAST_LIFE_MS);

/** What the council signs. */
export function checkpoint(network: string, certified: Bytes): Bytes {
  const [height, state, bulletin] = [certified.subarray(0, 8), certified.subarray(8, 40), certified.subarray(HEAD)];
  return digest("checkpoint", unhex(network), height, digest("snapshot", digest("bulletin", bulletin), state));
}

export function decode(certified: Bytes) {
  const read = new Reader(certified.subarray(HEAD));
  const key = () => hex(read.bytes(32));
  return {
    timeMs: read.count(),
    position: read.count(),
    epoch: read.count(),
    nodes: read.u32(),
    absent: read.u32(),
    openJobs: read.u32(),
    marked: key(),
    partitions: read.list(() => ({
      id: read.u32(),
      first: read.u64(),
      last: read.u64(),
      members: read.list((): Member => ({ id: key(), epochKey: key() })),
      holds: read.list(read.flag),
      handoffs: read.count(),
      handingOver: read.flag(),
      uploads: read.count(),
      rows: read.count(),
    })),
    verdicts: read.list(() => ({ node: key(), offence: read.text(), position: read.count() })),
    addedCities: read.list(() => read.text()),
  };
}

/** The partition that holds a driver's rows. There is none before the first draw. */
export function partitionOf(bulletin: Bulletin, pseudonym: Bytes): Partition {
  const place = bytesToNumberBE(digest("partition of a driver", pseudonym).subarray(0, 8));
  const partition = bulletin.partitions.find(({ first, last }) => first <= place && place <= last);
  if (!partition) throw new Trouble("waiting");
  return partition;
}
