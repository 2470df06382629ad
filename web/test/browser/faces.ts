// One job's answer, as the command, `verify`, Python and the page give it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { Locator } from "playwright-core";
import { command, python } from "../support/analysts.ts";
import { press } from "../support/browser.ts";
import { type Stage, researcher } from "./stage.ts";

const FIELDS =
  "job version since interim excluded held_out columns key_columns rows withheld withheld_values n coef se " +
  "types units audited r2 aliased rounded coef_bound se_bound cells absent references cov";
const CAVEATS = {
  few: /too few drivers(:| have)/,
  old: /too few new drivers(:| have)/,
  small: /small city is shown only in weekly editions/,
  partlySmall: /Trips in small cities made no driver count/,
  heldOut: /sixteen/,
  excluded: /uploads that are excluded|What is excluded/,
  interim: /This is an interim answer/,
};

export async function files(place: Locator, name: RegExp) {
  const found = [];
  for (const button of await place.getByRole("button", { name }).all()) {
    const [file] = await Promise.all([place.page().waitForEvent("download"), button.click()]);
    found.push({ name: file.suggestedFilename(), text: readFileSync(await file.path(), "utf8") });
  }
  return found;
}

async function cardOf(stage: Stage, job: string): Promise<Locator> {
  const page = await researcher(stage);
  await press(page, "Earlier questions");
  const card = page.locator("article", { hasText: job });
  await card.getByText("What it found").evaluate((summary) => ((summary.parentNode as HTMLDetailsElement).open = true));
  await card.getByText("This page has checked").waitFor();
  return card;
}

async function printed(stage: Stage, ...words: string[]) {
  const lines = (await command(stage.network, "--json", ...words)).text.trim().split("\n");
  const answers = lines.map((line) => JSON.parse(line)).filter(({ event }) => ["done", "verified"].includes(event));
  return { answers, text: (await command(stage.network, ...words)).text };
}

/** Holds all four to the same fields, and to just these caveats in words. Python lists no interim job. */
export async function agreed(stage: Stage, job: string, ...caveats: (keyof typeof CAVEATS)[]) {
  const exhibit = `${stage.network.dir}/${job}.exhibit`;
  await stage.network.run("export", job, "--out", exhibit);
  const card = await cardOf(stage, job);
  const result = await printed(stage, "result", job);
  const faces: Record<string, typeof result> = {
    result,
    verify: await printed(stage, "verify", exhibit),
    page: { answers: (await files(card, /JSON/)).map(({ text }) => JSON.parse(text)), text: await card.innerText() },
    ...(!caveats.includes("interim") && { python: await python(stage.network, "result", job) }),
  };
  const fields = (answer: Record<string, unknown>) => FIELDS.split(" ").map((name) => [name, answer[name] ?? null]);
  assert.ok(result.answers.length > 0);
  for (const [face, { answers, text }] of Object.entries(faces)) {
    const said = Object.entries(CAVEATS).flatMap(([name, words]) => (words.test(text) ? [name] : []));
    assert.deepEqual([face, said, answers.map(fields)], [face, caveats, result.answers.map(fields)]);
  }
  return { faces, card };
}
