// Every language's file has every text of the pages, and no other.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { reworded, speak, t } from "../src/ui/language.ts";

/** Where texts are written, and how they are marked there. */
const SOURCES: [string, RegExp][] = [
  ["src", /\bt\(\s*(?:"([^"]+)"|'([^']+)')/g],
  ["../crates/trips/recipes", /(?:^  "name"|"note"|"otherwise"): "([^"]+)"/gm],
  ["../crates/cli/src/web", /Problem::refused\("([^"]+)"/g],
];

const filesIn = (folder: string) =>
  (readdirSync(folder, { recursive: true }) as string[])
    .filter((file) => file.includes("."))
    .map((file) => readFileSync(`${folder}/${file}`, "utf8"));

const english = new Set(
  SOURCES.flatMap(([folder, mark]) =>
    filesIn(folder)
      .flatMap((text) => [...text.matchAll(mark)])
      .map(([, double, single]) => double ?? single),
  ),
);

/** Comments and patterns, and what only the command says or a programmer reads, are passed over. The rest is a text. */
const RUST = /\/\/.*|r#".*?"#|\br"[^"]*"|'\\?.'|(?:expect\(|reason = )"[^"]*"|"((?:[^"\\]|\\[^])*)"/g;
/** The page asks where the command says these. */
const COMMANDS_OWN = [
  /^the (unit|service) of |^the time zone( \(|$)|\((yes or no|AM or PM)\)$/,
  /^it does not give |^it is not known (what to do|which sheet|whether some rows)|rows would be left out|^some rows need/,
  /^a trip has no field|is not an amount that columns|^start start_utc/,
];

/** The importer's sentences, with their values numbered. */
const messages = new Set(
  [...filesIn("../crates/trips/src/import"), ...filesIn("../crates/trips/src/text")]
    .flatMap((source) => [...source.matchAll(RUST)].flatMap(([, text]) => text?.replace(/\\\n\s*|\\(")/g, "$1") ?? []))
    .map((text) => text.split(/\{[^}]*\}/).reduce((whole, part, at) => `${whole}{${at - 1}}${part}`))
    .filter((text) => /\b[a-z]+ [a-z]+\b/.test(text) && text.split(" ").length > 2)
    .filter((text) => !COMMANDS_OWN.some((it) => it.test(text))),
);

const values = (text: string) => [...new Set(text.match(/\{\d\}/g))].sort();

for (const file of readdirSync("languages")) {
  test(`${file} has each text, with the same values in it`, () => {
    const { texts, importer } = JSON.parse(readFileSync(`languages/${file}`, "utf8"));
    for (const [wanted, given] of [
      [english, texts],
      [messages, importer],
    ]) {
      const missing = [...wanted].filter((text) => !given[text]);
      const unused = Object.keys(given).filter((text) => !wanted.has(text));
      assert.deepEqual({ missing, unused }, { missing: [], unused: [] });
      for (const text of wanted) assert.deepEqual(values(given[text]), values(text), text);
    }
  });
}

test("the importer's messages are translated, and the driver's own words in them are not", () => {
  const { texts, importer } = JSON.parse(readFileSync("languages/es-US.json", "utf8"));
  speak("es-US", texts, importer);
  const filled = (template: string) => template.replace(/\{(\d)\}/g, "<$1 $$&>");
  for (const message of messages) assert.equal(reworded(filled(message)), filled(importer[message]));
  const notNumber = importer['"{0}" is not a number of zero or more'];
  assert.equal(
    reworded('Tip: cash: "it is empty" is not a number of zero or more'),
    `Tip: cash: ${notNumber.replace("{0}", "it is empty")}`,
  );
});

test("a language may have more plural forms than English", () => {
  speak("pl", { "{0} {0|trip|trips}": "{0} {0|kurs|kursy|kursów}" });
  assert.deepEqual(
    [1, 3, 5].map((count) => t("{0} {0|trip|trips}", count)),
    ["1 kurs", "3 kursy", "5 kursów"],
  );
});
