// The analyst's key. It signs in this tab, and is forgotten with it.

import { Refusal } from "../pool/trouble.ts";
import { type Bytes, hex, unhex } from "../sharing/borsh.ts";
import { publicKey } from "../sharing/keys.ts";
import { useSecret } from "../ui/secrets.ts";
import { short } from "../ui/words.ts";
import { Doing, useWork } from "../ui/work.tsx";

const KEY = /^[0-9a-f]{64}$/;

export function useKey(): [Bytes | undefined, (key?: string) => void] {
  const [key = "", setKey] = useSecret("key");
  return [KEY.test(key) ? unhex(key) : undefined, setKey];
}

export const KeyHolder = ({ secret, onForget }: { secret: Bytes; onForget(): void }) => (
  <p class="faint">
    You ask as researcher <code>{short(hex(publicKey(secret)))}</code>.{" "}
    <button class="quiet" onClick={onForget}>
      Use another key
    </button>
  </p>
);

export function KeyPicker({ onKey }: { onKey(key: string): void }) {
  const work = useWork();
  const read = (file?: File) =>
    work.start(async () => {
      const key = (await file?.slice(0, 256).text())?.trim() ?? "";
      if (!KEY.test(key)) throw new Refusal("That is not a key file.");
      onKey(key);
    });
  return (
    <section class="card">
      <label>
        Your key, to ask questions
        <input type="file" onChange={(event) => read(event.currentTarget.files?.[0])} />
      </label>
      <Doing work={work} />
      <p class="faint">
        This is the <code>analyst.key</code> that a member group vouched for. It stays in this tab. Without it you can
        still see what a question would cost.
      </p>
    </section>
  );
}
