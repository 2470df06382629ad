// Giving a job up.

import { useState } from "preact/hooks";
import type { Logged } from "../pool/jobs.ts";

/** Whether a job is a study, or has been approved. */
export const isDear = (question: Logged, needsReview = false, stage?: string) =>
  "study" in question || (needsReview && stage !== "held");

/** Asks first if the job is dear. */
export function Cancel({ isDear, onCancel }: { isDear: boolean; onCancel(): void }) {
  const [isAsking, setAsking] = useState(false);
  if (!isAsking) return <button onClick={() => (isDear ? setAsking(true) : onCancel())}>Cancel this question</button>;
  return (
    <div class="stack">
      <p class="notice warn" role="alert">
        This cannot be undone. Any approvals are lost, what it has used up stays so, and a standing study has no further
        run.
      </p>
      <div class="row">
        <button onClick={() => setAsking(false)}>Keep it</button>
        <button onClick={() => onCancel()}>Yes, cancel it</button>
      </div>
    </div>
  );
}
