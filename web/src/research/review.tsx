// The questions that wait for review. A group signs with the command, so that its key never enters a browser.

import { useState } from "preact/hooks";
import { type Brief, type Listed, brief } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import { Jobs, wording } from "../ui/questions.tsx";
import { short } from "../ui/words.ts";
import { Doing, usePolled } from "../ui/work.tsx";

const REFRESH_MS = 15_000;

export function Review({ pool }: { pool: Pool }) {
  return (
    <Jobs pool={pool} selection={{ stage: "held" }} none="No question waits for review.">
      {(listed, isLatest) => <Held key={listed.job} pool={pool} listed={listed} first={isLatest} />}
    </Jobs>
  );
}

function Held({ pool, listed, first }: { pool: Pool; listed: Pick<Listed, "job" | "question">; first: boolean }) {
  const [open, setOpen] = useState(first);
  return (
    <article class="card">
      <h2>Job {short(listed.job)}</h2>
      <code>{wording(listed.question)}</code>
      <details open={open} onToggle={(event) => setOpen(event.currentTarget.open)}>
        <summary>What to know before approving it</summary>
        <div class="stack">{open && <Briefing pool={pool} job={listed.job} />}</div>
      </details>
    </article>
  );
}

function Briefing({ pool, job }: { pool: Pool; job: string }) {
  const [found, work] = usePolled(pool, REFRESH_MS, () => brief(pool, job));
  if (found === undefined) return <Doing work={work}>Comparing it with other questions…</Doing>;
  if (found === null) return <p>It is held no longer.</p>;
  if (!found.is_truthful || found.refusal)
    return <p class="notice bad">Do not approve it. It would be refused: {found.refusal ?? "its request is false"}.</p>;
  return (
    <>
      <p>
        Researcher {short(found.analyst)} asks it{found.version !== null && ` of version ${found.version}`}. It is held:{" "}
        {found.reason}.
      </p>
      <h3>What it asks, and would publish for good</h3>
      <ul>
        {found.description.map((line) => (
          <li>{line}</li>
        ))}
      </ul>
      <Similar {...found} />
      <h3>
        Approvals: {found.approvers.length} of {found.needed}
      </h3>
      <p>
        To add your group's, with the folder that has the charter for DIR, and your group's key for FILE:{" "}
        <code>ledgerline --network DIR group --key FILE approve {job}</code>
      </p>
    </>
  );
}

function Similar({ job, similar, more_similar }: Brief) {
  return (
    <>
      <h3>Questions from which it differs little</h3>
      <p>
        {similar.length ? "Could two answers differ by a few drivers' trips?" : "No recent question is much like it."}
      </p>
      <ul>
        {similar.map(({ question, difference }) => (
          <li>
            <code>{wording(question)}</code> {difference}
          </li>
        ))}
        {more_similar > 0 && <li>And {more_similar} more.</li>}
      </ul>
      <p class="faint">
        This page searches only recent questions. <code>ledgerline --network DIR review {job}</code> goes further back.
      </p>
    </>
  );
}
