// The last edition's answer, while a question waits for the next: docs/reference/jobs.md#interim-answers.

import { useState } from "preact/hooks";
import { answeredOn } from "../pool/interim.ts";
import { type Draft, type Job, type Question, follow, prepare, send } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import type { Watch } from "../pool/trouble.ts";
import { type Bytes, hex, unhex } from "../sharing/borsh.ts";
import { Answer } from "../ui/answer.tsx";
import { Caveats } from "../ui/outcome.tsx";
import { useStashed } from "../ui/stash.ts";
import { Doing, useLoaded } from "../ui/work.tsx";

/** An edition that is due as soon as this is not worth a second job. */
const IMMINENT_MS = 1000;

/** The job that has the interim answer. A second job's request is stashed before it is sent, so a reload makes no other. */
interface Source {
  job: string;
  signed?: string;
}

interface Props {
  pool: Pool;
  secret?: Bytes;
  /** The job whose answer will be the fresh one, how far it has come, and what it asks. */
  job: string;
  state: Job;
  draft: Draft & { question: Question };
  /** Gives the job up, to ask about a version that is known to have an answer. */
  onInstead?(version: number): void;
}

export function Interim(props: Props) {
  const { pool, secret, job, state } = props;
  const [source, setSource] = useStashed<Source | undefined>(`ledgerline interim ${job}`, undefined);
  const version = state.stage === "waiting" ? state.last_version : null;
  const isFarOff = state.stage === "waiting" && (state.lacking > 0 || state.due_ms > Date.now() + IMMINENT_MS);
  const signer = isFarOff ? secret : undefined;
  const choose = async (watch: Watch) => {
    if (source || version === null) return;
    const logged = await pool.persist(watch, () => answeredOn(pool, props.draft.question, version));
    if (logged) return setSource({ job: logged });
    if (!signer) return;
    const second = await prepare(pool, watch, signer, { ...props.draft, version }, true);
    setSource({ job: second.job, signed: hex(second.signed) });
  };
  useLoaded(choose, `${version} ${!!signer}`);
  const onInstead = version === null ? undefined : props.onInstead;
  return source ? <InterimAnswer {...props} source={source} onInstead={onInstead} /> : null;
}

function InterimAnswer({ pool, source, draft: { question }, onInstead }: Props & { source: Source }) {
  const { job, signed } = source;
  const [state, setState] = useState<Job>();
  const [, work] = useLoaded(async (watch) => {
    const found = await pool.persist(watch, () => pool.askAny<Job>({ about: "job", job }));
    if (found.stage === "done") return setState(found);
    if (found.stage === "unknown") {
      if (!signed) return;
      await send(pool, watch, { job, signed: unhex(signed) });
    }
    await follow(pool, watch, job, setState);
  }, job);
  if (work.failure) return <p class="faint">There is no interim answer. {work.failure}</p>;
  if (state?.stage === "refused") return <p class="faint">There is no interim answer: {state.reason}.</p>;
  if (state?.stage !== "done" || "questions" in state.answer)
    return <Doing work={work}>Meanwhile, getting the last edition's answer…</Doing>;
  return (
    <section class="stack interim" aria-label="Interim answer">
      <h3>Interim answer, on version {state.version}</h3>
      <p class="notice warn" role="status">
        This is the last edition's answer. It has no trip saved after position {state.version} of the log. The fresh
        answer will take its place.
      </p>
      <Answer
        answer={state.answer}
        errors={"regression" in question ? question.regression.errors : undefined}
        source={{ ...state, job, interim: true }}
      />
      <Caveats {...state} />
      {onInstead && <button onClick={() => onInstead(state.version)}>Ask about version {state.version} instead</button>}
      <p class="faint">
        These figures are from job <code>{job}</code>
      </p>
    </section>
  );
}
