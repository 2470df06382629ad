// A study's answers, each under its question's name.

import type { NamedQuestion, Study } from "../pool/jobs.ts";
import { Answer } from "./answer.tsx";
import { t } from "./language.ts";

export const StudyAnswers = ({ study, asked }: { study: Study; asked: NamedQuestion[] }) => (
  <>
    {study.questions.map((answer, at) => (
      <>
        <h3>{answer.name}</h3>
        {"refused" in answer ? (
          <p class="notice warn">{t("There is no answer: {0}.", answer.refused)}</p>
        ) : (
          <Answer answer={answer} errors={"regression" in asked[at] ? asked[at].regression.errors : undefined} />
        )}
      </>
    ))}
    {study.held_out && <p class="faint">{t("To protect drivers, a study leaves out one trip in sixteen.")}</p>}
  </>
);
