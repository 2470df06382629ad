// How far one job has come, and its answer.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { type Earlier, type Excluded, type Job, type Logged, type Rows, follow } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import { Answer, LastPublished } from "./answer.tsx";
import { Cancel, isDear } from "./cancel.tsx";
import { t } from "./language.ts";
import { Series } from "./series.tsx";
import { Framing, StudyAnswers } from "./study.tsx";
import type { Meanings } from "./titles.ts";
import { moment } from "./words.ts";
import { Doing, useLoaded } from "./work.tsx";

/** A volunteer's reason may name an option of the command. */
const OPTIONS = {
  "--thin drop": "end the formula with “, thin = drop”",
  "--thin pool": "write pool(key, 'a', 'b') for the factor",
  "--without-lost": "press “If some trips are lost”",
  "--explain": "press “See its cost first”",
  "--version": "fill in “Version”",
};

const Options = ({ reason }: { reason: string }) =>
  Object.entries(OPTIONS)
    .filter(([option]) => reason.includes(option))
    .map(([option, here]) => <p class="faint">{`For ${option}, under Ask, ${here}.`}</p>);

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

/** What an answer's version leaves out. */
export const Caveats = ({ since, excluded }: { since: number | null; excluded: Excluded[] }) => (
  <>
    {!!since && (
      <p class="faint">
        {t("A figure is shown only if enough of its drivers have added trips since position {0}.", since)}
      </p>
    )}
    {excluded.length > 0 && <Exclusions excluded={excluded} />}
  </>
);

interface Withholding {
  pool: Pool;
  job: string;
  answer: Rows & { meanings?: Meanings };
  forDrivers?: boolean;
}

/** What earlier editions have shown of the cells that an answer withholds. */
function Before({ pool, job, answer, forDrivers }: Withholding) {
  const [earlier] = useLoaded(
    (watch) => pool.persist(watch, () => pool.askAny<Earlier>({ about: "earlier", job })),
    job,
  );
  if (!earlier) return null;
  const { last_version_with_figures: last, weekly_version: weekly } = earlier;
  return (
    <>
      {!forDrivers && last && <p class="faint">Version {last} was the last with figures.</p>}
      {!forDrivers && weekly && <p class="faint">The last weekly edition is version {weekly}.</p>}
      <LastPublished answer={answer} earlier={earlier} />
    </>
  );
}

function coverage({ version, excluded, answer }: Job & { stage: "done" }): string {
  if ("questions" in answer && answer.held_out) {
    return t(
      "To protect drivers, a study leaves out one trip in sixteen. It takes the others that were saved up to position {0} of the log, but for any listed below.",
      version,
    );
  }
  return excluded.length > 0
    ? t("Answered on every trip saved up to position {0} of the log, but for those listed below.", version)
    : t("Answered on every trip saved up to position {0} of the log.", version);
}

/** Follows a job to its answer. `onCancel` lets its analyst give it up. */
export function Outcome({
  pool,
  job,
  question,
  meanings,
  forDrivers,
  needsReview,
  onCancel,
  meanwhile,
}: {
  pool: Pool;
  job: string;
  question: Logged;
  meanings?: Meanings;
  /** They are spared the reasons, which are advice to the analyst, and in English. */
  forDrivers?: boolean;
  needsReview?: boolean;
  onCancel?(): void;
  /** What is shown until the job ends. */
  meanwhile?(state: Job): ComponentChildren;
}) {
  const [state, setState] = useState<Job>();
  const [, work] = useLoaded((watch) => follow(pool, watch, job, setState), job);
  return (
    <>
      <Doing work={work}>
        {forDrivers && state?.stage === "held" ? t("Held until the drivers' groups have reviewed it.") : doing(state)}
      </Doing>
      {onCancel && state && work.busy && (
        <div class="row">
          <Cancel isDear={isDear(question, needsReview, state.stage)} onCancel={onCancel} />
        </div>
      )}
      {state && !["done", "refused", "unknown", "standing"].includes(state.stage) && meanwhile?.(state)}
      {state?.stage === "unknown" && !work.busy && (
        <p class="notice warn">
          {t("It is not among the recent questions, which are all that this page can show.")}{" "}
          {!forDrivers && <code>ledgerline result {job}</code>}
        </p>
      )}
      {state?.stage === "standing" && "study" in question && (
        <Series {...{ pool, job, question, forDrivers }}>
          {(run) => <Outcome key={run} {...{ pool, question, forDrivers }} job={run} />}
        </Series>
      )}
      {state?.stage === "refused" && (
        <p class="notice warn">
          {forDrivers
            ? t("It was refused or cancelled, so there is no answer.")
            : `There is no answer: ${state.reason}.`}
        </p>
      )}
      {state && "reason" in state && !forDrivers && <Options reason={state.reason} />}
      {state?.stage === "done" && (
        <>
          {state.interim && (
            <p class="notice warn">
              {t("This is an interim answer, on older trips. The fresh one is listed apart, under the same question.")}
            </p>
          )}
          {state.may_be_misdated && (
            <p class="notice bad">
              Do not rely on this answer. Wrong clocks or an earlier release may have misdated some trips, so saved_at
              may have chosen the wrong ones. Ask again, with other bounds if this comes back.
            </p>
          )}
          {"questions" in state.answer ? (
            "study" in question && (
              <StudyAnswers study={state.answer} asked={question.study} source={{ ...state, job }} />
            )
          ) : (
            <Answer
              answer={state.answer}
              source={{ ...state, job }}
              meanings={meanings}
              errors={"regression" in question ? question.regression.errors : undefined}
            />
          )}
          <p class="faint" role="status">
            {coverage(state)} {t("This page has checked the volunteers' signatures on it.")}
          </p>
          <Framing {...state} />
          <Caveats {...state} />
          {state.counts_only_new && "rows" in state.answer && state.answer.withheld.length > 0 && (
            <Before {...{ pool, job, forDrivers }} answer={{ ...state.answer, meanings }} />
          )}
        </>
      )}
    </>
  );
}

function doing(job?: Job): string {
  switch (job?.stage) {
    case "held":
      return `Held, to protect drivers: ${job.reason}.`;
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
