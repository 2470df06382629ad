// Sending trips, and showing how that is going.

import { useEffect, useState } from "preact/hooks";
import { Courier, type Progress, type Receipt } from "../saving/courier.ts";
import { paddedRows } from "../saving/row.ts";
import { tolerated } from "../sharing/dealing.ts";
import type { Trip } from "../trips/trip.ts";
import { Arrival } from "../ui/parts.tsx";
import { counted, whole } from "../ui/words.ts";
import { Doing, useWork } from "../ui/work.tsx";
import { KeepReceipt } from "./receipts.tsx";
import { type Own, driverOf } from "./wallet.ts";

const STEPS: Record<Progress["step"], string> = {
  recalling: "Checking which trips you have sent before…",
  splitting: "Splitting your trips into shares…",
  sending: "Sending each volunteer their share…",
  confirming: "Waiting for the volunteers to save them…",
};

/** How many trips' worth of the work is done. The last part of each upload is filled only by its receipt. */
function done({ step, saved, moving, held, members }: Progress): number {
  const part = { recalling: 0, splitting: 0.05, sending: 0.3 + (0.5 * held) / members, confirming: 0.85 }[step];
  return saved + moving * part;
}

export function Contribute({
  pool,
  wallet,
  amend,
  trips,
  onSending,
}: Own & { trips: Trip[]; onSending(is: boolean): void }) {
  const [[progress, setProgress], [receipt, setReceipt], work] = [useState<Progress>(), useState<Receipt>(), useWork()];
  useEffect(() => onSending(work.busy), [work.busy]);
  const send = () =>
    work.start(async (watch) => {
      const got = await new Courier(pool, driverOf(wallet), watch).contribute(trips, setProgress);
      setReceipt(got);
      const isNew = (kept: Receipt[]) =>
        !kept.some(({ position, trips }) => position === got.position && trips === got.trips);
      amend(({ receipts = [], ...kept }) => ({ ...kept, receipts: isNew(receipts) ? [got, ...receipts] : receipts }));
    });
  if (receipt) return <Saved receipt={receipt} />;

  const { row, committee_size: seats } = pool.charter;
  const megabytes = (paddedRows(trips.length) * row.width * 8 * (seats - tolerated(seats))) / 1e6;
  return (
    <section class="card">
      <h2>Add them to the pool</h2>
      <p>
        They are split into scrambled shares for {seats} volunteers. Trips that you have sent before are left out. Once
        saved, trips can only be taken back all together.
      </p>
      {work.busy && <progress aria-label="Sending your trips" max={trips.length} value={progress && done(progress)} />}
      <Doing work={work}>{progress && STEPS[progress.step]}</Doing>
      {!!progress?.saved && <p class="faint">{counted(progress.saved, "trip")} saved so far.</p>}
      <button class={work.busy ? undefined : "main"} onClick={work.busy ? work.stop : send}>
        {work.busy ? "Stop for now" : `Contribute ${counted(trips.length, "trip")}`}
      </button>
      <p class="faint">
        It uses up to about {whole(Math.ceil(megabytes))} MB of data. If it stops, send the same file again: no trip
        counts twice.
      </p>
    </section>
  );
}

function Saved({ receipt }: { receipt: Receipt }) {
  const { trips, new_trips, position } = receipt;
  return (
    <section class="card">
      <Arrival>{new_trips > 0 ? `${counted(new_trips, "trip")} saved` : "These trips were already saved"}</Arrival>
      <p class="notice good">
        The volunteers have signed for {trips === 1 ? "it" : "them"}, at position {position} of the shared log.
        {new_trips > 0 &&
          new_trips < trips &&
          ` The other ${whole(trips - new_trips)} had been sent before, and count once.`}
      </p>
      <p class="faint">Your receipt is under Receipts, where you can check it at any time.</p>
      <p>
        <KeepReceipt receipt={receipt} />
      </p>
    </section>
  );
}
