// What a standing study has found so far: for each question a line chart, and each run's own answer.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { type Frame, periodOf } from "../pool/frame.ts";
import type { Errors, Fit, NamedQuestion, Rows } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import { type Progress, type Run, fetchRuns, progressOf } from "../pool/series.ts";
import { sleep } from "../pool/trouble.ts";
import { figuresOf, isNumeric, levelsOf, linesOf, shown, unitsOf } from "./answer.tsx";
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
  question: Frame & { study: NamedQuestion[] };
  /** They are spared the reasons, which are in English. */
  forDrivers?: boolean;
  /** Shows one run, as any other job. */
  children(job: string): ComponentChildren;
}

/** With the first day of its period. */
type Dated = Run & { period: string };

export function Series({ pool, job, question: asked, forDrivers, children: show }: Props) {
  const [[runs, setRuns], [chosen, setChosen]] = [useState<Dated[]>([]), useState("")];
  const [progress, setProgress] = useState<Progress>();
  const [, work] = useLoaded(async (watch) => {
    for (let known: Run[] = []; ;) {
      const now = await pool.persist(watch, () => progressOf(pool, job));
      const dated = (run: Run) => ({ ...run, period: periodOf(asked, now.places[now.runs.indexOf(run.job)]) });
      known = await fetchRuns(pool, watch, now.runs, (runs) => setRuns(runs.map(dated)), known);
      setProgress(now);
      if (now.under_way === 0 && !now.next_run) return;
      const isNear = now.under_way > 0 || Date.parse(now.next_run!) <= Date.now();
      await sleep(isNear ? SOON_MS : SELDOM_MS, watch.signal);
    }
  }, job);
  const options = runs.map(({ job, period }) => [job, date(period)]);
  return (
    <>
      <Doing work={work}>{!progress && t("Fetching its runs…")}</Doing>
      {runs.length > 0 && asked.study.map((question, at) => <Trend {...{ job, question, at, runs, forDrivers }} />)}
      {progress && (
        <p class="faint" role="status">
          {prospect(progress)}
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

export function prospect({ runs, under_way, next_run, is_put_off }: Progress): string {
  const isDue = !!next_run && (is_put_off || Date.parse(next_run) <= Date.now());
  const toCome = [
    under_way > 0 && t("{0} more {0|is|are} under way.", under_way),
    next_run && !isDue && t("The next is due on {0}.", date(next_run)),
    isDue && !is_put_off && t("The next is about to begin."),
    is_put_off && t("The next is put off for up to a day, in case the network's clocks are wrong."),
  ].filter(Boolean);
  const past = t("It is a standing study, and has had {0} {0|run|runs}.", runs.length);
  return [past, ...(toCome.length > 0 ? toCome : [t("No further run will begin.")])].join(" ");
}

/** Why a run has no figure for one question, if it has none. */
function gapIn({ found, reason }: Run, at: number): string | undefined {
  const answer = found?.answer.questions[at];
  if (!answer || "refused" in answer) return answer?.refused ?? reason;
  if (!("rows" in answer) || answer.rows.length > 0) return undefined;
  const isWithheld = answer.withheld.length > (answer.withheld_unasked?.length ?? 0);
  return isWithheld ? "it has no rows, since too few drivers count in its cells" : "it has no rows";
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

interface Following {
  job: string;
  question: NamedQuestion;
  /** Its place in the study. */
  at: number;
  runs: Dated[];
  forDrivers?: boolean;
}

function Trend({ job, question, at, runs, forDrivers }: Following) {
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
  const gaps = runs.map((run) => gapIn(run, at));
  const periodsWith = (gap: string) => runs.flatMap((run, at) => (gaps[at] === gap ? date(run.period) : []));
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
        periods={runs.map(({ period }) => date(period))}
        lines={drawn.map(line)}
        breaks={breaks}
        format={(value) => (table ? shown(table, value, column) : digits(value))}
      />
      {[...new Set(gaps)].map(
        (gap) =>
          gap && (
            <p class="faint">
              {t("There is no figure for {0}.", periodsWith(gap).join("; "))} {!forDrivers && `The reason: ${gap}.`}
            </p>
          ),
      )}
      {breaks.length > 0 && (
        <p class="notice">
          {t(
            "The fit's cells, terms or reference levels change on {0}. Do not compare coefficients across a change.",
            breaks.map((at) => date(runs[at].period)).join("; "),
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

/** A period with no figure has one line, which says why. */
function filed(runs: Dated[], at: number, errors: Errors): string {
  const answers = runs.map((run) => answerIn(run, at));
  const [first, bases] = [answers.find(Boolean)!, basesOf(answers)];
  const [[own], units] = [linesOf(first, errors), "rows" in first ? unitsOf(first) : []];
  const lines = runs.flatMap((run, index): Cell[][] => {
    const [answer, gap, { period, job, found }] = [answers[index], gapIn(run, at), run];
    const rows = gap ? [own.map(() => null)] : linesOf(answer!, errors).slice(1);
    const about = [job, found?.sample ? `${found.sample} of the drivers` : null, found?.answer.held_out ?? null];
    const basis = answer && "coef" in answer ? [bases[index]!, levelsOf(answer).join("; ")] : [null, null];
    const marks = [...units.map(([, unit]) => unit), ...about, gap ?? null, ...("coef" in first ? basis : [])];
    return rows.map((row) => [period, ...row, ...marks]);
  });
  const titles = [...units.map(([title]) => title), "job", "sample", "held_out", "no_figure"];
  return csv(["period", ...own, ...titles, ...("coef" in first ? ["basis", "references"] : [])], lines);
}
