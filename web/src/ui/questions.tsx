// What the pool has been asked.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { routineAnalyst } from "../pool/interim.ts";
import { type Listed, type Logged, latestJobs } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import type { Selection } from "../pool/testimony.ts";
import { kindOf } from "./answer.tsx";
import { Cancel, isDear } from "./cancel.tsx";
import { t } from "./language.ts";
import { Outcome } from "./outcome.tsx";
import { Framing } from "./study.tsx";
import { meaningsOf, title } from "./titles.ts";
import { moment, short } from "./words.ts";
import { Doing, usePolled } from "./work.tsx";

const REFRESH_MS = 15_000;
const STAGES = {
  held: "Held for review",
  waiting: "Waiting for new trips",
  admitted: "Under way",
  standing: "Standing",
  finished: "Ended",
  ran: "It ran",
  refused: "Refused",
  cancelled: "Cancelled",
};

interface Listing {
  pool: Pool;
  selection?: Selection;
  /** What is said if there are no such jobs. */
  none: string;
  children(listed: Listed, isLatest: boolean): ComponentChildren;
}

export function Jobs({ pool, selection = {}, none, children: card }: Listing) {
  const [pages, setPages] = useState(1);
  const [found, work] = usePolled(pool, pages * REFRESH_MS, () => latestJobs(pool, selection, pages), pages);
  return (
    <>
      <Doing work={work}>{!found && t("Fetching the latest questions…")}</Doing>
      {found?.jobs.length === 0 && <p class="card">{none}</p>}
      {found?.jobs.map((listed) => card(listed, listed === found.jobs.find((it) => !it.interim)))}
      {!!found?.earlier && (
        <button onClick={() => setPages(pages + 1)}>{t("Show earlier questions ({0} more)", found.earlier)}</button>
      )}
    </>
  );
}

export function wording(question: Logged): string {
  if ("study" in question) return question.study.map((it) => `${it.name}: ${wording(it)}`).join(";\n");
  if ("sql" in question) return question.sql;
  const { formula, filter, errors } = question.regression;
  return `${filter ? `${formula} where ${filter}` : formula} (${kindOf(errors)})`;
}

/** The network asks some questions itself, with a key that everybody knows. */
function origin({ question, analyst, time_ms }: Listed): string {
  if ("study" in question && question.series)
    return t("{0}, as a run of standing study {1}", moment(time_ms), short(question.series));
  return analyst === routineAnalyst()
    ? t("{0}, as a routine question", moment(time_ms))
    : t("{0}, by researcher {1}", moment(time_ms), short(analyst));
}

interface Showing {
  pool: Pool;
  listed: Listed;
  isOpen: boolean;
  forDrivers?: boolean;
  onCancel?(): void;
}

export function Asked({ pool, listed, isOpen, forDrivers, onCancel }: Showing) {
  const { job, question, stage } = listed;
  const [open, setOpen] = useState(isOpen);
  const exact = <code>{wording(question)}</code>;
  return (
    <article class="card">
      <div>
        <h2>{title(question)}</h2>
        <p class="faint">{origin(listed)}</p>
        {"study" in question && <Framing {...question} />}
        {listed.named !== null && (
          <p class="faint">
            {listed.interim
              ? t("An interim answer, on the trips saved up to position {0}", listed.named)
              : t("About the trips saved up to position {0}", listed.named)}
          </p>
        )}
      </div>
      {!forDrivers && (
        <>
          {exact}
          <p class="faint">
            {stage && <strong>{STAGES[listed.end ?? stage]}.</strong>} Job <code>{job}</code>
          </p>
        </>
      )}
      {onCancel && stage !== "finished" && (
        <Cancel isDear={isDear(question, listed.needs_review, stage)} onCancel={onCancel} />
      )}
      <details open={open} onToggle={(event) => setOpen(event.currentTarget.open)}>
        <summary>{t("What it found")}</summary>
        <div class="stack">
          {open && (
            <Outcome
              {...{ pool, job, question, forDrivers }}
              meanings={forDrivers ? meaningsOf(question) : undefined}
            />
          )}
        </div>
      </details>
      {forDrivers && (
        <details>
          <summary>{t("The exact question")}</summary>
          {exact}
        </details>
      )}
    </article>
  );
}
