// Numbers and names, as people read them.

export const whole = (number: number) => number.toLocaleString("en-US");
export const counted = (number: number, noun: string) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;
export const money = (cents: number) => (cents / 100).toLocaleString("en-US", { style: "currency", currency: "USD" });
export const moment = (ms: number) => new Date(ms).toLocaleString("en-US", { dateStyle: "medium", timeStyle: "short" });
export const short = (name: string) => name.slice(0, 12);

/** A slug such as new-york. */
export const titled = (slug: string) =>
  slug.replaceAll("-", " ").replace(/(^| )\p{L}/gu, (first) => first.toUpperCase());
