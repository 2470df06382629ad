// What a standing study has found so far: for each question a line chart, and each run's own answer.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Errors, Fit, NamedQuestion, Rows } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import { type Progress, type Run, fetchRuns, progressOf } from "../pool/series.ts";
import { sleep } from "../pool/trouble.ts";
import { figuresOf, isNumeric, levelsOf, linesOf, shown } from "./answer.tsx";
import { type Cell, csv } from "./csv.ts";
import { t } from "./language.ts";
import { type Line, Lines, MOST_LINES } from "./lines.tsx";
import { approximate, digits } from "./numbers.ts";
import { Choice, Download } from "./parts.tsx";
import { date, short } from "./words.ts";
import { Doing, useLoaded } from "./work.tsx";

/** How often it looks for further runs. */
const [SOON_MS, SELDOM_MS] = [3000, 60_000];

interface Props {
  pool: Pool;
  job: string;
  asked: NamedQuestion[];
  /** Shows one run, as any other job. */
  children(job: string): ComponentChildren;
}

export function Series({ pool, job, asked, children: show }: Props) {
  const [[runs, setRuns], [chosen, setChosen]] = [useState<Run[]>([]), useState("")];
  const [progress, setProgress] = useState<Progress>();
  const [, work] = useLoaded(async (watch) => {
    for (let known: Run[] = []; ;) {
      const now = await pool.persist(watch, () => progressOf(pool, job));
      known = await fetchRuns(pool, watch, now.runs, setRuns, known);
      setProgress(now);
      if (now.under_way === 0 && !now.next_run) return;
      const isNear = now.under_way > 0 || Date.parse(now.next_run!) <= Date.now();
      await sleep(isNear ? SOON_MS : SELDOM_MS, watch.signal);
    }
  }, job);
  const options = runs.map(({ job, found }) => [job, found ? date(found.period!) : t("One that has no answer")]);
  return (
    <>
      <Doing work={work}>{!progress && t("Fetching its runs…")}</Doing>
      {runs.length > 0 && asked.map((question, at) => <Trend {...{ job, question, at, runs }} />)}
      {progress && (
        <p class="faint" role="status">
          {t("It is a standing study, and has had {0} {0|run|runs}.", progress.runs.length)}{" "}
          {progress.next_run ? t("The next is due on {0}.", date(progress.next_run)) : t("No further run will begin.")}
        </p>
      )}
      {runs.length > 0 && (
        <Choice
          label={t("One period's figures")}
          value={chosen}
          options={[["", t("Choose one")], ...options]}
          onChoose={setChosen}
        />
      )}
      {chosen && show(chosen)}
    </>
  );
}

/** One question's answer in one run, if it has one. */
export function answerIn({ found }: Run, at: number): Rows | Fit | undefined {
  const answer = found?.answer.questions[at];
  return answer && !("refused" in answer) ? answer : undefined;
}

/** A table's numbers in one column by their cells, or a fit's by their terms. A list of quantiles has one for each. */
function numbersOf(answer: Rows | Fit | undefined, column: number): [string, number][] {
  if (!answer) return [];
  if (!("rows" in answer)) return Object.entries(answer.coef).map(([term, value]) => [term, approximate(value)]);
  return answer.rows.flatMap((row): [string, number][] => {
    const [cell, value] = [answer.key_columns.map((at) => shown(answer, row[at], at) || "NULL"), row[column]];
    const name = cell.join(", ") || answer.columns[column];
    if (!Array.isArray(value)) return [[name, approximate(value)]];
    return value.map((item, at) => [`${name} (${at + 1}/${value.length})`, approximate(item)]);
  });
}

/** Numbers each fit's cells, terms and reference levels, as `bases` does in crates/client/src/analyst/series.rs. */
function basesOf(answers: (Rows | Fit | undefined)[]): (number | undefined)[] {
  const keys = answers.map(
    (it) => it && "coef" in it && JSON.stringify([it.cells, Object.keys(it.coef), it.references]),
  );
  const known = [...new Set(keys.filter(Boolean))];
  return keys.map((key) => (key ? known.indexOf(key) + 1 : undefined));
}

