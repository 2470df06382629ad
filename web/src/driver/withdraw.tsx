// Taking one's trips back, for good or to send them again corrected.

import { useState } from "preact/hooks";
import type { Driver } from "../saving/driver.ts";
import { withdraw } from "../saving/withdraw.ts";
import { t } from "../ui/language.ts";
import { Arrival } from "../ui/parts.tsx";
import { Doing, useWork } from "../ui/work.tsx";
import type { Own } from "./wallet.ts";

const delay = (gap: number) =>
  gap > 1
    ? t(
        "They stop counting when {0} drivers have done the same, or after a month. If yours went alone, the change in the figures would show them.",
        gap,
      )
    : t("They stop counting at once.");

/** `driver` knows its uploads. */
export function Withdraw({ pool, amend, driver, onDone }: Own & { driver: Driver; onDone(): void }) {
  const [[isSure, setSure], work] = [useState(false), useWork()];
  const reset = () => amend((kept) => ({ ...kept, resets: (kept.resets ?? 0) + 1 }));
  const take = () =>
    work.start(async (watch) => {
      reset();
      await withdraw(pool, watch, driver);
      reset();
      onDone();
    });
  return (
    <details>
      <summary>{t("Take back or correct my trips")}</summary>
      <section class="card">
        <p>
          {t(
            "Trips can only be taken back all together. To correct some, take them all back and then add the corrected file.",
          )}
        </p>
        <ul>
          <li>{delay(pool.charter.version_gap)}</li>
          <li>
            {t(
              "The volunteers then erase their shares, usually within hours. Figures that were published stay public.",
            )}
          </li>
          <li>{t("You can do this 15 times. The next time also ends your membership.")}</li>
        </ul>
        <Doing work={work}>{t("Taking them back…")}</Doing>
        {isSure && !work.busy && (
          <p class="notice warn" role="alert">
            {t("This cannot be undone.")}
          </p>
        )}
        <button disabled={work.busy} onClick={isSure ? take : () => setSure(true)}>
          {isSure ? t("Yes, take them back") : t("Take back {0} {0|trip|trips}", driver.saved.size)}
        </button>
      </section>
    </details>
  );
}

export const Withdrawn = ({ pool }: Own) => (
  <section class="card">
    <Arrival>{t("Your trips have been taken back")}</Arrival>
    <p class="notice good">{delay(pool.charter.version_gap)}</p>
    <p>{t("You can add a corrected file now. It starts counting when the old trips stop.")}</p>
  </section>
);
