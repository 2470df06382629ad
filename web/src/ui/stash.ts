// Small things that a page can do without. Where site data is blocked, merely naming a storage throws.

import { useState } from "preact/hooks";

type Area = "localStorage" | "sessionStorage";

export function stashed(area: Area, name: string): string | undefined {
  try {
    return window[area].getItem(name) ?? undefined;
  } catch {
    return undefined;
  }
}

/** With no value, it forgets. */
export function stash(area: Area, name: string, value?: string) {
  try {
    if (value === undefined) window[area].removeItem(name);
    else window[area].setItem(name, value);
  } catch {
    // It then lasts only until the page is reloaded.
  }
}

/** State that outlasts a reload, and goes with the tab. */
export function useStashed<T>(name: string, initial: T): [T, (value: T) => void] {
  const [value, setValue] = useState<T>(() => JSON.parse(stashed("sessionStorage", name) ?? "null") ?? initial);
  const keep = (next: T) => {
    stash("sessionStorage", name, JSON.stringify(next));
    setValue(next);
  };
  return [value, keep];
}
