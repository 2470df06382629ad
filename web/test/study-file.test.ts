// A study's file is read as the command reads it, or refused with the cause.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Refusal } from "../src/pool/trouble.ts";
import { readStudy } from "../src/research/study-file.ts";
import { newImporter } from "./support/reading.ts";

const read = async (text: BlobPart) => (await readStudy(new Blob([text]), newImporter())).study;

test("the example is read whole", async () => {
  const text = readFileSync("../examples/pay-study.toml", "utf8");
  assert.equal((await read(text)).length, text.match(/^\[\[question]]/gm)!.length);
});

test("a file from Notepad reads like a clean one", async () => {
  assert.deepEqual(await read('\ufeff[[question]]\r\nname = "Año"\r\nformula = "a ~ b"\r\n'), [
    { name: "Año", regression: { formula: "a ~ b", filter: null, errors: "classical" } },
  ]);
});

test("a heading's dates may be text or TOML's own", async () => {
  const text = 'saved = [2027-05-20, "2027-08-14"]\nsample = "1/16"\n[[question]]\nname = "A"\nsql = "x"';
  const { heading } = await readStudy(new Blob([text]), newImporter());
  assert.deepEqual(heading, { saved: ["2027-05-20", "2027-08-14"], sample: "1/16" });
});

test("a date that does not exist is refused, and so is a third", async () => {
  for (const heading of [
    "saved = [2027-02-30, 2027-03-20]",
    "saved = [2026-06-01, 2026-06-31]",
    "saved = [2026-06-01, 2026-06-30, 2026-07-04]",
    'saved = ["2027-04-31", "2027-05-20"]',
    'every = "week"\nfrom = 2027-02-29',
  ])
    await assert.rejects(read(`${heading}\n[[question]]\nname = "A"\nsql = "x"`), Refusal, heading);
});

test("nothing in a file is passed over", async () => {
  const one = '[[question]]\nname = "A"\n';
  for (const [text, cause] of [
    ["", /needs a \[\[question]]/],
    ['[question]\nname = "A"', /line 1 .*expected a sequence/],
    [`${one}sql = "x"\n[[questions]]`, /`questions`/],
    [`every = "day"\n${one}sql = "x"`, /`week` or `month`/],
    [`sample = 0.5\n${one}sql = "x"`, /line 1 .*expected a string/],
    [`saved = [2027-05-20T10:00:00, 2027-05-21]\n${one}sql = "x"`, /each date/],
    [`${one}sql = "x"\nevery = "week"`, /line 4 .*`every`/],
    [`${one}sql = SELECT`, /line 3/],
    [`${one}formula = "a ~ b"\nwere = "c"`, /line 4 .*`were`/],
    [`${one}sql = "x"\nwhere = ""`, /either sql/],
    [one, /either sql/],
    [`${one}formula = "a ~ b"\nse = "robust"`, /`classical`, `hc1`, `cluster`/],
    [`${one}sql = 1`, /line 3 .*expected a string/],
    ['[[question]]\nsql = "x"', /missing field `name`/],
    [`${one}sql = "${"x".repeat(17_000)}"`, /16 kB/],
    ["#".repeat(2 << 20), /1 MB/],
    [Uint8Array.of(0xff, 0xfe, 0x23, 0), /UTF-8/],
  ] as const)
    await assert.rejects(read(text), (error) => error instanceof Refusal && cause.test(error.message), String(cause));
});
