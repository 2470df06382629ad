// The researcher's page.

import { useEffect, useState } from "preact/hooks";
import type { Heading } from "../pool/frame.ts";
import { type Cost, type Draft, type Logged, alreadyOpen, ask, cancel, explain, needsReview } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import { Refusal, type Watch } from "../pool/trouble.ts";
import { type Bytes, hex } from "../sharing/borsh.ts";
import { Outcome } from "../ui/outcome.tsx";
import { Arrival, Figures, Tabs, useTab } from "../ui/parts.tsx";
import { wording } from "../ui/questions.tsx";
import { start } from "../ui/shell.tsx";
import { useStashed } from "../ui/stash.ts";
import { Framing } from "../ui/study.tsx";
import { whole } from "../ui/words.ts";
import { Doing, useTerms, useWork } from "../ui/work.tsx";
import { Earlier } from "./earlier.tsx";
import { Editor, useVersion } from "./editor.tsx";
import { Interim } from "./interim.tsx";
import { KeyHolder, KeyPicker, useKey } from "./key.tsx";
import { Review } from "./review.tsx";
import { StudyPicker } from "./study.tsx";

const TABS = ["Ask", "Earlier questions", "For reviewers"] as const;

start("research.html", ({ pool }: { pool: Pool }) => {
  const [tab, setTab] = useTab(TABS);
  const [key, setKey] = useKey();
  return (
    <>
      <h1>Ask the pool</h1>
      <p class="lead">Exact answers, from trips that nobody can read. Every question is public.</p>
      <Tabs label="Sections" tabs={TABS} open={tab} onOpen={setTab} />
      <div class="stack" hidden={tab !== "Ask"}>
        {key ? <KeyHolder secret={key} onForget={() => setKey(undefined)} /> : <KeyPicker onKey={setKey} />}
        <Asking pool={pool} secret={key} />
      </div>
      {tab === "Earlier questions" && <Earlier pool={pool} secret={key} />}
      {tab === "For reviewers" && <Review pool={pool} />}
    </>
  );
});

interface Plan {
  question: Logged;
  /** The one that was asked for, if any was. */
  version: number | null;
  cost: Cost;
  withoutLost: boolean;
  job?: string;
  /** Whether that job was open already. The cost is then that of a second one. */
  isRepeated?: boolean;
}

function draftOf({ question, version, cost: { weight, declaration }, withoutLost }: Plan): Draft {
  return { question, version, weight, declaration, withoutLost };
}

