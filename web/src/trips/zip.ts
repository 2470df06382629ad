// The files in a zip.

import { type UnzipFileFilter, unzipSync } from "fflate";

export const startsWith = (bytes: Uint8Array, mark: string) =>
  String.fromCharCode(...bytes.subarray(0, mark.length)) === mark;

export const isZip = (bytes: Uint8Array) => startsWith(bytes, "PK\x03\x04");

/** A damaged zip has none. */
export function namesIn(zip: Uint8Array): string[] {
  const names: string[] = [];
  try {
    unzipSync(zip, { filter: ({ name }) => (names.push(name), false) });
    return names;
  } catch {
    return [];
  }
}

/** Those that pass the filter. It throws if they are damaged. */
export function entries(zip: Uint8Array, filter: UnzipFileFilter) {
  const files = Object.entries(unzipSync(zip, { filter })).map(([name, bytes]) => ({ name, bytes }));
  const listed = listedChecksums(zip);
  if (files.some(({ bytes }) => !listed.has(crc32(bytes)))) throw new Error("a wrong checksum");
  return files;
}

/** What the entries of a zip's directory give as their files' checksums. The unzipper does not look at them. */
function listedChecksums(zip: Uint8Array): Set<number> {
  const [view, found] = [new DataView(zip.buffer, zip.byteOffset, zip.length), new Set<number>()];
  for (let at = zip.indexOf(0x50); at >= 0 && at + 20 <= zip.length; at = zip.indexOf(0x50, at + 1)) {
    if (view.getUint32(at) === 0x504b0102) found.add(view.getInt32(at + 16, true));
  }
  return found;
}

const CRC_OF_BYTE = Int32Array.from({ length: 256 }, (_, crc) => {
  for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  return crc;
});

const crc32 = (bytes: Uint8Array) => ~bytes.reduce((crc, byte) => (crc >>> 8) ^ CRC_OF_BYTE[(crc ^ byte) & 0xff], -1);
