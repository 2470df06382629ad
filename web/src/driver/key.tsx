// The driver's key, as words to write down.

import { entropyToMnemonic, mnemonicToEntropy } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { Refusal } from "../pool/trouble.ts";
import { type Bytes, unhex } from "../sharing/borsh.ts";
import { t } from "../ui/language.ts";
import { Arrival, Download } from "../ui/parts.tsx";
import { Doing, useWork } from "../ui/work.tsx";
import type { Own } from "./wallet.ts";

const WORDS = 24;

/** Takes them in any case, and with any numbering. */
export function fromWords(text: string): Bytes {
  const words = text.toLowerCase().match(/[a-z]+/g) ?? [];
  const stranger = words.find((word) => !wordlist.includes(word));
  if (stranger) throw new Refusal(t("“{0}” is not one of the words. Check its spelling.", stranger));
  if (words.length !== WORDS) throw new Refusal(t("A key has {0} words, and these are {1}.", WORDS, words.length));
  try {
    return mnemonicToEntropy(words.join(" "), wordlist);
  } catch {
    throw new Refusal(t("One of the words is wrong, or they are out of order."));
  }
}

export function Key({ wallet, amend }: Own) {
  const work = useWork();
  const words = entropyToMnemonic(unhex(wallet.secret!), wordlist).split(" ");
  const list = (
    <ol class="words" lang="en" translate={false}>
      {words.map((word) => (
        <li>{word}</li>
      ))}
    </ol>
  );
  const purpose = (
    <p>
      {t(
        "They are your key. With them you can carry on from a new phone, and no trip counts twice. Nobody else has them, so nobody can reset them.",
      )}
    </p>
  );
  if (!wallet.backedUp) {
    return (
      <section class="card">
        <Arrival>{t("Write down these {0} words", WORDS)}</Arrival>
        {purpose}
        {list}
        <Doing work={work} />
        <button class="main" onClick={() => work.start(() => amend((kept) => ({ ...kept, backedUp: true })))}>
          {t("I have written them down")}
        </button>
      </section>
    );
  }
  const forget = () =>
    confirm(t("Remove your key and receipts from this device? Only your {0} words can bring the key back.", WORDS)) &&
    work.start(() => amend(() => ({})));
  return (
    <>
      <section class="card">
        <h2>{t("Your {0} words", WORDS)}</h2>
        {purpose}
        <details>
          <summary>{t("Show the words")}</summary>
          {list}
        </details>
      </section>
      <section class="card">
        <h2>{t("On other devices")}</h2>
        <p>{t("The key file is for “ledgerline contribute --key”. Keep it as private as the words.")}</p>
        <div class="row">
          <Download name="driver.key" text={() => `${wallet.secret}\n${wallet.enrolment}\n`}>
            {t("Download the key file")}
          </Download>
          <button onClick={forget}>{t("Remove from this device")}</button>
        </div>
        <Doing work={work} />
      </section>
    </>
  );
}
