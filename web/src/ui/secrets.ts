// Secrets that a link brings after its `#`. They leave the address bar at once, and are forgotten with the tab.

import { useEffect, useState } from "preact/hooks";
import { stash, stashed } from "./stash.ts";

/** The name that each is kept under, by its name in a link. */
const NAMES = { key: "ledgerline analyst", invitation: "ledgerline invitation" };

const held = new Map<string, string | undefined>();

function hold(name: string, value?: string) {
  held.set(name, value);
  stash("sessionStorage", name, value);
}

/** A link to the page that is open already does not load it again, so this goes on watching. */
export function watchLinks() {
  const take = () => {
    const link = new URLSearchParams(location.hash.slice(1));
    for (const [field, name] of Object.entries(NAMES).filter(([field]) => link.has(field))) {
      hold(name, link.get(field)!);
      history.replaceState(null, "", location.pathname + location.search);
    }
  };
  take();
  addEventListener("hashchange", take);
}

export function useSecret(field: keyof typeof NAMES): [string | undefined, (value?: string) => void] {
  const name = NAMES[field];
  const latest = () => held.get(name) ?? stashed("sessionStorage", name);
  const [secret, setSecret] = useState(latest);
  const refresh = () => setSecret(latest());
  useEffect(() => {
    refresh();
    addEventListener("hashchange", refresh);
    return () => removeEventListener("hashchange", refresh);
  }, []);
  const replace = (value?: string) => {
    hold(name, value);
    refresh();
  };
  return [secret, replace];
}
