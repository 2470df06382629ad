// What the pool has been asked, and what it found.

import { useState } from "preact/hooks";
import { type Excluded, type Job, type Listed, type Question, follow, latestQuestions } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import { Answer, kindOf } from "./answer.tsx";
import { t } from "./language.ts";
import { type Meanings, meaningsOf, title } from "./titles.ts";
import { moment, short } from "./words.ts";
import { Doing, useLoaded, usePolled } from "./work.tsx";

const REFRESH_MS = 15_000;

export function Questions({ pool }: { pool: Pool }) {
  const [questions, work] = usePolled(pool, REFRESH_MS, () => latestQuestions(pool));
  return (
    <>
      <Doing work={work}>{!questions && t("Fetching the latest questions…")}</Doing>
      {questions?.length === 0 && <p class="card">{t("Nobody has asked anything yet.")}</p>}
      {questions?.map((listed, index) => (
        <Asked key={listed.job} pool={pool} listed={listed} first={index === 0} />
      ))}
    </>
  );
}

export function wording(question: Question): string {
  if ("sql" in question) return question.sql;
  const { formula, filter, errors } = question.regression;
  return `${filter ? `${formula} where ${filter}` : formula} (${kindOf(errors)})`;
}

function Asked({ pool, listed, first }: { pool: Pool; listed: Listed; first: boolean }) {
  const [open, setOpen] = useState(first);
  return (
    <article class="card">
      <div>
        <h2>{title(listed.question)}</h2>
        <p class="faint">{t("{0}, by researcher {1}", moment(listed.time_ms), short(listed.analyst))}</p>
      </div>
      <details open={open} onToggle={(event) => setOpen(event.currentTarget.open)}>
        <summary>{t("What it found")}</summary>
        <div class="stack">
          {open && (
            <Outcome pool={pool} job={listed.job} question={listed.question} meanings={meaningsOf(listed.question)} />
          )}
        </div>
      </details>
      <details>
        <summary>{t("The exact question")}</summary>
        <code>{wording(listed.question)}</code>
      </details>
    </article>
  );
}

function Exclusions({ excluded }: { excluded: Excluded[] }) {
  const reasons = {
    withdrawn: t("withdrawn"),
    revoked: t("revoked"),
    replacement: t("replacement"),
    lost: t("lost"),
    decree: t("lost"),
  };
  const describe = (it: Excluded) =>
    it.reason === "lost"
      ? t("Batches {0} of partition {1}", it.batches.map((range) => range.join("–")).join(", "), it.partition)
      : it.reason === "decree"
        ? t("Any uploads of partition {0} that a lost council took after position {1}", it.partition, it.after)
        : t("Uploads of {0} at positions {1} to {2}", it.pseudonym.slice(0, 8), it.from, it.through);
  return (
    <details>
      <summary>{t("What is excluded")}</summary>
      <ul class="faint">
        {excluded.map((it) => (
          <li>
            {describe(it)}: {reasons[it.reason]}.
          </li>
        ))}
      </ul>
    </details>
  );
}

/** Follows a job to its answer. `onCancel` lets its analyst give it up, perhaps to ask about an earlier version instead. */
export function Outcome({
  pool,
  job,
  question,
  meanings,
  onCancel,
}: {
  pool: Pool;
  job: string;
  question: Question;
  meanings?: Meanings;
  onCancel?(version?: number): void;
}) {
  const [state, setState] = useState<Job>();
  const [, work] = useLoaded((watch) => follow(pool, watch, job, setState), job);
  const last = state?.stage === "waiting" ? state.last_version : null;
  return (
    <>
      <Doing work={work}>{doing(state)}</Doing>
      {onCancel && state && work.busy && (
        <div class="row">
          {last !== null && <button onClick={() => onCancel(last)}>Ask about version {last} instead</button>}
          <button onClick={() => onCancel()}>Cancel this question</button>
        </div>
      )}
      {state?.stage === "refused" && <p class="notice warn">{t("There is no answer: {0}.", state.reason)}</p>}
      {state?.stage === "done" && (
        <>
          <Answer
            answer={state.answer}
            meanings={meanings}
            errors={"regression" in question ? question.regression.errors : undefined}
          />
          <p class="faint" role="status">
            {state.excluded.length > 0
              ? t(
                  "Answered on every trip saved up to position {0} of the log, but for those listed below.",
                  state.version,
                )
              : t("Answered on every trip saved up to position {0} of the log.", state.version)}{" "}
            {t("This page has checked the volunteers' signatures on it.")}
          </p>
          {!!state.since && (
            <p class="faint">
              {t("A figure is shown only if enough of its drivers have added trips since position {0}.", state.since)}
            </p>
          )}
          {state.excluded.length > 0 && <Exclusions excluded={state.excluded} />}
        </>
      )}
    </>
  );
}

function doing(job?: Job): string {
  switch (job?.stage) {
    case "held":
      return t("Held, to protect drivers: {0}.", job.reason);
    case "waiting":
      return [
        job.due_ms > Date.now() &&
          t("Waiting for the next edition of the trips, which is due {0}.", moment(job.due_ms)),
        job.lacking > 0 &&
          t("Waiting until {0} more {0|driver has|drivers have} added trips, so that nobody's stand out.", job.lacking),
      ]
        .filter(Boolean)
        .join(" ");
    case "queued":
      return t("Waiting for its turn behind other questions…");
    case "running":
      return t("The volunteers are working it out: pass {0}…", job.rounds_done + 1);
    default:
      return t("Looking it up…");
  }
}
