// One driver joins on a phone, answers the page's questions and sends a file. It prints how many trips the page says
// are saved. `checks/exports` runs it.

import { PHONE, device, launch, pick, press, see } from "./browser.ts";

const [link, file, choices] = process.argv.slice(2);
const browser = await launch();
try {
  const page = await device(browser, PHONE);
  await page.goto(link);
  await press(page, "Join the pool");
  await press(page, "I have written them down");
  await pick(page, file);
  await see(page, "Read as");
  // One answer may raise a question, or settle it: a city gives the currency and the time zone.
  for (const [label, value] of [...JSON.parse(choices), ...JSON.parse(choices)]) {
    const question = page.getByRole("combobox", { name: new RegExp(label) });
    if (await question.isVisible()) await question.selectOption(value);
  }
  if (await page.getByRole("button", { name: "That is right" }).isVisible()) await press(page, "That is right");
  await press(page, /^Contribute \d/);
  const saved = await page.getByRole("heading", { name: /^\d+ trips saved$/ }).textContent();
  process.stdout.write(saved!.split(" ")[0]);
} finally {
  await browser.close();
}
