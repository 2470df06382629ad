// The importer in WebAssembly, where addresses have 32 bits and there is no system, on each kind of file that it opens.

import assert from "node:assert/strict";
import { test } from "node:test";
import { zipSync } from "fflate";
import type { Picked } from "../src/trips/importer.ts";
import { cases } from "./support/cases.ts";
import { newImporter, open, schema } from "./support/reading.ts";

const zip = (files: Picked[]) => [
  { name: "export.zip", bytes: zipSync(Object.fromEntries(files.map(({ name, bytes }) => [name, bytes]))) },
];

test("the page gets the command's trips from each file that has any", () => {
  const importer = newImporter();
  const read = cases.filter((it) => it.files && it.trips?.length > 0);
  for (const { about, picked, zipped, sheet, said, trips, payments = null } of read) {
    const form = open(zipped ? zip(picked) : picked, sheet, importer).read(said, schema);
    const stored = form.trips.map((trip) => Object.fromEntries(Object.entries(trip).filter(([it]) => it in trips[0])));
    assert.deepEqual([stored, form.payments], [trips, payments], about);
  }
  assert.ok(read.length > 30);
});

test("a zip that is cut short, or unpacks to too much, is refused", () => {
  const [{ name, bytes }] = zip([{ name: "trips.csv", bytes: new Uint8Array(101 << 20).fill(32) }]);
  assert.throws(() => open([{ name, bytes }]), /over 100 MB/);
  assert.throws(() => open([{ name, bytes: bytes.subarray(0, 1000) }]), /damaged/);
});

test("so is a workbook that unpacks to too much", () => {
  assert.throws(() => open(zip([{ name: "xl/workbook.xml", bytes: new Uint8Array(33 << 20).fill(32) }])), /over 32 MB/);
});

test("so is a zip whose checksum is wrong", () => {
  const table = Buffer.from("Start,Duration (min),Miles,Pay\n2025-01-07 10:00,30,5,12.00\n");
  const bytes = Buffer.from(zipSync({ "trips.csv": table }, { level: 0 }));
  assert.equal(open([{ name: "a.zip", bytes }]).headings.length, 4);
  bytes[bytes.indexOf("12.00")] ^= 4;
  assert.throws(() => open([{ name: "a.zip", bytes }]), { message: "the zip is damaged" });
});
