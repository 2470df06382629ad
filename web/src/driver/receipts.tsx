// Checking, at any later time, that what was acknowledged is still in the pool.

import { useState } from "preact/hooks";
import { Courier, type Receipt, bearsOut, hasLapsed, unreceipted } from "../saving/courier.ts";
import type { Driver } from "../saving/driver.ts";
import { workOf } from "../saving/tag.ts";
import { tolerated } from "../sharing/dealing.ts";
import { locale, t } from "../ui/language.ts";
import { Download, Figures } from "../ui/parts.tsx";
import { moment, whole } from "../ui/words.ts";
import { Doing, useLoaded, useWork } from "../ui/work.tsx";
import { withReceipt } from "./store.ts";
import { type Own, driverOf } from "./wallet.ts";
import { Withdraw, type Withdrawal } from "./withdraw.tsx";

export function Receipts(own: Own & { withdrawal: Withdrawal }) {
  const { pool, wallet } = own;
  const [checks, setChecks] = useState(0);
  const [held, work] = useLoaded(async (watch) => {
    const driver = driverOf(pool, wallet);
    await pool.persist(watch, () => pool.bulletin(0));
    return { driver, partition: await new Courier(pool, driver, watch, false).recall() };
  }, `${checks} ${wallet.resets} ${wallet.receipts?.length}`);
  const seats = pool.charter.committee_size;
  const holders = held?.partition.holds.filter(Boolean).length ?? 0;
  const { receipts = [] } = wallet;
  const cards = receipts.map((it) => ({ position: it.position, card: <Kept receipt={it} driver={held?.driver} /> }));
  for (const [sequence, trips] of held ? unreceipted(held.driver, receipts) : []) {
    const { position } = held!.driver.uploads[sequence];
    const next = cards.findLastIndex((it) => it.position > position) + 1;
    cards.splice(next, 0, {
      position,
      card: <Elsewhere key={position} {...own} {...{ position, sequence, trips }} driver={held!.driver} />,
    });
  }
  return (
    <>
      <section class="card">
        <h2>{t("What the pool has of yours")}</h2>
        <Doing work={work}>{t("Asking the volunteers who hold your shares…")}</Doing>
        {held && (
          <Figures
            figures={[
              [whole(held.driver.saved.size), t("trips saved")],
              [t("{0} of {1}", holders, seats), t("volunteers hold all their shares")],
            ]}
          />
        )}
        {held && holders <= 2 * tolerated(seats) && (
          <p class="notice warn">
            {t("That is fewer than usual. The network repairs this by itself, so check again later.")}
          </p>
        )}
        <p>
          <button onClick={() => setChecks(checks + 1)}>{t("Check again")}</button>
        </p>
      </section>
      {!!held?.driver.saved.size && <Withdraw {...own} driver={held.driver} />}
      {held && cards.length === 0 && <p class="faint">{t("You have no receipts yet.")}</p>}
      {cards.map(({ card }) => card)}
    </>
  );
}

/** An upload for which this device has no receipt. The volunteers sign a new one. */
function Elsewhere({
  pool,
  wallet,
  amend,
  driver,
  position,
  sequence,
  trips,
}: Own & { driver: Driver; position: number; sequence: number; trips: number }) {
  const [[receipt, setReceipt], work] = [useState<Receipt>(), useWork()];
  const get = () =>
    work.start(async (watch) => {
      const got = await new Courier(pool, driverOf(pool, wallet), watch).receiptOf(sequence);
      // A device with no room still offers it for download.
      await amend((kept) => withReceipt(kept, got)).catch(() => setReceipt(got));
    });
  return (
    <article class="card">
      <div>
        <h2>{t("{0} {0|trip|trips}", trips)}</h2>
        <p class="faint">{t("Saved at position {0} of the shared log", position)}</p>
        <Driven driver={driver} sequence={sequence} />
      </div>
      <Doing work={work}>{t("Asking the volunteers who hold your shares…")}</Doing>
      <p>
        {receipt ? (
          <KeepReceipt receipt={receipt} />
        ) : (
          <button disabled={work.busy} onClick={get}>
            {t("Get its receipt")}
          </button>
        )}
      </p>
    </article>
  );
}

/** The log does not say on what day an upload was saved, but its tags say when its trips were driven. */
function Driven({ driver, sequence }: { driver: Driver; sequence: number }) {
  const starts = [...driver.saved].flatMap(([tag, it]) => (it === sequence ? 1000 * workOf(tag).start : []));
  if (starts.length === 0) return null;
  starts.sort((a, b) => a - b);
  const days = new Intl.DateTimeFormat(locale, { dateStyle: "medium", timeZone: "UTC" });
  return <p class="faint">{t("Driven: {0}", days.formatRange(starts[0], starts.at(-1)!))}</p>;
}

function Kept({ receipt, driver }: { receipt: Receipt; driver?: Driver }) {
  const lapsed = driver && hasLapsed(driver, receipt);
  const borneOut = driver && !lapsed ? bearsOut(driver, receipt) : undefined;
  return (
    <article class="card">
      <div>
        <h2>{receipt.new_trips > 0 ? t("{0} {0|trip|trips}", receipt.new_trips) : t("No new trips")}</h2>
        <p class="faint">
          {receipt.is_fetched
            ? t(
                "Saved at position {0} of the shared log. Receipt fetched on {1}",
                receipt.position,
                moment(receipt.time_ms),
              )
            : t("{0}, at position {1} of the shared log", moment(receipt.time_ms), receipt.position)}
        </p>
        {receipt.is_fetched && driver && <Driven driver={driver} sequence={receipt.uploads[0].sequence} />}
        {receipt.new_trips < receipt.trips && (
          <p class="faint">{t("The file also had {0} that you had sent before.", receipt.trips - receipt.new_trips)}</p>
        )}
      </div>
      <div role="status">
        {borneOut && <p class="notice good">{t("Still saved. The volunteers signed for it again just now.")}</p>}
        {lapsed && (
          <p class="notice warn">{t("These were taken back, or the volunteers lost some. You can send them again.")}</p>
        )}
        {borneOut === false && (
          <p class="notice bad">
            {t(
              "The volunteers who answered did not confirm this receipt. They may be catching up. If it stays so, and you have not withdrawn these trips, show it to your cooperative.",
            )}
          </p>
        )}
      </div>
      <p>
        <KeepReceipt receipt={receipt} />
      </p>
    </article>
  );
}

export const KeepReceipt = ({ receipt }: { receipt: Receipt }) => (
  <Download name={`receipt-${receipt.position}.json`} text={() => JSON.stringify(receipt, null, 2)}>
    {t("Download the receipt")}
  </Download>
);
