// Sending trips, and showing how that is going.

import { useEffect, useMemo, useState } from "preact/hooks";
import { Courier, InDoubt, Lapsed, Overlapping, PART, type Progress, type Receipt } from "../saving/courier.ts";
import type { Driver } from "../saving/driver.ts";
import { missing } from "../saving/missing.ts";
import { paddedRows } from "../saving/row.ts";
import { sift } from "../saving/sifting.ts";
import type { Stacked } from "../saving/stacking.ts";
import { tolerated } from "../sharing/dealing.ts";
import type { Trip } from "../trips/trip.ts";
import { t } from "../ui/language.ts";
import { Arrival } from "../ui/parts.tsx";
import { Doing, useWork } from "../ui/work.tsx";
import { Changed, Lacked, Rivals } from "./differing.tsx";
import { AtOnce, Overlaps, Within } from "./overlaps.tsx";
import { KeepReceipt } from "./receipts.tsx";
import type { Wallet } from "./store.ts";
import { begin, note, settled } from "./unconfirmed.tsx";
import { type Own, driverOf } from "./wallet.ts";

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
  /** Whether the trips rest on the driver's answers, and whether on guesses at the columns. */
  isAnswered: boolean;
  isGuessed: boolean;
  onSending(is: boolean): void;
  /** What is kept once a sending has begun. */
  withAnswers(wallet: Wallet): Wallet;
}

/** Those that the driver has yet to be asked about count as new. The `changed` are other forms of saved trips. */
function sorted({ charter }: Own["pool"], driver: Driver | undefined, trips: Trip[]) {
  if (!driver?.saved.size) return { offered: trips, changed: [], lacked: [] };
  const tagged = new Map(trips.map((it) => [driver.tag(charter, it), it]));
  const { fresh, doubtful, rivals } = sift(driver.saved, tagged, new Set(), (it) => driver.tag(charter, it));
  doubtful.forEach((tag) => rivals.delete(tag));
  const tripsOf = (tags: string[]) => tags.map((tag) => tagged.get(tag)!);
  return {
    offered: tripsOf([...fresh, ...doubtful]),
    changed: tripsOf([...rivals.keys()]),
    lacked: missing(driver.saved, [...tagged.keys()]),
  };
}

