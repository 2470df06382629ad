// What a spreadsheet is given.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Cell, csv } from "../src/ui/csv.ts";
import { decimal } from "../src/ui/numbers.ts";

const written = (cell: Cell) => csv(["k"], [[cell]]).replace(/^\ufeff?k\n|\n$/g, "");

test("text that would be run, or read as a number, a date or a time, is marked as text", () => {
  const formulas = ["=A1", " =A1", "+x", "-x", "@SUM(A1)", "\tx", "＝A1", "-1/2", "=a\nb"];
  const others = ["5-6", "24/7", "007", "1e5", "Mar 5", "10:30", "5 pm", "15%", "$5", "(5)"];
  for (const text of [...formulas, ...others]) assert.equal(written(text).replaceAll('"', ""), `'${text}`);
});

test("other text stays as it is", () => {
  const texts = ["new-york", "(Intercept)", "factor(hour)5", "under 5 km", "2024-01-31", "May", "[100]"];
  assert.deepEqual(texts.map(written), texts);
});

test("no reader splits a cell, or passes over a row", () =>
  assert.deepEqual(["a;=b", null].map(written), ['"a;=b"', '""']));

test("a number is a decimal, and a whole one keeps every digit", () =>
  assert.deepEqual(["11/1", "-1/4", "24039728058200400359/1", -2.5e-9].map(decimal).map(written), [
    "11",
    "-0.25",
    "24039728058200400359",
    "-2.5e-9",
  ]));
