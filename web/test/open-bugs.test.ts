// The README's known issues. Each test passes for as long as its assertion fails.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Terms, portion } from "../src/saving/draft.ts";

const vectors = JSON.parse(readFileSync(new URL("../vectors.json", import.meta.url), "utf8"));

test("K61: a long file is one upload, and so is saved whole or not at all", () => {
  const trips = Array.from({ length: 100 }, () => ({ city: vectors.terms.cities[0] }));
  const sent = portion(vectors.terms as Terms, trips as Parameters<typeof portion>[1]);
  assert.throws(() => assert.equal(sent.length, trips.length, "it is saved in parts"), /it is saved in parts/);
});
