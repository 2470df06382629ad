// The driver's pay beside their city's. Every page fetches the same table of all cities, and finds its row on the device.

import { routineAnalyst } from "../pool/interim.ts";
import type { Job, Listed, Rows } from "../pool/jobs.ts";
import type { Pool } from "../pool/pool.ts";
import { type Trip, hourlyPay } from "../trips/trip.ts";
import { t } from "../ui/language.ts";
import { Bar } from "../ui/parts.tsx";
import { asksPayByCity } from "../ui/titles.ts";
import { moment, money, named } from "../ui/words.ts";
import { Doing, useLoaded } from "../ui/work.tsx";
import { Trend } from "./trend.tsx";

const MOST_CITIES = 3;

const median = (numbers: number[]) => numbers.sort((a, b) => a - b)[(numbers.length - 1) >> 1];

interface Published {
  rows: Rows["rows"];
  listed?: Listed;
}

/** The latest answer about pay by city. It is given no trip, so what it asks cannot depend on one. */
export async function payByCity(pool: Pool): Promise<Published> {
  const all = await pool.askAny<Listed[]>({ about: "search", text: "median(hourly_pay)" });
  // A routine question names the latest edition. Any other that names one may be about far older trips.
  const mayBeOld = ({ named, analyst }: Listed) => Number(named !== null && analyst !== routineAnalyst());
  const alike = all.filter(({ question }) => asksPayByCity(question));
  for (const listed of alike.sort((one, other) => mayBeOld(one) - mayBeOld(other))) {
    const found = await pool.askAny<Job>({ about: "job", job: listed.job });
    if (found.stage === "done" && "rows" in found.answer) return { rows: found.answer.rows, listed };
  }
  return { rows: [] };
}

export function Compare({ pool, trips }: { pool: Pool; trips: Trip[] }) {
  const [answer, work] = useLoaded((watch) => pool.persist(watch, () => payByCity(pool)));
  const byCity = [...new Set(trips.map(({ city }) => city))].map((city) => trips.filter((it) => it.city === city));
  const chief = byCity.sort((a, b) => b.length - a.length).slice(0, MOST_CITIES);
  return (
    <section class="card">
      <h2>{t("You and your city")}</h2>
      {/* Whatever holds the network up is said once, beside the button that sends. */}
      <Doing work={{ ...work, trouble: undefined }}>{t("Fetching what has been published…")}</Doing>
      {answer && chief.map((trips) => <City trips={trips} rows={answer.rows} />)}
      {answer?.listed && (
        <p class="faint">
          {t(
            "Pay an hour on the typical trip, with tips, for all apps and years, as asked on {0}. This page fetched every city's figure, so it told nobody yours.",
            moment(answer.listed.time_ms),
          )}
        </p>
      )}
      <Trend pool={pool} cities={chief.map(([{ city }]) => city)} />
    </section>
  );
}

function City({ trips, rows }: { trips: Trip[]; rows: Published["rows"] }) {
  const city = named(trips[0].city);
  const theirs = Number(rows.find(([name]) => name === trips[0].city)?.[1]);
  if (!(theirs > 0))
    return <p>{t("This page found no recent figure for {0}. Your trips can help to make one.", city)}</p>;
  const yours = median(trips.map(hourlyPay));
  const gap = Math.round((100 * (yours - theirs)) / theirs);
  const bar = (name: string, cents: number, kind?: string) => (
    <>
      <span>{name}</span>
      <Bar size={cents} among={[yours, theirs]} kind={kind} />
      <span class="number">{money(cents)}</span>
    </>
  );
  return (
    <>
      <h3>
        {gap === 0 && t("You earn what is typical in {0}", city)}
        {gap > 0 && t("You earn {0}% more than is typical in {1}", gap, city)}
        {gap < 0 && t("You earn {0}% less than is typical in {1}", -gap, city)}
      </h3>
      <div class="bars">
        {bar(t("You"), yours)}
        {bar(city, theirs, "others")}
      </div>
    </>
  );
}
