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
  private readonly tagging: Bytes;

  constructor(
    readonly secret: Bytes,
    /** The cooperative's signature on the pseudonym. */
    readonly enrolment: Bytes,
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
