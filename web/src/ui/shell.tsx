// The frame of every page, and its start.

import { type ComponentType, render } from "preact";
import { useState } from "preact/hooks";
import { Pool } from "../pool/pool.ts";
import { Refusal } from "../pool/trouble.ts";
import { locale, t } from "./language.ts";
import { Languages, preferred, switchTo } from "./languages.tsx";
import { watchLinks } from "./secrets.ts";
import { short } from "./words.ts";
import { Doing, useLoaded } from "./work.tsx";

const pages = () => ({ "./": t("Drivers"), "research.html": t("Researchers"), "status.html": t("Network") });

type Address = keyof ReturnType<typeof pages>;
type Page = ComponentType<{ pool: Pool }>;

/** Only the driver's page is translated. */
export async function start(address: Address, Page: Page) {
  watchLinks();
  if (address === "./") await switchTo(preferred());
  render(<Shell address={address} Page={Page} />, document.body);
}

function Shell({ address, Page }: { address: Address; Page: Page }) {
  const [, redraw] = useState(locale);
  const [liars, setLiars] = useState<string[]>([]);
  const [pool, loading] = useLoaded(async () => {
    if (!isSecureContext) throw new Refusal(t("This page works only at an address that begins with https."));
    const missing = () =>
      Promise.reject(new Refusal(t("The cooperative's charter did not load. Reload the page to try again.")));
    const load = (signal?: AbortSignal) =>
      fetch("charter.json", { cache: "no-cache", signal }).then((reply) => reply.json());
    return new Pool(await load().catch(missing), setLiars, () => load(AbortSignal.timeout(15_000)));
  });
  return (
    <>
      <header>
        <strong>
          <img src="mark.svg" alt="" width="26" height="26" /> Ledgerline
        </strong>
        <nav aria-label={t("Pages")}>
          {Object.entries(pages()).map(([href, page]) => (
            <a href={href} aria-current={href === address ? "page" : undefined}>
              {page}
            </a>
          ))}
        </nav>
        {address === "./" && <Languages onSwitch={() => redraw(locale)} />}
      </header>
      <main>
        <div role="alert">
          {liars.length > 0 && (
            <p class="notice bad">
              {t(
                "The gateway at {0} sent something that the network never signed. This page noticed, and ignored it. Please tell your cooperative: either that gateway lies, or this page is out of date.",
                liars.join(", "),
              )}
            </p>
          )}
        </div>
        {pool ? <Page pool={pool} /> : <Doing work={loading}>{t("Loading…")}</Doing>}
      </main>
      {pool && (
        <footer>
          {t("Cooperative")} <code>{short(pool.charter.network)}</code>. {t("No cookies, and no trackers.")}
        </footer>
      )}
    </>
  );
}
