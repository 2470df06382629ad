// The command's own importer, built for WebAssembly. crates/importer-wasm says how it is called.

import type { Form } from "./form.ts";
import type { Said } from "./said.ts";

export interface Picked {
  name: string;
  bytes: Uint8Array;
}

/** The names that a trip may have. */
export interface Lists {
  cities: string[];
  platforms: string[];
}

/** A file as it was written: the lines above its headings, and the number and the filled cells of each row. */
export interface Contents {
  titles: string[];
  rows: [row: number, cells: unknown][];
}

export interface Export {
  headings: string[];
  /** The one that was chosen, of a workbook's several. */
  sheet?: string;
  contents(): Contents;
  read(said: Said, lists: Lists): Form;
}

/** Its message is the importer's, in English. */
export class Unusable extends Error {}

/** The module has trapped, as it does when memory runs out. That instance can never be used again. */
export const isTrap = (why: unknown) => why instanceof WebAssembly.RuntimeError || why instanceof RangeError;

/** Verdicts on rows take a few readings, which are not made again at each tick. */
const MOST_FORMS = 6;

interface Exports {
  memory: WebAssembly.Memory;
  room(bytes: number): number;
  respond(jsonBytes: number): number;
  response(): number;
}

/** The reader of workbooks links bindings to JavaScript, which nothing calls. So the importer reaches nothing outside itself. */
export function importsOf(module: WebAssembly.Module): WebAssembly.Imports {
  const imports: WebAssembly.Imports = {};
  for (const { module: from, name } of WebAssembly.Module.imports(module)) {
    (imports[from] ??= {})[name] = () => {
      throw new Error(`the importer called ${name}`);
    };
  }
  return imports;
}

/** An instance holds the export that it opened last. It returns the names of a workbook's sheets if one must be chosen. */
export function openExport(instance: WebAssembly.Instance, picked: Picked[], sheet?: string): Export | string[] {
  const exports = instance.exports as unknown as Exports;
  const files = picked.map(({ name, bytes }) => [name, bytes.length]);
  const { headings, sheets } = call(exports, { open: { files, sheet } }, picked);
  if (sheets) return sheets;
  const latest = new Map<string, Form>();
  const read: Export["read"] = (said, { cities, platforms }) => {
    const key = JSON.stringify([said, cities, platforms]);
    const request = { read: { said, cities, platforms, now_s: Math.floor(Date.now() / 1000) } };
    if (!latest.has(key)) latest.set(key, call(exports, request).form);
    if (latest.size > MOST_FORMS) latest.delete([...latest.keys()][0]);
    return latest.get(key)!;
  };
  return { headings, sheet, contents: () => call(exports, { contents: {} }).contents, read };
}

/** A study's file, as `ledgerline study` reads it. */
export const parseStudy = <T>(instance: WebAssembly.Instance, text: string): T =>
  call(instance.exports as unknown as Exports, { study: { text, today: Math.floor(Date.now() / 86_400_000) } }).study;

function call({ memory, room, respond, response }: Exports, request: object, files: Picked[] = []) {
  const json = new TextEncoder().encode(JSON.stringify(request));
  const parts = [json, ...files.map(({ bytes }) => bytes)];
  // Addresses come as signed numbers.
  let at = room(parts.reduce((sum, part) => sum + part.length, 0)) >>> 0;
  for (const part of parts) {
    new Uint8Array(memory.buffer).set(part, at);
    at += part.length;
  }
  const length = respond(json.length);
  const answer = JSON.parse(new TextDecoder().decode(new Uint8Array(memory.buffer, response() >>> 0, length)));
  if (answer.refused) throw new Unusable(answer.refused);
  return answer;
}
