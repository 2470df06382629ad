// AES-256 in counter mode, as in crates/sharing/src/prg.rs.

import { ecb } from "@noble/ciphers/aes.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import type { Bytes } from "./borsh.ts";
import { P, type Vector } from "./field.ts";

const BLOCK = 16;

export class Prg {
  private used = 0;

  constructor(private readonly seed: Bytes) {}

  /** The counter is little-endian, which the library's own counter mode is not. */
  bytes(length: number): Bytes {
    const [first, skipped] = [Math.floor(this.used / BLOCK), this.used % BLOCK];
    const counters = new Uint32Array(4 * Math.ceil((skipped + length) / BLOCK));
    for (let block = 0; 4 * block < counters.length; block++) counters[4 * block] = first + block;
    this.used += length;
    const stream = ecb(this.seed, { disablePadding: true }).encrypt(new Uint8Array(counters.buffer));
    return stream.slice(skipped, skipped + length);
  }

  below(bound: number): number {
    return Number(bytesToNumberLE(this.bytes(16)) % BigInt(bound));
  }

  /** Uniform elements. Words of p or more are skipped. */
  elements(count: number): Vector {
    const words = new BigUint64Array(this.bytes(8 * count).buffer);
    if (words.every((word) => word < P)) return words;
    const kept = words.filter((word) => word < P);
    return BigUint64Array.from([...kept, ...this.elements(count - kept.length)]);
  }
}
