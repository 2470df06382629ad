// A study's file is read as the command reads it, or refused with the cause.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Refusal } from "../src/pool/trouble.ts";
import { readStudy } from "../src/research/study-file.ts";

const read = (text: BlobPart) => readStudy(new Blob([text]));

test("the example is read whole", async () => {
  const text = readFileSync("../examples/pay-study.toml", "utf8");
  assert.equal((await read(text)).length, text.match(/^\[\[question]]/gm)!.length);
});

test("a file from Notepad reads like a clean one", async () => {
  assert.deepEqual(await read('\ufeff[[question]]\r\nname = "Año"\r\nformula = "a ~ b"\r\n'), [
    { name: "Año", regression: { formula: "a ~ b", filter: null, errors: "classical" } },
  ]);
});

test("nothing in a file is passed over", async () => {
  const one = '[[question]]\nname = "A"\n';
  for (const [text, cause] of [
    ["", /needs a \[\[question]]/],
    ['[question]\nname = "A"', /needs a \[\[question]]/],
    [`${one}sql = "x"\n[[questions]]`, /“questions”/],
    [`${one}sql = SELECT`, /Line 3/],
    [`${one}formula = "a ~ b"\nwere = "c"`, /Question 1 .*“were”/],
    [`${one}sql = "x"\nwhere = ""`, /either sql/],
    [one, /either sql/],
    [`${one}formula = "a ~ b"\nse = "robust"`, /classical, hc1, cluster/],
    [`${one}sql = 1`, /in quotes/],
    ['[[question]]\nsql = "x"', /needs a name/],
    [`${one}sql = "${"x".repeat(17_000)}"`, /16 kB/],
    ["#".repeat(2 << 20), /1 MB/],
    [Uint8Array.of(0xff, 0xfe, 0x23, 0), /UTF-8/],
  ] as const)
    await assert.rejects(read(text), (error) => error instanceof Refusal && cause.test(error.message), String(cause));
});
