// Questions and their answers: crates/ledger/src/request.rs, and crates/node/src/witness.rs.

import { equalBytes } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { type Bytes, hex, join, list, option, text, u8, u32, u64, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { publicKey, sign } from "../sharing/keys.ts";
import { type Frame, type Heading, asThen, encodeFrame } from "./frame.ts";
import { json } from "./gateways.ts";
import type { Pool } from "./pool.ts";
import { progressOf } from "./series.ts";
import type { Selection } from "./testimony.ts";
import { Refusal, Trouble, type Watch, backoff, sleep } from "./trouble.ts";

export const ERRORS = ["classical", "hc1", "cluster", "city"] as const;

export type Errors = (typeof ERRORS)[number];

export type Question = { sql: string } | { regression: { formula: string; filter: string | null; errors: Errors } };

export type NamedQuestion = Question & { name: string };

/** What a job may ask. */
export type Logged = Question | ({ study: NamedQuestion[] } & Frame);

/** An exact fraction is text, "p/q", and so is a whole number that a float would round. */
export type Value = string | number | boolean | null | Value[];

export interface Rows {
  columns: string[];
  types: ("text" | "date" | "boolean" | "integer" | "fraction" | "float")[];
  units: ("cents" | "cents_per_hour" | "seconds" | "metres" | null)[];
  /** The columns that say which cell a row is. The others are figures. */
  key_columns: number[];
  rows: Value[][];
  withheld: Value[][];
  /** Those of the withheld cells that have only small cities, which this edition does not show. */
  withheld_small?: Value[][];
  /** Those that the question's WHERE rules out. */
  withheld_beyond?: Value[][];
  withheld_unasked?: Value[][];
  /** Whether something else that is withheld takes in a small city beside others. */
  withheld_unranked?: Value[][];
  withheld_partly_small?: boolean;
  /** The row and the column of each value that too few drivers feed. */
  withheld_values: [number, number][];
  /** Whether a figure may also have been withheld because too few drivers set it apart from the others. */
  audited?: boolean;
  /** In a study, how many trips each value rests on. A key has no such count, and a count may be withheld. */
  n?: (number | null)[][];
}

export interface Fit {
  n: number;
  r2: number | null;
  /** A fraction if it is exact, and otherwise a float. */
  coef: Record<string, string | number>;
  /** The keys of `coef`, in the formula's order. */
  terms?: string[];
  se: Record<string, number | null>;
  /** The coefficients' covariance, unless that is too much work for a member. */
  cov?: { terms: string[]; rows: (number | null)[][] };
  aliased: string[];
  rounded: ("logarithms" | "means" | "residuals")[];
  /** How far each float can be from the true coefficient. */
  coef_bound: Record<string, number>;
  /** The same for standard errors. Of one that is null, it is the most that it can be. */
  se_bound: Record<string, number>;
  /** If it was to leave out thin cells, those that it ran on, as conditions in SQL. */
  cells?: string[];
  /** Likewise the terms that have no trips there, and each factor's reference level. */
  absent?: string[];
  references?: Record<string, string | number | boolean>;
}

export interface Study {
  /** The trips that every question leaves out, as a condition in SQL. */
  held_out: string | null;
  questions: ((Rows | Fit | { refused: string }) & { name: string })[];
}

/** Uploads that a version leaves out: crates/client/src/analyst/excluded.rs. */
export type Excluded =
  | { reason: "withdrawn" | "revoked" | "replacement"; pseudonym: string; from: number; through: number }
  | { reason: "lost"; partition: number; batches: [number, number][] }
  | { reason: "decree"; partition: number; after: number };

/** Which trips an answer takes, and whose drivers count: crates/client/src/analyst/caveats.rs. */
export interface Caveats extends Frame {
  version: number;
  since: number | null;
  counts_only_new: boolean;
  interim: boolean;
  may_be_misdated?: boolean;
  excluded: Excluded[];
}

/** What earlier editions have shown of withheld cells: crates/client/src/analyst/earlier.rs. */
export interface Earlier {
  last_version_with_figures: number | null;
  weekly_version?: number;
  last_published: { version: number; row: Value[]; withheld_values?: number[] }[];
}

export type Job =
  | { stage: "unknown" }
  | { stage: "held"; reason: string }
  | { stage: "waiting"; lacking: number; due_ms: number; last_version: number | null }
  | { stage: "queued" }
  // It is a standing study that has been approved, and may have ended.
  | { stage: "standing" }
  // Its version is left unread, since a decree can still change it.
  | { stage: "running"; rounds_done: number }
  | { stage: "refused"; reason: string }
  | ({ stage: "done"; answer: Rows | Fit | Study } & Caveats);

export interface Listed {
  job: string;
  analyst: string;
  time_ms: number;
  question: Logged;
  /** The earlier version that it was asked of, if any, and whether that was only for another job's interim answer. */
  named: number | null;
  interim: boolean;
  /** A search gives none of these. */
  stage?: Selection["stage"];
  record?: number;
  needs_review?: boolean;
  /** How it finished. What it published may still make no answer, which only opening it shows. */
  end?: "ran" | "refused" | "cancelled";
}

export interface Cost {
  plan: string[];
  rounds: number;
  /** The work for each row, by which the job is queued and charged. */
  weight: number;
  /** Its class, encoded, in hex. If it is false, the job is only held or refused. */
  declaration: string;
  /** What a study's heading comes to now. */
  frame?: Frame | null;
  /** Why a study would show nothing, if it would. */
  futile?: string | null;
  /** Padding included. */
  rows: number;
}

/** The first two classes are the standard ones: crates/ledger/src/review.rs. */
export const needsReview = ({ declaration }: { declaration: string }) => !["00", "01"].includes(declaration);

export interface JobRequest {
  question: Logged;
  version: number | null;
  madeMs: number;
  /** A position that the log had reached by then. */
  seen: number;
  nonce: Bytes;
  weight: number;
  declaration: string;
  withoutLost: boolean;
}

export type Draft = Omit<JobRequest, "madeMs" | "seen" | "nonce">;

/** The page encodes a request itself, so that it never signs what it has not read. */
export function signRequest(network: string, key: Bytes, asked: JobRequest) {
  const { question, version, madeMs, seen, nonce, weight, declaration, withoutLost } = asked;
  const request = join(
    encode(question),
    option(version, u64),
    u64(madeMs),
    u64(seen),
    nonce,
    u32(weight),
    unhex(declaration),
    u8(+withoutLost),
  );
  const statement = digest("job request", unhex(network), request);
  return {
    job: hex(digest("job", publicKey(key), statement)),
    signed: join(request, publicKey(key), sign(key, statement)),
  };
}

export function encode(question: Logged): Bytes {
  if ("study" in question) {
    const [study, frame] = [list(question.study.map((it) => join(text(it.name), encode(it)))), encodeFrame(question)];
    return frame ? join(u8(3), study, frame) : join(u8(2), study);
  }
  if ("sql" in question) return join(u8(0), text(question.sql));
  const { formula, filter, errors } = question.regression;
  return join(u8(1), text(formula), option(filter, text), u8(ERRORS.indexOf(errors)));
}

export const explain = (
  pool: Pool,
  watch: Watch,
  question: Logged,
  heading: Heading = {},
  version: number | null = null,
) =>
  pool.persist(watch, async (): Promise<Cost> => {
    const given = { ...(Object.keys(heading).length > 0 && { heading }), ...(version !== null && { version }) };
    type Found = (Omit<Cost, "rows"> & { rows: number | null }) | { refused: string };
    const found = await pool.askAny<Found>({ about: "cost", question, ...given });
    if ("refused" in found) throw new Refusal(`This cannot be asked: ${found.refused}`);
    return {
      ...found,
      rows: found.rows ?? (await pool.bulletin()).partitions.reduce((sum, { rows }) => sum + rows, 0),
    };
  });

/** Puts a question in the log, and returns its job once a committee has seen it there, or may have forgotten it. */
export const ask = async (pool: Pool, watch: Watch, key: Bytes, draft: Draft) =>
  send(pool, watch, await prepare(pool, watch, key, draft));

/** The nonce of a job that is asked only for an interim answer ends so: crates/client/src/analyst/caveats.rs. */
const INTERIM_MARK = new TextEncoder().encode("intm");

/** Dates and signs a request. It is one job, however often it is sent. */
export async function prepare(pool: Pool, watch: Watch, key: Bytes, draft: Draft, isInterim = false) {
  const { position } = await pool.persist(watch, () => pool.bulletin());
  return signRequest(pool.charter.network, key, {
    ...draft,
    madeMs: Date.now(),
    seen: position,
    nonce: isInterim ? join(randomBytes(4), INTERIM_MARK) : randomBytes(8),
  });
}

/** A gateway's word, which is only a reason to wait no longer: crates/gateway/src/entries.rs. */
interface Relayed {
  is_forgotten?: boolean;
}

export function send(pool: Pool, watch: Watch, { job, signed }: { job: string; signed: Bytes }) {
  return pool.persist(watch, async () => {
    const { is_forgotten } = await pool.gateways.call("jobs", signed, json<Relayed>);
    if (!is_forgotten && (await pool.askAny<Job>({ about: "job", job })).stage === "unknown")
      throw new Trouble("waiting");
    return job;
  });
}

/** Gives up a job, and says whether it has ended with no answer. Only a committee's word counts, not the gateway's. */
export function cancel(pool: Pool, watch: Watch, key: Bytes, job: string): Promise<boolean> {
  const signature = sign(key, digest("cancellation", unhex(pool.charter.network), unhex(job)));
  return pool.persist(watch, async () => {
    const cancellation = join(unhex(job), publicKey(key), signature);
    const { is_forgotten } = await pool.gateways.call("cancellations", cancellation, json<Relayed>);
    const { stage } = await standing(pool, job);
    if (is_forgotten && stage === "unknown")
      throw new Refusal(`It is no longer among the recent questions. \`ledgerline result ${job}\` says how it ended.`);
    if (stage === "standing" && (await progressOf(pool, job, true)).next_run === null) return false;
    if (stage !== "done" && stage !== "refused") throw new Trouble("waiting");
    return stage === "refused";
  });
}

/** A decree can drop what only t+1 members have seen. So that a job is held, or has no answer, is taken only from 2t+1. */
async function standing(pool: Pool, job: string): Promise<Job> {
  const found = await pool.askAny<Job>({ about: "job", job });
  return ["held", "waiting", "refused", "standing"].includes(found.stage)
    ? pool.askAny<Job>({ about: "job", job }, true)
    : found;
}

/** Members who are a moment behind do not know a new job yet. If so many replies in a row do not, that is not why. */
const MOST_UNKNOWN = 16;

/** Reports each stage of a job, to its last, which is "unknown" if the state has forgotten it. */
export async function follow(pool: Pool, watch: Watch, job: string, report: (job: Job) => void) {
  for (let tries = 0, unknown = 0; ; tries++) {
    const found = await pool.persist(watch, () => standing(pool, job));
    report(found);
    unknown = found.stage === "unknown" ? unknown + 1 : 0;
    if (["done", "refused", "standing"].includes(found.stage) || unknown === MOST_UNKNOWN) return;
    await sleep(backoff(tries / 4, 150, 2000), watch.signal);
  }
}

/** So many pages of the latest jobs, and how many earlier ones there are. */
export async function latestJobs(
  pool: Pool,
  selection: Selection,
  pages: number,
): Promise<{ jobs: Listed[]; earlier: number }> {
  const first = await pool.askAny<{ jobs: Listed[]; earlier: number }>({ about: "jobs", ...selection });
  if (pages === 1 || first.earlier === 0) return first;
  const { jobs, earlier } = await latestJobs(pool, { ...selection, before: first.jobs.at(-1)!.record }, pages - 1);
  return { jobs: [...first.jobs, ...jobs], earlier };
}

/** An open job of the analyst's that asks what a draft does. One that needs no review must be yet to get its version. */
export async function alreadyOpen(pool: Pool, key: Bytes, draft: Draft, heading: Heading = {}) {
  const { question, version } = draft;
  const isAlike = (other: Logged) =>
    "study" in question && "study" in other
      ? !other.again && isSame({ ...question, ...asThen(heading, question, other) }, other)
      : isSame(question, other);
  for (const stage of needsReview(draft)
    ? (["held", "waiting", "admitted", "standing"] as const)
    : (["waiting"] as const)) {
    const { jobs } = await latestJobs(pool, { analyst: hex(publicKey(key)), stage }, Infinity);
    const same = jobs.find((it) => it.named === version && isAlike(it.question));
    if (same) return same;
  }
}

export const isSame = (one: Logged, other: Logged) => equalBytes(encode(one), encode(other));

/** What a reviewer should know of a held job: crates/client/src/analyst/review.rs. */
export interface Brief {
  job: string;
  analyst: string;
  question: Logged;
  version: number | null;
  reason: string | null;
  description: string[];
  is_truthful: boolean;
  refusal?: string;
  approvers: string[];
  needed: number;
  similar: { job: string; question: Question; difference: string }[];
  more_similar: number;
}

/** Nothing, if the job is held no longer. */
export const brief = (pool: Pool, job: string) => pool.askAny<Brief | null>({ about: "brief", job });
