// What headings and cells look like: crates/trips/src/import/words.rs.

import CELLS from "../../../crates/trips/recipes/cells.json";
import HEADINGS from "../../../crates/trips/recipes/headings.json";
import NAMES from "../../../crates/trips/recipes/names.json";

export type Saying = keyof typeof HEADINGS.says;
export type Look = keyof typeof CELLS.looks;

const compiled = (patterns: Record<string, string>) =>
  Object.fromEntries(Object.entries(patterns).map(([name, text]) => [name, new RegExp(text)]));

const SAYS = compiled(HEADINGS.says);
const LOOKS = compiled(CELLS.looks);
const USUAL = Object.entries(NAMES).flatMap(([field, names]) =>
  names.map(([name, text]) => ({ field, name, fits: new RegExp(`^(${text})$`) })),
);
const OTHER_MONEY = new RegExp(`(^| )(${HEADINGS.other_money})( |$)`);
const CURRENCY = new RegExp(`^(usd|${HEADINGS.other_money})$`);

/** A heading as lower-case words: "TripDistance (km)" is "trip distance km". */
export function words(heading: string): string {
  const parted = heading.replace(/([a-z])([A-Z])/g, "$1 $2").toLowerCase();
  return (parted.match(/[a-z0-9à-ž]+|[%$£¥฿₠-₿]/g) ?? []).join(" ");
}

export const slug = (name: string) => (name.toLowerCase().match(/[\p{L}\p{N}]+/gu) ?? []).join("-");

export const says = (heading: string | undefined, what: Saying) => SAYS[what].test(words(heading ?? ""));

export const looks = (cell: string, what: Look) => LOOKS[what].test(cell.toLowerCase());

/** Whether a cell is a number, or has dollars in it. */
export const isAmount = (cell: string) => (looks(cell, "number") && !looks(cell, "half_day")) || looks(cell, "dollars");

/** Whether a heading is that of a share or a rate, such as $/mile. */
export const isRate = (heading: string) => says(heading.replaceAll("/", " per "), "rate");

/** Whether its cells are the rates, too. Under "Commission (25%)" they are amounts. */
export const isBareRate = (heading: string) => isRate(heading) && !looks(heading, "digit");

export const namesOtherMoney = (text: string) => OTHER_MONEY.test(words(text));

/** The same, where it is hardly by chance. RON is money, but Ron is a name, and so it is in RON'S TRIPS. */
export function speaksOfOtherMoney(text: string): boolean {
  const isShouted = text.includes(" ") && text === text.toUpperCase();
  const isCode = (word: string) => !isShouted && text.includes(word.toUpperCase() + (word.length === 3 ? "" : "$"));
  const isAbbreviation = (word: string) => /^\w{3}$/.test(word) && text.includes(" ") && !text.includes(`(${word})`);
  const isTelling = (word: string, at: number, all: string[]) => {
    const isPlaced = ["in", "en"].includes(all[at - 1]) || all[at + 1]?.startsWith("dollar");
    return isPlaced || isCode(word) || (!looks(word, "everyday_word") && !isAbbreviation(word));
  };
  return OTHER_MONEY.test(words(text).split(" ").filter(isTelling).join(" "));
}

/** The usual name of a city, a platform, a service or a status: "Chicago, IL" is chicago. */
export function usualName(field: string, text: string): string | undefined {
  const spelt = slug(text);
  return USUAL.find((it) => it.field === field && it.fits.test(spelt))?.name;
}

/** Whether a cell is a currency and nothing else. Bob is a name, and BOB is Bolivia's money. */
export function isACurrency(cell: string): boolean {
  const isName = /^[ -~]{1,3}$/.test(cell) && cell !== cell.toUpperCase() && cell !== cell.toLowerCase();
  return !isName && CURRENCY.test(words(cell));
}

/** Whether a heading or a cell speaks of a trip that fell through. */
export const isUndone = (text: string) =>
  looks(text, "undone") || looks(words(text), "undone") || usualName("status", text) === "not-completed";

/** Whether a cell makes statuses of its whole column, whatever the other words. A state that is no place is a trip's. */
export const showsStatuses = (heading: string, cell: string) =>
  (looks(cell, "completed") && !(says(heading, "remarks") && words(cell) === "done")) ||
  (says(heading, "state") && !looks(cell, "region"));

/** Whether a heading is for marking the trips that fell through. */
export const headsUndone = (heading: string) => says(heading, "undone") || isUndone(heading);

/** Whether a trip was completed, by a yes or a no under a heading that is itself a status, such as "Was cancelled?". */
export function answersHeading(heading: string, cell: string): boolean | undefined {
  if (!looks(cell, "yes") && !looks(cell, "no")) return undefined;
  const status = usualName("status", words(heading).replace(/^(is )*(was )*/, ""));
  return status === undefined ? undefined : looks(cell, "yes") === (status === "completed");
}

/** Whether a status says that its trip was completed. Only the driver can say that a yes or a mark does. */
export function isCompleted(heading: string | undefined, status: string): boolean | undefined {
  const answer = answersHeading(heading ?? "", status);
  if (answer === false || (answer && looks(status, "no"))) return answer;
  const name = usualName("status", status);
  return name === undefined ? undefined : name === "completed";
}

/** Whether over half pass. */
export const most = <T>(all: T[], passes: (it: T) => unknown) => 2 * all.filter((it) => passes(it)).length > all.length;
