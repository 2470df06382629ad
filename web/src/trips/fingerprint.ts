// Knowing a file again by what it says, with none of its text kept.

import { hex, text } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import type { Export } from "./importer.ts";

export const digestOf = (what: unknown) => hex(digest("layout", text(JSON.stringify(what)))).slice(0, 16);

export interface Fingerprint {
  /** Of the headings. */
  layout: string;
  /** Of the sheet's name and the lines above the headings, which may speak of an app, a city or a unit. */
  caption: string;
  /** A key for each row, by its number. It stays the same wherever the row moves. */
  keys: Map<number, string>;
}

const known = new WeakMap<Export, Fingerprint>();

export function fingerprintOf(opened: Export): Fingerprint {
  if (!known.has(opened)) {
    const { titles, rows } = opened.contents();
    const caption = digestOf([opened.sheet, titles]);
    known.set(opened, { layout: digestOf(opened.headings), caption, keys: keysOf(rows) });
  }
  return known.get(opened)!;
}

/** Equal rows are told apart by their order. Once another joins them, none is known, since any could be the new one. */
function keysOf(rows: [number, unknown][]): Map<number, string> {
  const equals = new Map<string, number[]>();
  for (const [row, cells] of rows) {
    const text = JSON.stringify(cells);
    (equals.get(text) ?? equals.set(text, []).get(text)!).push(row);
  }
  const keys = new Map<number, string>();
  for (const [text, all] of equals) all.forEach((row, nth) => keys.set(row, digestOf([text, nth, all.length])));
  return keys;
}
