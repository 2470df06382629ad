// A study's answers, each under its question's name.

import type { Frame } from "../pool/frame.ts";
import type { NamedQuestion, Study } from "../pool/jobs.ts";
import { Answer } from "./answer.tsx";
import type { Source } from "./downloads.tsx";
import { t } from "./language.ts";
import { date, short } from "./words.ts";

export const StudyAnswers = ({ study, asked, source }: { study: Study; asked: NamedQuestion[]; source: Source }) => (
  <>
    {study.questions.map((answer, at) => (
      <>
        <h3>{answer.name}</h3>
        {"refused" in answer ? (
          <p class="notice warn">{t("There is no answer: {0}.", answer.refused)}</p>
        ) : (
          <Answer
            answer={answer}
            source={{ ...source, study: { name: answer.name, held_out: study.held_out } }}
            errors={"regression" in asked[at] ? asked[at].regression.errors : undefined}
          />
        )}
      </>
    ))}
  </>
);

/** Which of those trips a study takes, if not all. */
export function Framing({ sample, saved, started, every, again }: Frame) {
  const sentences = [
    again && t("It revises study {0}, on the very same trips.", short(again)),
    every === "week" && t("It is run for each week."),
    every === "month" && t("It is run for each month."),
    started && t("It takes only the trips that began from {0} to {1}.", ...started.map(date)),
    saved && t("It takes only the trips that were saved from {0} to {1}.", ...saved.map(date)),
    sample && t("It takes a sample: {0} of the drivers. Counts and totals are not scaled up.", sample),
  ].filter(Boolean);
  return sentences.length > 0 ? <p class="faint">{sentences.join(" ")}</p> : null;
}
