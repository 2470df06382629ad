// A driver's secrets, and how it knows the trips that it has sent before: crates/client/src/saving/driver.rs.

import { type Bytes, hex, join, text, unhex } from "../sharing/borsh.ts";
import { derive } from "../sharing/digest.ts";
import { publicKey } from "../sharing/keys.ts";
import { Prg } from "../sharing/prg.ts";
import type { Trip } from "../trips/trip.ts";
import { TAG_BYTES, tagOf } from "./tag.ts";

const PADDING = hex(new Uint8Array(TAG_BYTES));

/** One of the driver's uploads that the log has. */
export interface Saved {
  position: number;
  batch: number;
  nonce: string;
  /** A tag for each row, encrypted. */
  tags: string;
  /** What the next upload's manifest says of this one. */
  link: string;
}

/** Some first uploads of a driver, as its account in the archive counts them. A later recall begins after those. */
export interface Checkpoint {
  count: number;
  hash: string;
}

export const NO_CHECKPOINT: Checkpoint = { count: 0, hash: "00".repeat(32) };

/** What members say of a driver in a partition that has retired some batches. */
export interface Archived extends Checkpoint {
  /** The sequence number of its first upload that is not retired. The account may count later ones too. */
  first: number;
  /** Of the uploads that it counts: the link of the last, and the rows of all. */
  link: string;
  rows: number;
  /** How many objects a recall may have to read. */
  objects: number;
  /** They have the batches below this. */
  end: number;
  /** The position of its first upload that has a key, or 0. */
  first_keyed: number;
  /** Ranges of positions, and of batches. Both are inclusive. */
  withdrawn: [number, number][];
  lost: [number, number][];
  /** Whether too few members hold the keys. */
  in_doubt: boolean;
}

/** What a device keeps between visits. All of it is public, so its tags are still encrypted. */
export interface Remembered {
  uploads: Saved[];
  checkpoint: Checkpoint;
}

/** Where it keeps that. Neither call may fail: without it, a visit only takes longer. */
export interface Shelf {
  read(): Promise<Remembered | undefined>;
  write(remembered: Remembered): Promise<void>;
}

/** What is left of an upload that has been withdrawn, or lost. */
export const gone = (upload: Saved): Saved => ({ ...upload, nonce: "", tags: "" });

/** Whether it has been withdrawn, or lost. */
export const isGone = (upload: Saved) => upload.nonce === "";

/** Whether it has trips that count. An upload that only spent its sequence number never had any. */
export const hasTrips = (upload: Saved) => upload.tags !== "";

export class Driver {
  readonly pseudonym: Bytes;
  /** The uploads that it has learnt of, by sequence number. */
  readonly uploads: Saved[] = [];
  /** The sequence number of the upload that saved each tag. */
  readonly saved = new Map<string, number>();
  /** A position of the era in which members last bore all that out. */
  seen = 0;
  checkpoint = NO_CHECKPOINT;
  /** The position up to which uploads had been given keys for the archive, when members last said. */
  keyed = 0;
  /** The position of the first of those that is retired, unless it is withdrawn. It may have been given up. */
  firstKeyed = Infinity;
  private readonly tagging: Bytes;

  constructor(
    readonly secret: Bytes,
    /** The cooperative's signature on the pseudonym. */
    readonly enrolment: Bytes,
    readonly shelf?: Shelf,
  ) {
    this.pseudonym = publicKey(secret);
    this.tagging = derive(secret, text("tags"));
  }

  tag({ platforms }: { platforms: string[] }, trip: Trip): string {
    return tagOf(this.tagging, platforms, trip);
  }

  /** The tags of an upload of `rows` rows, as its papers have them. */
  hide(nonce: Bytes, tags: string[], rows: number): Bytes {
    return this.cipher(nonce, join(...tags.map(unhex), new Uint8Array((rows - tags.length) * TAG_BYTES)));
  }

  /** The link of its last upload. The chain begins with its pseudonym. */
  get previous(): Bytes {
    return unhex(this.uploads.at(-1)?.link ?? hex(this.pseudonym));
  }

  /** Takes note of its next upload. */
  learn(upload: Saved) {
    const tags = this.cipher(unhex(upload.nonce), unhex(upload.tags));
    for (let at = 0; at < tags.length; at += TAG_BYTES) {
      this.saved.set(hex(tags.subarray(at, at + TAG_BYTES)), this.uploads.length);
    }
    this.saved.delete(PADDING);
    this.uploads.push(upload);
  }

  private cipher(nonce: Bytes, tags: Bytes): Bytes {
    return new Prg(derive(this.tagging, nonce)).bytes(tags.length).map((byte, at) => byte ^ tags[at]);
  }
}
