// The driver's key, as words to write down.

import { entropyToMnemonic, mnemonicToEntropy } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { Refusal } from "../pool/trouble.ts";
import { type Bytes, unhex } from "../sharing/borsh.ts";
import { Arrival, Download } from "../ui/parts.tsx";
import type { Own } from "./wallet.ts";

const WORDS = 24;

/** Takes them in any case, and with any numbering. */
export function fromWords(text: string): Bytes {
  const words = text.toLowerCase().match(/[a-z]+/g) ?? [];
  const stranger = words.find((word) => !wordlist.includes(word));
  if (stranger) throw new Refusal(`“${stranger}” is not one of the words. Check its spelling.`);
  if (words.length !== WORDS) throw new Refusal(`A key has ${WORDS} words, and these are ${words.length}.`);
  try {
    return mnemonicToEntropy(words.join(" "), wordlist);
  } catch {
    throw new Refusal("One of the words is wrong, or they are out of order.");
  }
}

export function Key({ wallet, amend }: Own) {
  const words = entropyToMnemonic(unhex(wallet.secret!), wordlist).split(" ");
  const list = (
    <ol class="words" translate={false}>
      {words.map((word) => (
        <li>{word}</li>
      ))}
    </ol>
  );
  const purpose = (
    <p>
      They are your key. With them you can carry on from a new phone, and no trip counts twice. Nobody else has them, so
      nobody can reset them.
    </p>
  );
  if (!wallet.backedUp) {
    return (
      <section class="card">
        <Arrival>Write down these {WORDS} words</Arrival>
        {purpose}
        {list}
        <button class="main" onClick={() => amend((kept) => ({ ...kept, backedUp: true }))}>
          I have written them down
        </button>
      </section>
    );
  }
  const forget = () =>
    confirm(`Remove your key and receipts from this device? Only your ${WORDS} words can bring the key back.`) &&
    amend(() => ({}));
  return (
    <>
      <section class="card">
        <h2>Your {WORDS} words</h2>
        {purpose}
        <details>
          <summary>Show the words</summary>
          {list}
        </details>
      </section>
      <section class="card">
        <h2>On other devices</h2>
        <p>
          The key file is for <code>ledgerline contribute --key</code>. Keep it as private as the words.
        </p>
        <div class="row">
          <Download name="driver.key" text={() => `${wallet.secret}\n${wallet.enrolment}\n`}>
            Download the key file
          </Download>
          <button onClick={forget}>Remove from this device</button>
        </div>
      </section>
    </>
  );
}
