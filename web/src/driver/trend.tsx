// Pay in the driver's cities, period by period. Every page fetches the same runs of all cities, and finds its lines on the device.

import { useState } from "preact/hooks";
import type { Pool } from "../pool/pool.ts";
import { type Run, fetchRuns, progressOf, standingStudies } from "../pool/series.ts";
import { t } from "../ui/language.ts";
import { Lines } from "../ui/lines.tsx";
import { answerIn } from "../ui/series.tsx";
import { asksPayByCity } from "../ui/titles.ts";
import { date, money, named } from "../ui/words.ts";
import { useLoaded } from "../ui/work.tsx";

/** Half a year of weeks. Each is another call. */
const MOST_RUNS = 26;

/** It shows nothing unless some standing study asks for pay by city. */
export function Trend({ pool, cities }: { pool: Pool; cities: string[] }) {
  const [found, setFound] = useState<{ runs: Run[]; at: number }>();
  useLoaded(async (watch) => {
    for (const { job, question } of await pool.persist(watch, () => standingStudies(pool))) {
      const at = "study" in question ? question.study.findIndex(asksPayByCity) : -1;
      const { runs = [] } = at < 0 ? {} : await pool.persist(watch, () => progressOf(pool, job));
      if (runs.length > 0) return fetchRuns(pool, watch, runs.slice(-MOST_RUNS), (runs) => setFound({ runs, at }));
    }
  });
  if (!found) return null;
  const pay = (city: string) => (run: Run) => {
    const answer = answerIn(run, found.at);
    return Number((answer && "rows" in answer ? answer.rows.find(([name]) => name === city)?.[1] : null) ?? NaN);
  };
  const periods = found.runs.map(({ found }) => (found ? date(found.period!) : ""));
  const all = cities.map((city) => ({ name: named(city), values: found.runs.map(pay(city)) }));
  const lines = all.filter(({ values }) => values.some(Number.isFinite));
  if (lines.length === 0) return null;
  const spoken = lines.map(({ name, values }) => {
    const points = values.flatMap((value, at) => (Number.isFinite(value) ? `${periods[at]}: ${money(value)}` : []));
    return `${name}. ${points.join("; ")}.`;
  });
  const title = t("Pay an hour on the typical trip, over time");
  return (
    <>
      <h3>{title}</h3>
      <Lines label={`${title}. ${spoken.join(" ")}`} {...{ periods, lines }} format={money} />
    </>
  );
}
