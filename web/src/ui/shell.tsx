// The frame of every page, and its start.

import { type ComponentType, render } from "preact";
import { useState } from "preact/hooks";
import { Pool } from "../pool/pool.ts";
import { Refusal } from "../pool/trouble.ts";
import { short } from "./words.ts";
import { Doing, useLoaded } from "./work.tsx";

const PAGES = { Drivers: "./", Researchers: "research.html", Network: "status.html" };

type Page = ComponentType<{ pool: Pool }>;

export function start(name: keyof typeof PAGES, Page: Page) {
  render(<Shell name={name} Page={Page} />, document.body);
}

/** A secret that a link brought. It is taken out of the address bar. */
export function fromLink(name: string): string | undefined {
  const value = new URLSearchParams(location.hash.slice(1)).get(name);
  if (value) history.replaceState(null, "", location.pathname);
  return value ?? undefined;
}

function Shell({ name, Page }: { name: string; Page: Page }) {
  const [liars, setLiars] = useState<string[]>([]);
  const [pool, loading] = useLoaded(async () => {
    if (!isSecureContext) throw new Refusal("This page works only at an address that begins with https.");
    const missing = () =>
      Promise.reject(new Refusal("The cooperative's charter did not load. Reload the page to try again."));
    return new Pool(
      await fetch("charter.json", { cache: "no-cache" })
        .then((reply) => reply.json())
        .catch(missing),
      setLiars,
    );
  });
  return (
    <>
      <header>
        <strong>
          <img src="mark.svg" alt="" width="26" height="26" /> Ledgerline
        </strong>
        <nav aria-label="Pages">
          {Object.entries(PAGES).map(([page, href]) => (
            <a href={href} aria-current={page === name ? "page" : undefined}>
              {page}
            </a>
          ))}
        </nav>
      </header>
      <main>
        <div role="alert">
          {liars.length > 0 && (
            <p class="notice bad">
              The gateway at {liars.join(" and ")} sent something that the network never signed. This page noticed, and
              ignored it. Please tell your cooperative: either that gateway lies, or this page is out of date.
            </p>
          )}
        </div>
        {pool ? <Page pool={pool} /> : <Doing work={loading}>Loading…</Doing>}
      </main>
      {pool && (
        <footer>
          Cooperative <code>{short(pool.charter.network)}</code>. No cookies, and no trackers.
        </footer>
      )}
    </>
  );
}
