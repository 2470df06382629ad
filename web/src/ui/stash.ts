// Small things that a page can do without. Where site data is blocked, merely naming a storage throws.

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
