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

/** A heading as lower-case words: "TripDistance (km)" is "trip distance km". */
export function words(heading: string): string {
  const parted = heading.replace(/([a-z])([A-Z])/g, "$1 $2").toLowerCase();
  return (parted.match(/[a-z0-9à-ž]+|[%$£¥฿₠-₿]/g) ?? []).join(" ");
}

export const slug = (name: string) => (name.toLowerCase().match(/[\p{L}\p{N}]+/gu) ?? []).join("-");

export const says = (heading: string | undefined, what: Saying) => SAYS[what].test(words(heading ?? ""));

export const looks = (cell: string, what: Look) => LOOKS[what].test(cell.toLowerCase());

/** Whether a heading is that of a share or a rate, such as $/mile. */
export const isRate = (heading: string) => says(heading.replaceAll("/", " per "), "rate");

export const namesOtherMoney = (text: string) => OTHER_MONEY.test(words(text));

/** The usual name of a city, a platform, a service or a status: "Chicago, IL" is chicago. */
export function usualName(field: string, text: string): string | undefined {
  const spelt = slug(text);
  return USUAL.find((it) => it.field === field && it.fits.test(spelt))?.name;
}

/** Whether a status says that its trip was completed. A yes or a no answers the heading. */
export function isCompleted(heading: string | undefined, status: string): boolean | undefined {
  if (looks(status, "yes") || looks(status, "no")) return looks(status, "yes") !== says(heading, "undone");
  const name = usualName("status", status);
  return name === undefined ? undefined : name === "completed";
}

/** Whether over half pass. */
export const most = <T>(all: T[], passes: (it: T) => unknown) => 2 * all.filter((it) => passes(it)).length > all.length;
