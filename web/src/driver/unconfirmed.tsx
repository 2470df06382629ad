// Uploads whose sending was stopped, by the driver or with the page. Shares that have left cannot be called back, so the
// trips may be saved all the same. The driver is told either way, and gets the receipt.

import { useState } from "preact/hooks";
import { backoff, sleep } from "../pool/trouble.ts";
import { Courier, type Drafted, type Receipt } from "../saving/courier.ts";
import { t } from "../ui/language.ts";
import { useLoaded } from "../ui/work.tsx";
import { type Wallet, transact, withReceipt } from "./store.ts";
import { type Amend, type Own, driverOf } from "./wallet.ts";

const FIRST_PAUSE_MS = 500;
const LONGEST_PAUSE_MS = 60_000;

/** Keeps note of a sending, which may be stopped before it makes an upload. Returns what takes the note away. */
export async function begin(amend: Amend, ended: Promise<unknown>): Promise<(wallet: Wallet) => Wallet> {
  const begun = crypto.randomUUID();
  navigator.locks.request(begun, () => ended);
  await amend((kept) => ({ ...kept, begun, stopped: undefined })).catch(() => {});
  return (kept) => (kept.begun === begun ? { ...kept, begun: undefined } : kept);
}

/** Keeps note of an upload. Until its sending has `ended`, or its tab is gone, a lock tells every tab to leave it alone. */
export function note(amend: Amend, drafted: Drafted, ended: Promise<unknown>): Promise<void> {
  navigator.locks.request(drafted.nonce, () => ended);
  return amend((kept) => ({ ...kept, unconfirmed: [...(kept.unconfirmed ?? []), drafted] }));
}

/** Puts any receipt in the place of the notes of some uploads. */
export function settled(wallet: Wallet, nonces: string[], receipt?: Receipt): Wallet {
  const rest = { ...wallet, unconfirmed: wallet.unconfirmed?.filter(({ nonce }) => !nonces.includes(nonce)) };
  return receipt ? withReceipt(rest, receipt) : rest;
}

/** Parts are found saved one after another, and by every open tab. */
function withOutcome(wallet: Wallet, receipt?: Receipt): Wallet {
  const last = wallet.unconfirmed?.find(({ nonce }) => nonce === receipt?.uploads.at(-1)?.nonce);
  if (!receipt || !last) return wallet;
  const saved = (wallet.stopped?.saved ?? 0) + receipt.trips;
  return { ...wallet, stopped: { saved, unsaved: last.later ?? 0, position: receipt.position } };
}

const noncesOf = ({ unconfirmed = [] }: Wallet) => unconfirmed.map(({ nonce }) => nonce).join();

export function Unconfirmed({ pool, wallet, amend }: Own) {
  const { unconfirmed = [] } = wallet;
  const nonces = noncesOf(wallet);
  const [news, setNews] = useState<{ of: string; is: "asking" | "unsaved" }>();
  // It is old news once more has been saved.
  const found = wallet.receipts?.some((it) => it.position > (wallet.stopped?.position ?? 0))
    ? undefined
    : wallet.stopped;
  const [isAbandoned] = useLoaded(async ({ signal }) => {
    if (!wallet.begun) return false;
    await navigator.locks.request(wallet.begun, { signal }, () => {});
    return (await transact(pool.charter.network)).begun === wallet.begun;
  }, wallet.begun);
  const [dismissed, setDismissed] = useState<string>();
  const [, work] = useLoaded(async (watch) => {
    if (unconfirmed.length === 0) return;
    for (const { nonce } of unconfirmed) await navigator.locks.request(nonce, { signal: watch.signal }, () => {});
    // A sending that ends with its receipt frees the lock too, and a tab in the background hears of that late.
    if (noncesOf(await transact(pool.charter.network)) !== nonces) return;
    setNews({ of: nonces, is: "asking" });
    const driver = driverOf(pool, wallet);
    const courier = new Courier(pool, driver, watch);
    for (let tries = 0; ; tries++) {
      const receipt = await courier.receiptFor(unconfirmed);
      const isSettled = ({ sequence, nonce }: Drafted) =>
        driver.uploads[sequence]?.nonce === nonce
          ? receipt?.uploads.some((upload) => upload.nonce === nonce)
          : sequence < driver.uploads.length;
      const over = unconfirmed.filter(isSettled).map(({ nonce }) => nonce);
      if (over.length > 0) return amend((kept) => settled(withOutcome(kept, receipt), over, receipt));
      setNews({ of: nonces, is: "unsaved" });
      await sleep(backoff(tries, FIRST_PAUSE_MS, LONGEST_PAUSE_MS), watch.signal);
    }
  }, nonces);
  const stage = news?.of === nonces && dismissed !== nonces ? news.is : undefined;
  const words = {
    asking: t("Your sending was stopped, but may have been saved. Asking the volunteers…"),
    unsaved: t(
      "The trips that were on their way when your sending stopped are not saved. If their shares still arrive, you will get a receipt here. To be sure, send the same file again.",
    ),
  };
  const hide = () => {
    amend((kept) => ({ ...kept, stopped: undefined, begun: isAbandoned ? undefined : kept.begun })).catch(() => {});
    if (stage) setDismissed(nonces);
  };
  if (!found && !stage && !isAbandoned) return null;
  return (
    <p class={`notice pinned ${stage || isAbandoned ? "warn" : "good"}`} role="alert">
      {found &&
        t(
          "Your sending was stopped, but it saved {0} {0|trip|trips}. The receipt is under Receipts.",
          found.saved,
        )}{" "}
      {!!found?.unsaved && t("{0} more {0|was|were} not saved. Send the same file again.", found.unsaved)}{" "}
      {isAbandoned && !stage && t("Your sending was stopped before anything was sent. Send the same file again.")}{" "}
      {stage && (work.failure ?? words[stage])}{" "}
      <button class="quiet" onClick={hide}>
        {t("Hide this")}
      </button>
    </p>
  );
}
