// Choosing the page's language.

import { locale, speak, t } from "./language.ts";
import { stash, stashed } from "./stash.ts";

/** Each language's own name, by its tag. The build lists the files of web/languages here. */
declare const LANGUAGES: Record<string, string>;

const ENGLISH = "en-US";
const CHOSEN = "ledgerline language";

/** The one that was chosen on this device, or else the browser's first that there is a file for. */
export function preferred(): string {
  const wishes = [stashed("localStorage", CHOSEN) ?? "", ...navigator.languages];
  const offered = (wish: string) => Object.keys(LANGUAGES).find((tag) => tag.split("-")[0] === wish.split("-")[0]);
  return wishes.map(offered).find(Boolean) ?? ENGLISH;
}

/** The page stays as it is if the file does not come. */
export async function switchTo(tag: string) {
  const fetched = () => fetch(`${tag}.json`).then((reply) => reply.json());
  const file = tag === ENGLISH ? { texts: {} } : await fetched().catch(() => undefined);
  if (!file) return;
  speak(tag, file.texts, file.importer);
  document.documentElement.lang = tag;
  document.title = `Ledgerline: ${t("pool your pay, and keep it private")}`;
}

export function Languages({ onSwitch }: { onSwitch(): void }) {
  const choose = (tag: string) => {
    stash("localStorage", CHOSEN, tag);
    switchTo(tag).then(onSwitch);
  };
  return (
    <select
      class="quiet"
      aria-label={t("Language")}
      value={locale}
      onChange={(event) => choose(event.currentTarget.value)}
    >
      {Object.entries(LANGUAGES).map(([tag, name]) => (
        <option value={tag} lang={tag}>
          {name}
        </option>
      ))}
    </select>
  );
}
