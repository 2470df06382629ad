// The page's importer against the command's. `SEED=2 FILES=100000` draws others.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { strToU8, zipSync } from "fflate";
import { openExport } from "../src/trips/export.ts";
import { Unusable, attempt, parseTable } from "../src/trips/table.ts";
import { byCommand, byPage } from "./support/importers.ts";
import { Odd } from "./support/odd.ts";

test("the page and the command give the same trips and reasons, or the same refusal, for random odd files", () => {
  const odd = new Odd(Number(process.env.SEED ?? 1));
  const cases = Array.from({ length: Number(process.env.FILES ?? 6000) }, () => odd.next());
  const outcomes = byCommand(cases);
  const both = cases.map((it, at) => ({ page: byPage(it), command: outcomes[at], ...it }));
  const differing = both.filter(({ page, command }) => !isDeepStrictEqual(page, command));
  for (const { page, command, files } of differing.slice(0, 1)) {
    console.error(`${differing.length} differ, such as`, ...files.map(({ bytes }) => [String(Buffer.from(bytes))]));
    assert.deepEqual(page, command);
  }
  const share = (has: (outcome: any) => unknown) => outcomes.filter(has).length / cases.length;
  const shares = [share((it) => it.trips?.length), share((it) => it.refused), share((it) => it.asks)];
  assert.ok(
    shares[0] > 1 / 3 && Math.min(...shares) > 0.05,
    `${shares} gave trips, were refused, and were asked about`,
  );
});

test("a zip whose checksum is wrong is refused, as the command refuses it", () => {
  const table = "Start,Duration (min),Miles,Pay\n2025-01-07 10:00,30,5,12.00\n";
  const bytes = Buffer.from(zipSync({ "trips.csv": strToU8(table) }, { level: 0 }));
  assert.equal(openExport([{ name: "a.zip", bytes }]).table.rows.length, 1);
  bytes[bytes.indexOf("12.00")] ^= 4;
  assert.throws(() => openExport([{ name: "a.zip", bytes }]), { message: "the zip is damaged" });
});

test("a quote in a note hides no later rows, as it hides none from the command", () => {
  const notes = ['"great" tipper', "none", "none"].map((note, at) => `2025-01-07 1${at}:00,30,5,12.00,${note}`);
  const table = attempt(() => parseTable("notes.csv", ["Start,Minutes,Miles,Pay,Note", ...notes].join("\n")));
  assert.ok(table instanceof Unusable || table.rows.length === 3, "rows are gone, and none is listed as left out");
});