export function Contribute({
  pool,
  wallet,
  amend,
  trips,
  recalled,
  isAnswered,
  isGuessed,
  onSending,
  withAnswers,
}: Own & Sending) {
  const [corrected, setCorrected] = useState<Driver>();
  const known = corrected ?? recalled;
  const { offered, changed, lacked } = useMemo(() => sorted(pool, known, trips), [known, trips]);
  const fresh = offered.length;
  const repeated = trips.length - fresh - changed.length;
  const [[progress, setProgress], [receipt, setReceipt], work] = [
    useState<Progress & { of: number }>(),
    useState<Receipt>(),
    useWork(),
  ];
  const [isUpheld, setUpheld] = useState(false);
  const onUphold = (isAnswered || isGuessed) && !isUpheld ? () => setUpheld(true) : undefined;
  // Answers that make other trips of the old rows may be as wrong for the new ones.
  const belie = (differing: Trip[]) => isAnswered && !isUpheld && differing.length > 0;
  const [isKept, setKept] = useState(true);
  // Saving in parts is off by default. It gets receipts over a link that cannot carry the whole file within one tenure;
  // the time that it saves was not measured. It is off since a file is then not saved whole or not at all: one that was
  // stopped had 192 of its 600 trips saved. Tick it for a long file on a poor connection, or one of over 40,960 rows.
  // See journal/bugs/K61-smaller-promises.md.
  const [inParts, setInParts] = useState(false);
  const [{ leftOut, within }, setLeftOut] = useState({ leftOut: [] as Trip[], within: [] as Trip[] });
  const [inDoubt, setInDoubt] = useState<Trip[]>();
  const [overlapping, setOverlapping] = useState<{ trips: Stacked[]; others?: Set<Trip> }>();
  useEffect(() => onSending(work.busy), [work.busy]);
  const send = (others?: Set<Trip>, atOnce?: Set<Trip>) =>
    work.start(async (watch) => {
      setInDoubt(undefined);
      setOverlapping(undefined);
      setReceipt(undefined);
      const driver = driverOf(pool, wallet);
      const courier = new Courier(pool, driver, watch);
      courier.offered = offered;
      courier.others = others;
      courier.atOnce = atOnce;
      let end = () => {};
      const ended = new Promise<void>((wake) => (end = wake));
      watch.signal.addEventListener("abort", end);
      const ending = await begin(amend, ended);
      const noted = (kept: Wallet) => ending(belie(changed) ? kept : withAnswers(kept));
      // A device with no room can still save trips.
      courier.onDraft = (drafted) =>
        note((change) => amend((kept) => change(noted(kept))), drafted, ended).catch(() => {});
      let earlier: number | undefined;
      const report = (now: Progress) => {
        if (now.moving > 0) earlier ??= now.saved;
        setProgress({ ...now, saved: now.saved - (earlier ?? 0), of: trips.length - (earlier ?? 0) });
      };
      try {
        if (!known && isAnswered) {
          await courier.recall();
          if (belie(sorted(pool, driver, trips).changed)) {
            setCorrected(driver);
            return await amend(ending).catch(() => {});
          }
        }
        const got = await courier.contribute(trips, report, inParts);
        await amend((kept) => settled(noted(kept), [...courier.drafted], got)).catch(() => setKept(false));
        setLeftOut(courier);
        setReceipt(got);
      } catch (error) {
        // The driver is shown any other end of it here.
        if (!watch.signal.aborted) await amend(ending).catch(() => {});
        if (error instanceof Lapsed) setCorrected(driver);
        if (error instanceof InDoubt) setInDoubt(error.trips);
        else if (error instanceof Overlapping) setOverlapping({ trips: error.trips, others });
        else throw error;
      } finally {
        end();
      }
    });
  if (inDoubt) return <Overlaps trips={inDoubt} onAnswer={send} />;
  if (overlapping) return <AtOnce trips={overlapping.trips} onAnswer={(atOnce) => send(overlapping.others, atOnce)} />;
  if (receipt) {
    return (
      <>
        {receipt.trips > 0 && <Saved receipt={receipt} isKept={isKept} />}
        {leftOut.length > 0 && <Rivals trips={leftOut} onUphold={onUphold} onDispute={() => setInDoubt(leftOut)} />}
        {within.length > 0 && <Within trips={within} />}
      </>
    );
  }

  const { row, committee_size: seats } = pool.charter;
  const megabytes = (paddedRows(Math.max(1, fresh)) * row.width * 8 * (seats - tolerated(seats))) / 1e6;
  const offer = !known
    ? t("Contribute {0} {0|trip|trips}, {0|unless it was|except any} sent before", trips.length)
    : fresh === trips.length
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
      {changed.length > 0 && <Changed trips={changed} onUphold={onUphold} />}
      {lacked.length > 0 && <Lacked starts={lacked} onUphold={onUphold} />}
      {trips.length > PART && (
        <label class="tick">
          <input type="checkbox" checked={inParts} disabled={work.busy} onChange={() => setInParts(!inParts)} />
          {t("Save them in parts of {0}, for a poor connection. Otherwise all are saved, or none.", PART)}
        </label>
      )}
      {work.busy && (
        <progress aria-label={t("Sending your trips")} max={progress?.of} value={progress && done(progress)} />
      )}
      <Doing work={work}>{progress && steps()[progress.step]}</Doing>
      {!!progress?.saved && <p class="faint">{t("{0} {0|trip|trips} saved so far.", progress.saved)}</p>}
      <button
        class={work.busy ? undefined : "main"}
        disabled={wallet.withdrawing !== undefined || (!work.busy && fresh > 0 && belie(changed))}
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
