// Verifiable sharing of a vector, in the steps of docs/design/protocol.md, section 2.

import { type Bytes, join, list, u8, u32, u64 } from "./borsh.ts";
import { bulkDigest, digest } from "./digest.ts";
import { type Ext, type Vector, ZERO, add, basis, combine, dot, evaluate, multiply } from "./field.ts";
import { Prg } from "./prg.ts";

const PAD = 2;
const SEEDED = 0;
const SPELLED_OUT = 1;
const FINGERPRINT_BLOCK = 1024;

export interface Dealing {
  /** What everybody sees, encoded. */
  commitment: Bytes;
  /** What each seat alone may see. */
  parcels: Bytes[];
}

/** How many of a committee's seats may lie. */
export const tolerated = (seats: number) => Math.floor((seats - 1) / 3);

/** What a parcel starts with, and is encrypted under. */
export const label = (context: Bytes, seat: number) => digest("parcel's label", context, u64(seat));

/** Shares `values` among `n` seats, with seeds for the t that follow `after`. It pauses after each parcel, for the page's sake. */
export async function deal(context: Bytes, n: number, after: number, values: Vector, coins: Prg): Promise<Dealing> {
  const seeded = Array.from({ length: tolerated(n) }, (_, k) => (after + 1 + k) % n);
  const seeds = seeded.map(() => coins.bytes(32));
  const padded = new BigUint64Array(values.length + PAD);
  padded.set(values);
  padded.set(coins.elements(PAD), values.length);
  const vectors = [padded, ...seeds.map((seed) => new Prg(seed).elements(padded.length))];
  const polynomials = basis([0n, ...seeded.map(point)]);

  const contents = (seat: number) => {
    if (seeded.includes(seat)) return [u8(SEEDED), seeds[seeded.indexOf(seat)]];
    const weights = polynomials.map((polynomial) => evaluate(polynomial, point(seat)));
    return [u8(SPELLED_OUT), new Uint8Array(combine(weights, vectors).buffer)];
  };
  const [parcels, hashes]: Bytes[][] = [[], []];
  for (let seat = 0; seat < n; seat++) {
    parcels.push(join(label(context, seat), coins.bytes(32), ...contents(seat)));
    hashes.push(bulkDigest("parcel", parcels[seat]));
    await pause();
  }

  const head = join(u32(values.length), list(hashes));
  const prints = vectors.map(fingerprint(values.length, new Prg(digest("dealing's weights", head))));
  const coefficient = (power: number) =>
    prints.reduce((sum, print, k) => add(sum, multiply(print, { re: polynomials[k][power], im: 0n })), ZERO);
  const check = polynomials.map((_, power) => coefficient(power));
  return { commitment: join(head, list(check.map(({ re, im }) => join(u64(re), u64(im))))), parcels };
}

const point = (seat: number) => BigInt(seat + 1);

/** Draws a map for vectors of `length` elements and a pad. */
function fingerprint(length: number, prg: Prg): (vector: Vector) => Ext {
  const [blocks, width] = [Math.ceil(length / FINGERPRINT_BLOCK), Math.min(length, FINGERPRINT_BLOCK)];
  const [between, re, im] = [prg.elements(2 * blocks), prg.elements(width), prg.elements(width)];
  return (vector) => {
    let print = { re: vector[length], im: vector[length + 1] };
    for (let k = 0; k < blocks; k++) {
      const block = vector.subarray(k * width, Math.min(length, (k + 1) * width));
      const weight = { re: between[2 * k], im: between[2 * k + 1] };
      print = add(print, multiply({ re: dot(block, re), im: dot(block, im) }, weight));
    }
    return print;
  };
}

/** Lets the browser draw. A timer would be held for a second in a hidden tab. */
function pause(): Promise<void> {
  const { port1, port2 } = new MessageChannel();
  port2.postMessage(null);
  return new Promise((resume) => (port1.onmessage = () => resume(port1.close())));
}
