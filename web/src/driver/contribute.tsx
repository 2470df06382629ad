// Sending trips, and showing how that is going.

import { useEffect, useMemo, useState } from "preact/hooks";
import { Courier, InDoubt, Lapsed, PART, type Progress, type Receipt } from "../saving/courier.ts";
import type { Driver } from "../saving/driver.ts";
import { missing } from "../saving/missing.ts";
import { paddedRows } from "../saving/row.ts";
import { sift } from "../saving/sifting.ts";
import { tolerated } from "../sharing/dealing.ts";
import { type Trip, began, pay } from "../trips/trip.ts";
import { t } from "../ui/language.ts";
import { Arrival } from "../ui/parts.tsx";
import { money } from "../ui/words.ts";
import { Doing, useWork } from "../ui/work.tsx";
import { Overlaps } from "./overlaps.tsx";
import { KeepReceipt } from "./receipts.tsx";
import type { Wallet } from "./store.ts";
import { note, settled } from "./unconfirmed.tsx";
import { type Amend, type Own, driverOf } from "./wallet.ts";

const MOST_LISTED = 5;

const steps = (): Record<Progress["step"], string> => ({
  recalling: t("Checking which trips you have sent before…"),
  splitting: t("Splitting your trips into shares…"),
  sending: t("Sending each volunteer their share…"),
  confirming: t("Waiting for the volunteers to save them…"),
});

/** How many trips' worth of the work is done. The last part of each upload is filled only by its receipt. */
function done({ step, saved, moving, sent }: Progress): number {
  const part = { recalling: 0, splitting: 0.05, sending: 0.1 + 0.75 * sent, confirming: 0.85 }[step];
  return saved + moving * part;
}

interface Sending {
  trips: Trip[];
  /** The driver, once it is known what they have saved. */
  recalled?: Driver;
  onSending(is: boolean): void;
  /** What is kept once a sending has begun. */
  withAnswers(wallet: Wallet): Wallet;
}

/** Those that the driver has yet to be asked about count as new. The `changed` are other forms of saved trips. */
function sorted({ charter }: Own["pool"], driver: Driver | undefined, trips: Trip[]) {
  if (!driver?.saved.size) return { offered: trips, changed: [], lacked: [] };
  const tagged = new Map(trips.map((it) => [driver.tag(charter, it), it]));
  const { fresh, doubtful, rivals } = sift(driver.saved, tagged, new Set());
  doubtful.forEach((tag) => rivals.delete(tag));
  const tripsOf = (tags: string[]) => tags.map((tag) => tagged.get(tag)!);
  return {
    offered: tripsOf([...fresh, ...doubtful]),
    changed: tripsOf([...rivals.keys()]),
    lacked: missing(driver.saved, [...tagged.keys()]),
  };
}