function Asking({ pool, secret: key }: { pool: Pool; secret?: Bytes }) {
  const [work, [terms]] = [useWork(), useTerms(pool)];
  const [plan, setPlan] = useStashed<Plan | undefined>(`ledgerline plan ${pool.charter.network}`, undefined);
  // Off by default. It gets an answer once the groups have given trips up as lost, where the job is otherwise refused;
  // that gain was not measured. It is off so that nobody takes such an answer for one of all acknowledged trips. Turn
  // it on after that refusal, if the rest will do. See journal/exclusions.md.
  const [withoutLost, setWithoutLost] = useState(false);
  // A mistake in a study is not to be pointed at in the editor.
  const [isStudy, setIsStudy] = useState(false);
  // A question that is only costed leaves the last job in view.
  const [costed, setCosted] = useState<Plan>();
  const [doing, setDoing] = useState("");
  const typed = useVersion();
  const forgetFailure = () => void (work.failure && work.stop());
  useEffect(forgetFailure, [key && hex(key), typed.text, withoutLost]);
  const pose = async (watch: Watch, written: Logged, run: boolean, version: number | null, heading?: Heading) => {
    setDoing("Planning it…");
    setCosted(undefined);
    if (run) setPlan(undefined);
    const cost = await explain(pool, watch, written, heading, version);
    const question = { ...written, ...cost.frame };
    const planned = { question, version, withoutLost, cost };
    if (!run || !key) return setCosted(planned);
    setDoing("Putting your question in the log…");
    setPlan(planned);
    const draft = draftOf(planned);
    // Of two alike, the first to be approved would use up the other's drivers.
    const open = await pool.persist(watch, () => alreadyOpen(pool, key, draft, heading));
    if (open) return setPlan({ ...planned, question: open.question, job: open.job, isRepeated: true });
    if (cost.futile) throw new Refusal(`Nothing was sent, since ${cost.futile}.`);
    setPlan({ ...planned, job: await ask(pool, watch, key, draft) });
  };
  const submit = (question: Logged, run: boolean, heading?: Heading) => {
    if (!typed.isValid) return;
    setIsStudy("study" in question);
    // A mistake in the next question must not lose a job that may still be open.
    const kept = plan?.job ? plan : undefined;
    work.start((watch) =>
      pose(watch, question, run, typed.position, heading).catch((error) => {
        if (kept && !watch.signal.aborted) setPlan(kept);
        throw error;
      }),
    );
  };
  // A job that was answered before it could be cancelled is not asked again, or both answers would be published.
  const giveUp = (version?: number) =>
    work.start(async (watch) => {
      setDoing("Cancelling it…");
      const isUnanswered = await cancel(pool, watch, key!, plan!.job!);
      if (isUnanswered && version !== undefined) await pose(watch, plan!.question, true, version);
    });
  const loneIn = (it?: Plan) => (it && !("study" in it.question) ? it.question : undefined);
  const lone = loneIn(plan);
  const latest = costed ?? plan;
  const idle = { ...work, busy: false, failure: undefined };
  return (
    <>
      <Editor
        charter={terms}
        mayRun={!!key}
        busy={work.busy}
        shown={loneIn(latest)}
        failure={isStudy ? undefined : work.failure}
        version={typed}
        onEdit={forgetFailure}
        onSubmit={submit}
      >
        <Doing work={isStudy ? idle : work}>{doing}</Doing>
      </Editor>
      <StudyPicker mayRun={!!key && typed.isValid} busy={work.busy} onChoose={forgetFailure} onSubmit={submit}>
        <Doing work={isStudy ? work : idle}>{doing}</Doing>
      </StudyPicker>
      <p class="faint">
        <button class="quiet" aria-pressed={withoutLost} onClick={() => setWithoutLost(!withoutLost)}>
          If some trips are lost: {withoutLost ? "go on without them" : "refuse"}
        </button>
      </p>
      {costed && <Costs {...costed} />}
      {plan?.job && (
        <section class="card" key={plan.job}>
          <Arrival>The answer</Arrival>
          <code>{wording(plan.question)}</code>
          {plan.version !== null && <p class="faint">Asked of version {plan.version}.</p>}
          {plan.isRepeated && (
            <>
              <p class="notice" role="status">
                You have asked this already, so nothing was sent. This is that job.
              </p>
              {"study" in plan.question && <Framing {...plan.question} />}
            </>
          )}
          <Outcome
            pool={pool}
            job={plan.job}
            question={plan.question}
            needsReview={needsReview(plan.cost)}
            onCancel={key && !work.busy ? giveUp : undefined}
            meanwhile={(state) =>
              lone && (
                <Interim
                  pool={pool}
                  secret={key}
                  job={plan.job!}
                  state={state}
                  draft={{ ...draftOf(plan), question: lone }}
                  onInstead={key && !work.busy ? giveUp : undefined}
                />
              )
            }
          />
          <p class="faint">
            Job <code>{plan.job}</code>
          </p>
        </section>
      )}
      {plan && !costed && !plan.isRepeated && <Costs {...plan} />}
    </>
  );
}

function Costs({ question, version, cost, job }: Plan) {
  const figures: [string, string][] = [
    [whole(cost.rows), "rows, padding included"],
    [whole(cost.rounds), cost.rounds === 1 ? "pass over them" : "passes over them"],
    [whole(cost.weight), "weight, the work on each row"],
  ];
  return (
    <section class="card" aria-live="polite">
      <h2>What it costs and publishes</h2>
      <code>{wording(question)}</code>
      {version !== null && <p class="faint">On version {version}.</p>}
      <Figures figures={figures} />
      {cost.futile && !job && <p class="notice warn">It would be refused now, since {cost.futile}.</p>}
      <ul>
        {cost.plan.map((line) => (
          <li>{line}</li>
        ))}
      </ul>
    </section>
  );
}
