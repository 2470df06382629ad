// Taking one's trips back, for good or to send them again corrected.

import { useEffect, useState } from "preact/hooks";
import type { Driver } from "../saving/driver.ts";
import { shownThrough, withdraw } from "../saving/withdraw.ts";
import { doubting } from "../trips/remembering.ts";
import { t } from "../ui/language.ts";
import { Arrival } from "../ui/parts.tsx";
import { Doing, useWork } from "../ui/work.tsx";
import { type Own, driverOf } from "./wallet.ts";

const delay = (gap: number) =>
  gap > 1
    ? t(
        "They stop counting when {0} drivers have done the same, or after a month. If yours went alone, the change in the figures would show them.",
        gap,
      )
    : t("They stop counting at once.");

export type Withdrawal = ReturnType<typeof useWithdrawal>;

/** The wish is kept in the wallet, so whichever tab is open carries it out, now or when the page is next opened. */
export function useWithdrawal({ pool, wallet, amend }: Own) {
  const [[isDone, setDone], work] = [useState(false), useWork()];
  const turn = (from: number | undefined, withdrawing: number | undefined) =>
    amend((kept) =>
      kept.withdrawing !== from
        ? kept
        : {
            ...kept,
            withdrawing,
            resets: (kept.resets ?? 0) + 1,
            memories: doubting(kept.memories),
            begun: undefined,
            stopped: undefined,
          },
    );
  useEffect(() => {
    const through = wallet.withdrawing;
    if (through === undefined) return;
    // Any tab may stop for days, and by then an upload that the driver was not shown may be their corrected file.
    const meant = { through, stopped: wallet.unconfirmed ?? [] };
    work.start(async (watch) => {
      setDone(false);
      await withdraw(pool, watch, driverOf(pool, wallet), meant).finally(
        () => watch.signal.aborted || turn(through, undefined),
      );
      setDone(true);
    });
  }, [wallet.withdrawing]);
  useEffect(() => setDone(false), [wallet.receipts?.length]);
  /** `driver` knows its uploads. */
  const begin = (driver: Driver) => void work.start(() => turn(undefined, shownThrough(driver)));
  return { work, isDone, begin };
}

export function Withdraw({ pool, wallet, driver, withdrawal }: Own & { driver: Driver; withdrawal: Withdrawal }) {
  const [isSure, setSure] = useState(false);
  if (wallet.withdrawing !== undefined) return null;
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
          <li>{t("The 16th time that you do this, counting all earlier ones, it also ends your membership.")}</li>
        </ul>
        {isSure && (
          <p class="notice warn" role="alert">
            {t("This cannot be undone.")}
          </p>
        )}
        <button onClick={() => (isSure ? withdrawal.begin(driver) : setSure(true))}>
          {isSure ? t("Yes, take them back") : t("Take back {0} {0|trip|trips}", driver.saved.size)}
        </button>
      </section>
    </details>
  );
}

/** How a withdrawal stands, whichever section is open. */
export function Withdrawing({ pool, wallet, withdrawal: { work, isDone } }: Own & { withdrawal: Withdrawal }) {
  if (!work.busy && !work.failure) return isDone ? <Withdrawn pool={pool} /> : null;
  return (
    <section class="card">
      <Arrival>{t("Your trips have not been taken back yet")}</Arrival>
      <Doing work={work}>{t("Taking them back…")}</Doing>
      <p class="faint">
        {work.busy
          ? wallet.withdrawing !== undefined && t("If you close this page, it goes on when you next open it.")
          : t("Receipts shows what is still saved, and you can try again there.")}
      </p>
    </section>
  );
}

const Withdrawn = ({ pool }: Pick<Own, "pool">) => (
  <section class="card">
    <Arrival>{t("Your trips have been taken back")}</Arrival>
    <p class="notice good">{delay(pool.charter.version_gap)}</p>
    <p>{t("You can add a corrected file now. It starts counting when the old trips stop.")}</p>
  </section>
);
