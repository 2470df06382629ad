// Everybody's questions, or one's own.

import { useState } from "preact/hooks";
import { type Listed, cancel } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import { type Bytes, hex } from "../sharing/borsh.ts";
import { publicKey } from "../sharing/keys.ts";
import { Asked, Jobs } from "../ui/questions.tsx";
import { Doing, useWork } from "../ui/work.tsx";

export function Earlier({ pool, secret }: { pool: Pool; secret?: Bytes }) {
  const [isOwnOnly, setOwnOnly] = useState(false);
  const analyst = secret && hex(publicKey(secret));
  const selection = isOwnOnly && analyst ? { analyst } : {};
  return (
    <>
      {analyst && (
        <label class="tick">
          <input type="checkbox" checked={isOwnOnly} onChange={() => setOwnOnly(!isOwnOnly)} />
          Only my own questions
        </label>
      )}
      <Jobs key={selection.analyst ?? "all"} pool={pool} selection={selection} none="There is no recent question.">
        {(listed, isLatest) => (
          <Cancellable
            key={listed.job}
            {...{ pool, listed, isLatest }}
            secret={listed.analyst === analyst ? secret : undefined}
          />
        )}
      </Jobs>
      <p class="faint">
        This page has all open jobs, and those that finished lately. <code>ledgerline jobs</code> goes further back.
      </p>
    </>
  );
}

function Cancellable({
  pool,
  listed,
  isLatest,
  secret,
}: {
  pool: Pool;
  listed: Listed;
  isLatest: boolean;
  secret?: Bytes;
}) {
  const [[hasEnded, setEnded], work] = [useState(false), useWork()];
  const giveUp = () => work.start((watch) => cancel(pool, watch, secret!, listed.job).then(() => setEnded(true)));
  if (hasEnded) return <Asked key="ended" pool={pool} listed={{ ...listed, stage: "finished" }} isOpen />;
  return (
    <>
      <Asked pool={pool} listed={listed} isOpen={isLatest} onCancel={secret && !work.busy ? giveUp : undefined} />
      {(work.busy || work.failure) && <Doing work={work}>Cancelling it…</Doing>}
    </>
  );
}