export function Contribute({ pool, wallet, amend, trips, recalled, onSending, withAnswers }: Own & Sending) {
  const [corrected, setCorrected] = useState<Driver>();
  const known = corrected ?? recalled;
  const { offered, changed, lacked } = useMemo(() => sorted(pool, known, trips), [known, trips]);
  const fresh = offered.length;
  const repeated = trips.length - fresh - changed.length;
  const [[progress, setProgress], [receipt, setReceipt], work] = [useState<Progress>(), useState<Receipt>(), useWork()];
  const [isKept, setKept] = useState(true);
  // Saving in parts is off by default. It gets receipts over a link that cannot carry the whole file within one tenure;
  // the time that it saves was not measured. It is off since a file is then not saved whole or not at all: one that was
  // stopped had 192 of its 600 trips saved. Tick it for a long file on a poor connection, or one of over 40,960 rows.
  // See journal/bugs/K61-smaller-promises.md.
  const [inParts, setInParts] = useState(false);
  const [leftOut, setLeftOut] = useState<Trip[]>([]);
  const [inDoubt, setInDoubt] = useState<Trip[]>();
  useEffect(() => onSending(work.busy), [work.busy]);
  const send = (others?: Set<Trip>) =>
    work.start(async (watch) => {
      setInDoubt(undefined);
      setReceipt(undefined);
      const driver = driverOf(pool, wallet);
      const courier = new Courier(pool, driver, watch);
      courier.offered = offered;
      courier.others = others;
      let end = () => {};
      const ended = new Promise<void>((wake) => (end = wake));
      watch.signal.addEventListener("abort", end);
      const keepingAnswers: Amend = (change) => amend((kept) => change(withAnswers(kept)));
      // A device with no room can still save trips.
      courier.onDraft = (drafted) => note(keepingAnswers, drafted, ended).catch(() => {});
      try {
        const got = await courier.contribute(trips, setProgress, inParts);
        await amend((kept) => settled(withAnswers(kept), [...courier.drafted], got)).catch(() => setKept(false));
        setLeftOut(courier.leftOut);
        setReceipt(got);
      } catch (error) {
        if (error instanceof Lapsed) setCorrected(driver);
        if (!(error instanceof InDoubt)) throw error;
        setInDoubt(error.trips);
      } finally {
        end();
      }
    });
  if (inDoubt) return <Overlaps trips={inDoubt} onAnswer={send} />;
  if (receipt) {
    return (
      <>
        {receipt.trips > 0 && <Saved receipt={receipt} isKept={isKept} />}
        {leftOut.length > 0 && <Rivals trips={leftOut} onDispute={() => setInDoubt(leftOut)} />}
      </>
    );
  }

  const { row, committee_size: seats } = pool.charter;
  const megabytes = (paddedRows(Math.max(1, fresh)) * row.width * 8 * (seats - tolerated(seats))) / 1e6;
  const offer =
    fresh === trips.length
      ? t("Contribute {0} {0|trip|trips}", fresh)
      : fresh > 0
        ? t("Contribute {0} new {0|trip|trips}", fresh)
        : t("Check that they are saved");
  return (
    <section class="card">
      <h2>{t("Add them to the pool")}</h2>
      <p>
        {t(
          "They are split into scrambled shares for {0} volunteers. Trips that you have sent before are left out. Once saved, trips can only be taken back all together.",
          seats,
        )}
      </p>
      {repeated > 0 && (
        <p class="notice">
          {repeated < trips.length
            ? t("You have sent {0} of these {1} before.", repeated, trips.length)
            : t("Nothing in this file is new.")}
        </p>
      )}
      {changed.length > 0 && <Changed trips={changed} />}
      {lacked.length > 0 && (
        <p class="notice warn">
          {t(
            "These saved trips are not among this file's: {0}. If they were no trips, take your trips back under Receipts, and send this file again.",
            lacked.join(", "),
          )}
        </p>
      )}
      {trips.length > PART && (
        <label class="tick">
          <input type="checkbox" checked={inParts} disabled={work.busy} onChange={() => setInParts(!inParts)} />
          {t("Save them in parts of {0}, for a poor connection. Otherwise all are saved, or none.", PART)}
        </label>
      )}
      {work.busy && (
        <progress aria-label={t("Sending your trips")} max={trips.length} value={progress && done(progress)} />
      )}
      <Doing work={work}>{progress && steps()[progress.step]}</Doing>
      {!!progress?.saved && <p class="faint">{t("{0} {0|trip|trips} saved so far.", progress.saved)}</p>}
      <button
        class={work.busy ? undefined : "main"}
        disabled={wallet.withdrawing !== undefined}
        onClick={work.busy ? work.stop : () => send()}
      >
        {work.busy ? t("Stop for now") : offer}
      </button>
      <p class="faint">
        {t(
          "It uses up to about {0} MB of data. If it stops, send the same file again: no trip counts twice.",
          Math.ceil(megabytes),
        )}
      </p>
    </section>
  );
}

function Changed({ trips }: { trips: Trip[] }) {
  return (
    <div class="notice warn">
      {t(
        "{0} {0|trip differs from the saved one|trips differ from the saved ones}, and will not be sent:",
        trips.length,
      )}
      <ul>
        {trips.slice(0, MOST_LISTED).map((trip) => (
          <li>{`${began(trip)}, ${money(pay(trip))}`}</li>
        ))}
        {trips.length > MOST_LISTED && <li>…</li>}
      </ul>
      {t(
        "The pool keeps what you sent first. To correct it, take your trips back under Receipts, and send this file again.",
      )}
    </div>
  );
}

function Saved({ receipt, isKept }: { receipt: Receipt; isKept: boolean }) {
  const { trips, new_trips, position } = receipt;
  return (
    <section class="card">
      <Arrival>
        {new_trips > 0 ? t("{0} {0|trip|trips} saved", new_trips) : t("These trips were already saved")}
      </Arrival>
      <p class="notice good">
        {t("The volunteers have signed for {0|it|them}, at position {1} of the shared log.", trips, position)}{" "}
        {new_trips > 0 &&
          new_trips < trips &&
          t("The other {0} had been sent before, and {0|counts|count} once.", trips - new_trips)}
      </p>
      {isKept ? (
        <p class="faint">{t("Your receipt is under Receipts, where you can check it at any time.")}</p>
      ) : (
        <p class="notice warn">{t("This device has no room to keep the receipt, so download it.")}</p>
      )}
      <p>
        <KeepReceipt receipt={receipt} />
      </p>
    </section>
  );
}

function Rivals({ trips, onDispute }: { trips: Trip[]; onDispute(): void }) {
  return (
    <section class="card">
      <h2>{t("{0} {0|trip|trips} left out", trips.length)}</h2>
      <p class="notice" role="alert">
        {t(
          "You have sent other trips at these times before. A late tip, or another kind of file, makes the same work look different, and it must not count twice. To correct your trips, take them back under Receipts, and send this file again.",
        )}
      </p>
      <details>
        <summary>{t("When they began")}</summary>
        <ul class="faint">
          {trips.map((trip) => (
            <li>{began(trip)}</li>
          ))}
        </ul>
      </details>
      <button onClick={onDispute}>{t("Some of these are other trips")}</button>
    </section>
  );
}
