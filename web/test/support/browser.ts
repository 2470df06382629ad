// Chromium, and what a driver does in it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import type { TestContext } from "node:test";
import axe from "axe-core";
import { type Browser, type BrowserContext, type Page, chromium } from "playwright-core";
import type { Network } from "./network.ts";

export const PHONE = { viewport: { width: 375, height: 720 }, isMobile: true, hasTouch: true };
export const DESKTOP = { viewport: { width: 1100, height: 760 } };

/** For what should take a second or two, on a small and busy machine. */
const DEADLINE_MS = 180_000;

const find = () => execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
const program = () => ({ executablePath: process.env.CHROMIUM ?? find(), timeout: DEADLINE_MS });

export const launch = (): Promise<Browser> => chromium.launch(program());

function firstTab(context: BrowserContext): Promise<Page> {
  context.setDefaultTimeout(DEADLINE_MS);
  context.on("weberror", (failure) => assert.fail(failure.error()));
  return context.newPage();
}

/** A device that has never seen the site. */
export async function device(browser: Browser, kind: typeof DESKTOP, locale = "en-US"): Promise<Page> {
  return firstTab(await browser.newContext({ ...kind, locale, timezoneId: "America/New_York" }));
}

/** A browser of one test's own, which keeps its data in a folder. */
export async function profile(test: TestContext, folder: string, preferences = {}) {
  mkdirSync(`${folder}/Default`, { recursive: true });
  writeFileSync(`${folder}/Default/Preferences`, JSON.stringify(preferences));
  const context = await chromium.launchPersistentContext(folder, {
    ...program(),
    ...PHONE,
    locale: "en-US",
    timezoneId: "America/New_York",
  });
  test.after(() => context.close());
  const session = await context.browser()!.newBrowserCDPSession();
  const kill = async () => {
    const { processInfo } = await session.send("SystemInfo.getProcessInfo");
    // The browser leads a process group of its own.
    process.kill(-processInfo.find(({ type }) => type === "browser")!.id, "SIGKILL");
    await context.waitForEvent("close");
  };
  return { page: await firstTab(context), kill };
}

export const press = (page: Page, name: string | RegExp) => page.getByRole("button", { name }).first().click();
export const see = (page: Page, text: string | RegExp) =>
  page.getByText(text).filter({ visible: true }).first().waitFor();
export const pick = (page: Page, file: string) => page.getByLabel("Your export").setInputFiles(file);

export async function join(page: Page, network: Network) {
  await page.goto(await network.invite());
  await press(page, "Join the pool");
  await press(page, "I have written them down");
}

/** Presses a button, and returns the file that it gives. */
export async function download(page: Page, name: string): Promise<string> {
  const [file] = await Promise.all([page.waitForEvent("download"), press(page, name)]);
  return readFileSync(await file.path(), "utf8");
}

/** Holds the page to axe's rules, light and dark, and to its screen's width. SCREENSHOTS may name a folder for a picture. */
export async function inspect(page: Page, name: string) {
  await page.evaluate(axe.source);
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    const { violations } = await page.evaluate<axe.AxeResults>("axe.run()");
    assert.deepEqual(
      violations.map(({ help, nodes }) => `${name}: ${help}: ${nodes[0].html}`),
      [],
    );
  }
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), page.viewportSize()!.width);
  // Off by default, since no test reads the pictures. Name a folder to look at the pages after changing them. It has no
  // gain to measure, and no journal entry covers it.
  if (process.env.SCREENSHOTS) {
    mkdirSync(process.env.SCREENSHOTS, { recursive: true });
    await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png`, fullPage: true });
  }
}
