// What the pool has been asked, and what it found.

import { useState } from "preact/hooks";
import { type Excluded, type Job, type Listed, type Question, follow, latestQuestions } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import { Answer } from "./answer.tsx";
import { counted, moment, short } from "./words.ts";
import { Doing, useLoaded, usePolled } from "./work.tsx";

const REFRESH_MS = 15_000;

export function Questions({ pool }: { pool: Pool }) {
  const [questions, work] = usePolled(pool, REFRESH_MS, () => latestQuestions(pool));
  return (
    <>
      <Doing work={work}>{!questions && "Fetching the latest questions…"}</Doing>
      {questions?.length === 0 && <p class="card">Nobody has asked anything yet.</p>}
      {questions?.map((listed, index) => (
        <Asked key={listed.job} pool={pool} listed={listed} first={index === 0} />
      ))}
    </>
  );
}

function wording(question: Question): string {
  if ("sql" in question) return question.sql;
  const { formula, filter } = question.regression;
  return filter ? `${formula} where ${filter}` : formula;
}

function Asked({ pool, listed, first }: { pool: Pool; listed: Listed; first: boolean }) {
  const [open, setOpen] = useState(first);
  return (
    <article class="card">
      <p class="faint">
        {moment(listed.time_ms)}, by researcher {short(listed.analyst)}
      </p>
      <code>{wording(listed.question)}</code>
      <details open={open} onToggle={(event) => setOpen(event.currentTarget.open)}>
        <summary>What it found</summary>
        <div class="stack">{open && <Outcome pool={pool} job={listed.job} />}</div>
      </details>
    </article>
  );
}

function Exclusions({ excluded }: { excluded: Excluded[] }) {
  const describe = (it: Excluded) =>
    it.reason === "lost"
      ? `Batches ${it.batches.map((range) => range.join(" to ")).join(", ")} of partition ${it.partition}`
      : `Uploads of ${it.pseudonym.slice(0, 8)} at positions ${it.from} to ${it.through}`;
  return (
    <details>
      <summary>What is excluded</summary>
      <ul class="faint">
        {excluded.map((it) => (
          <li>
            {describe(it)}: {it.reason}.
          </li>
        ))}
      </ul>
    </details>
  );
}

/** Follows a job to its answer. `onRevert` offers a waiting job's analyst the last version instead. */
export function Outcome({ pool, job, onRevert }: { pool: Pool; job: string; onRevert?(version: number): void }) {
  const [state, setState] = useState<Job>();
  const [, work] = useLoaded((watch) => follow(pool, watch, job, setState), job);
  const last = state?.stage === "waiting" ? state.last_version : null;
  return (
    <>
      <Doing work={work}>{doing(pool, state)}</Doing>
      {onRevert && last !== null && (
        <p>
          <button onClick={() => onRevert(last)}>Ask about version {last} instead</button>
        </p>
      )}
      {state?.stage === "refused" && <p class="notice warn">There is no answer: {state.reason}.</p>}
      {state?.stage === "done" && (
        <>
          <Answer answer={state.answer} />
          <p class="faint" role="status">
            Answered on every trip saved up to position {state.version} of the log
            {state.excluded.length > 0 && ", but for those listed below"}. This page has checked the volunteers'
            signatures on it.
          </p>
          {state.excluded.length > 0 && <Exclusions excluded={state.excluded} />}
        </>
      )}
    </>
  );
}

function doing({ charter }: Pool, job?: Job): string {
  switch (job?.stage) {
    case "waiting":
      return `Waiting until ${counted(charter.version_gap, "driver")} have added trips since the last answer, so that nobody's stand out.`;
    case "queued":
      return "Waiting for its turn behind other questions…";
    case "running":
      return `The volunteers are working it out, on version ${job.version}: pass ${job.rounds_done + 1}…`;
    default:
      return "Looking it up…";
  }
}
