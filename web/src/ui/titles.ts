// Questions in plain words. Only the simplest are put so: a title that misled would be worse than none.

import type { Logged } from "../pool/jobs.ts";
import { t } from "./language.ts";
import { named } from "./words.ts";

/** What each column of an answer was computed as, in order, without its alias. */
export type Meanings = string[];

const SIMPLE =
  /^select ([\w (),*]+?) from trips(?: where (.+?))?(?: group by ([\w ,]+?))?(?: order by ([\w (),*]+))?;?$/;
const EQUALITY = /^(?:city|platform|service) ?= ?'([^']+)'$/;

/** Any analyst writes the text, and `SIMPLE` backtracks in cubic time on the page's one thread. */
const LONGEST = 500;

function parse(question: Logged) {
  if (!("sql" in question)) return undefined;
  const sql = question.sql.trim().toLowerCase().replace(/\s+/g, " ");
  if (sql.length > LONGEST) return undefined;
  const [, list, filter, groups, order] = SIMPLE.exec(sql) ?? [];
  if (!list || /\b(select|having|union|limit|qualify|group|order)\b/.test(`${list} ${filter} ${groups} ${order}`))
    return undefined;
  // A comma within brackets would shift every later column.
  if (/\([^)]*[(,]/.test(list)) return undefined;
  const bare = (items = "") => items.split(",").map((item) => item.replace(/ as \w+ ?$/, "").replaceAll(" ", ""));
  return { meanings: bare(list), filter, groups: bare(groups).filter(Boolean) };
}

export const meaningsOf = (question: Logged): Meanings => parse(question)?.meanings ?? [];

const keys = () =>
  new Map([
    ["city", t("City")],
    ["platform", t("App")],
    ["service", t("Kind of work")],
  ]);

const amounts = () =>
  new Map([
    ["hourly_pay", t("pay an hour")],
    ["base_pay_cents", t("pay before tips")],
    ["tip_cents", t("tips")],
    ["bonus_cents", t("bonuses")],
    ["rider_fare_cents", t("what customers paid")],
    ["duration_s", t("seconds worked")],
    ["wait_s", t("seconds of waiting")],
    ["distance_m", t("metres driven")],
  ]);

export function columnName(meaning: string): string | undefined {
  if (meaning === "count(*)") return t("Number of trips");
  if (meaning === "count(distinctdriver_id)") return t("Number of drivers");
  const [, aggregate, column] = /^(median|avg|sum)\((\w+)\)$/.exec(meaning) ?? [];
  const amount = amounts().get(column);
  if (!amount) return keys().get(meaning);
  if (aggregate === "sum") return t("Total {0}", amount);
  return aggregate === "avg" ? t("Average {0} on a trip", amount) : t("Typical {0} on a trip", amount);
}

export function title(question: Logged): string {
  if ("study" in question) return t("A study");
  if ("regression" in question) {
    const amount = amounts().get(question.regression.formula.split("~")[0].trim());
    return amount ? t("What goes with {0}", amount) : t("A researcher's own question");
  }
  const { meanings = [""], filter, groups = [] } = parse(question) ?? {};
  const names = meanings.filter((it) => !keys().has(it)).map(columnName);
  const by = meanings.filter((it) => keys().has(it)).map((it) => keys().get(it)!.toLowerCase());
  if (names.length === 0 || names.includes(undefined) || by.length !== groups.length)
    return t("A researcher's own question");
  const what = names.map((name, at) => (at === 0 ? name : name!.toLowerCase())).join("; ");
  return `${by.length > 0 ? t("{0}, by {1}", what, by.join(", ")) : what}${filter ? ` (${among(filter)})` : ""}`;
}

function among(filter: string): string {
  const values = filter.split(" and ").map((condition) => EQUALITY.exec(condition)?.[1]);
  return values.every((value) => value !== undefined) ? values.map(named).join(", ") : t("some trips only");
}

/** Whether it asks for the median hourly pay of all trips, city by city, and nothing else. */
export function asksPayByCity(question: Logged): boolean {
  const { meanings, filter, groups } = parse(question) ?? {};
  return `${meanings}` === "city,median(hourly_pay)" && ["city", "1"].includes(`${groups}`) && filter === undefined;
}
