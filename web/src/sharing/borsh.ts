// The few forms of borsh that the page writes and reads. A structure is its fields, one after another.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export { bytesToHex as hex, hexToBytes as unhex, concatBytes as join } from "@noble/hashes/utils.js";

export type Bytes = Uint8Array;

export const u8 = (value: number): Bytes => Uint8Array.of(value);

export function u32(value: number): Bytes {
  const bytes = new Uint8Array(4);
  new DataView(bytes.buffer).setUint32(0, value, true);
  return bytes;
}

export function u64(value: number | bigint): Bytes {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, BigInt(value), true);
  return bytes;
}

export const blob = (bytes: Bytes): Bytes => concatBytes(u32(bytes.length), bytes);
export const text = (value: string): Bytes => blob(utf8ToBytes(value));
export const list = (items: Bytes[]): Bytes => concatBytes(u32(items.length), ...items);

export const option = <T>(value: T | null, write: (value: T) => Bytes): Bytes =>
  value === null ? u8(0) : concatBytes(u8(1), write(value));

/** Reads fields in order, and throws when the bytes run out. */
export class Reader {
  constructor(public rest: Bytes) {}

  bytes(length: number): Bytes {
    if (length > this.rest.length) throw new RangeError("the message ends too soon");
    const taken = this.rest.slice(0, length);
    this.rest = this.rest.subarray(length);
    return taken;
  }

  flag = () => this.bytes(1)[0] === 1;
  u32 = () => new DataView(this.bytes(4).buffer).getUint32(0, true);
  u64 = () => new DataView(this.bytes(8).buffer).getBigUint64(0, true);
  count = () => Number(this.u64());
  text = () => new TextDecoder().decode(this.bytes(this.u32()));
  list = <T>(item: () => T): T[] => Array.from({ length: this.u32() }, item);
}
