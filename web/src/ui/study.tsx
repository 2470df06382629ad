// A study's answers, each under its question's name.

import type { NamedQuestion, Study } from "../pool/jobs.ts";
import { Answer } from "./answer.tsx";
import type { Source } from "./downloads.tsx";
import { t } from "./language.ts";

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
