// Every language's file has every text of the pages, and no other.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { speak, t } from "../src/ui/language.ts";

/** Where texts are written, and how they are marked there. */
const SOURCES: [string, RegExp][] = [
  ["src", /\bt\(\s*(?:"([^"]+)"|'([^']+)')/g],
  ["../crates/trips/recipes", /(?:^  "name"|"note"|"otherwise"): "([^"]+)"/gm],
  ["../crates/cli/src/web", /Problem::refused\("([^"]+)"/g],
];

const english = new Set(
  SOURCES.flatMap(([folder, mark]) =>
    (readdirSync(folder, { recursive: true }) as string[])
      .filter((file) => file.includes("."))
      .flatMap((file) => [...readFileSync(`${folder}/${file}`, "utf8").matchAll(mark)])
      .map(([, double, single]) => double ?? single),
  ),
);

const values = (text: string) => [...new Set(text.match(/\{\d\}/g))].sort();

for (const file of readdirSync("languages")) {
  test(`${file} has each text, with the same values in it`, () => {
    const { texts } = JSON.parse(readFileSync(`languages/${file}`, "utf8"));
    const missing = [...english].filter((text) => !texts[text]);
    const unused = Object.keys(texts).filter((text) => !english.has(text));
    assert.deepEqual({ missing, unused }, { missing: [], unused: [] });
    for (const text of english) assert.deepEqual(values(texts[text]), values(text), text);
  });
}

test("a language may have more plural forms than English", () => {
  speak("pl", { "{0} {0|trip|trips}": "{0} {0|kurs|kursy|kursów}" });
  assert.deepEqual(
    [1, 3, 5].map((count) => t("{0} {0|trip|trips}", count)),
    ["1 kurs", "3 kursy", "5 kursów"],
  );
});
