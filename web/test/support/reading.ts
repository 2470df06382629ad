// Reading files as the driver's page does, without the page.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import expected from "../../../crates/trips/tests/exports/expected.json";
import { type Export, type Picked, importsOf, openExport } from "../../src/trips/importer.ts";

const { cities, platforms } = expected;

export const schema = { cities, platforms };

const module = new WebAssembly.Module(readFileSync("importer.wasm"));

export const newImporter = () => new WebAssembly.Instance(module, importsOf(module));

export function open(picked: Picked[], sheet?: string, importer = newImporter()): Export {
  const opened = openExport(importer, picked, sheet);
  assert.ok(!Array.isArray(opened), "a sheet must be chosen");
  return opened;
}

export const notes = (...lines: string[]) => open([{ name: "notes.csv", bytes: Buffer.from(lines.join("\n")) }]);