function Trend({ job, question, at, runs }: { job: string; question: NamedQuestion; at: number; runs: Run[] }) {
  const [{ name }, errors] = [question, "regression" in question ? question.regression.errors : "classical"] as const;
  const answers = runs.map((run) => answerIn(run, at));
  const table = answers.find((it): it is Rows => !!it && "rows" in it);
  const columns = table ? figuresOf(table).filter((column) => isNumeric(table, column)) : [];
  const [[picked, setPicked], [only, setOnly]] = [useState<number>(), useState("")];
  const column = picked ?? columns[0];
  const numbers = answers.map((answer) => new Map(numbersOf(answer, column)));
  const names = [...new Set(numbers.flatMap((own) => [...own.keys()]))];
  const line = (name: string): Line => ({ name, values: numbers.map((own) => own.get(name) ?? NaN) });
  const bases = basesOf(answers);
  const breaks = bases.flatMap((basis, at) => {
    const before = bases.slice(0, at).findLast(Boolean);
    return basis && before && basis !== before ? [at] : [];
  });
  // Coefficients have different units.
  const together = table ? MOST_LINES : 1;
  const drawn = names.includes(only) ? [only] : table ? names.slice(0, together) : names.slice(-1);
  const first = table ? [["", names.length > together ? t("The first {0}", together) : t("All")]] : [];
  return (
    <>
      <h3>{name}</h3>
      {columns.length > 1 && (
        <Choice
          label={t("Chart")}
          value={String(column)}
          options={columns.map((it) => [String(it), table!.columns[it]])}
          onChoose={(it) => setPicked(Number(it))}
        />
      )}
      {names.length > 1 && (
        <Choice
          label={t("Lines")}
          value={table ? only : drawn[0]}
          options={[...first, ...names.map((it) => [it])]}
          onChoose={setOnly}
        />
      )}
      {names.length === 0 && <p class="notice">{t("No run has shown a figure yet.")}</p>}
      <Lines
        label={t("A line chart: {0}. The file and each period's table have the same numbers.", name)}
        periods={runs.map(({ found }) => (found ? date(found.period!) : ""))}
        lines={drawn.map(line)}
        breaks={breaks}
        format={(value) => (table ? shown(table, value, column) : digits(value))}
      />
      {breaks.length > 0 && (
        <p class="notice">
          {t(
            "The fit's cells, terms or reference levels change on {0}. Do not compare coefficients across a change.",
            breaks.map((at) => date(runs[at].found!.period!)).join("; "),
          )}
        </p>
      )}
      {names.length > 0 && (
        <div class="row">
          <Download name={`series-${at + 1}-job-${short(job)}.csv`} text={() => filed(runs, at, errors)}>
            {t("Download all periods as CSV")}
          </Download>
        </div>
      )}
    </>
  );
}

function filed(runs: Run[], at: number, errors: Errors): string {
  let [header, all]: [string[], Cell[][]] = [[], []];
  const bases = basesOf(runs.map((run) => answerIn(run, at)));
  for (const [index, run] of runs.entries()) {
    const answer = answerIn(run, at);
    if (!answer) continue;
    const basis = "coef" in answer ? { basis: bases[index]!, references: levelsOf(answer).join("; ") } : {};
    const [[own, ...rows], { period, sample, answer: study }] = [linesOf(answer, errors), run.found!];
    header = ["period", ...own, "job", "sample", "held_out", ...Object.keys(basis)];
    const about = [run.job, sample ? `${sample} of the drivers` : null, study.held_out, ...Object.values(basis)];
    all = all.concat(rows.map((row) => [period!, ...row, ...about]));
  }
  return csv(header, all);
}
