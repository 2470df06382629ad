// Contributing: leaving out what is already saved, and having the rest acknowledged. See docs/design/saving.md.

import { randomBytes } from "@noble/hashes/utils.js";
import { type Member, type Partition, partitionOf } from "../pool/bulletin.ts";
import type { Pool } from "../pool/pool.ts";
import type { Testimony } from "../pool/testimony.ts";
import { Refusal, Trouble, type Watch, sleep } from "../pool/trouble.ts";
import { hex } from "../sharing/borsh.ts";
import type { Trip } from "../trips/trip.ts";
import { t } from "../ui/language.ts";
import { Delivery } from "./delivery.ts";
import { MAX_ROWS, draft, rowsOf } from "./draft.ts";
import { type Driver, isGone } from "./driver.ts";
import { firstLeft, notices, openNotice, post } from "./notice.ts";
import { Overtaken, Recall } from "./recall.ts";
import { type Sifted, sift } from "./sifting.ts";
import { type Stacked, stack, wholeStacks } from "./stacking.ts";

/** How long the log is watched for an upload before it is pressed again, through another gateway. */
const WATCH_MS = 8000;
const POLL_MS = 150;
/** About 2 MB for 13 members. */
export const PART = 64;
/** Members save no upload with this sequence number. */
const DRIVERS_UPLOADS = 1 << 15;

export interface Receipt {
  network: string;
  pseudonym: string;
  /** When this device learnt of it. */
  time_ms: number;
  /** Whether it was asked for afterwards, so that its trips were saved before that. */
  is_fetched?: boolean;
  trips: number;
  /** How many of them had not been sent before. */
  new_trips: number;
  /** The first position at which the log has them all. */
  position: number;
  /** The uploads that hold them. */
  uploads: { sequence: number; nonce: string; position: number }[];
  /** Members' signed word that the driver has uploads at those positions, or archived ones that add up to a hash. It holds no tags, so it is short. */
  testimony: Testimony[];
}

/** An upload that has been made. It is saved if the log gives its sequence number to its nonce. */
export interface Drafted {
  sequence: number;
  nonce: string;
  /** How many of its file's trips were left for later parts. */
  later?: number;
}

export interface Progress {
  step: "recalling" | "splitting" | "sending" | "confirming";
  /** Trips that the log has, and trips that are on their way. */
  saved: number;
  moving: number;
  /** How much of those has gone to the members, from 0 to 1. */
  sent: number;
}

/** Nothing is sent until the driver has said which of these trips are other work than the saved ones that they resemble. */
export class InDoubt extends Error {
  constructor(readonly trips: Trip[]) {
    super(`${trips.length} trips may have been sent before`);
  }
}

/** Nor until they have said which of these they drove during the saved trips that they overlap. */
export class Overlapping extends Error {
  constructor(readonly trips: Stacked[]) {
    super(`${trips.length} trips overlap saved ones`);
  }
}

/** Nothing is sent, since trips that the driver was shown as saved have been withdrawn or lost. */
export class Lapsed extends Refusal {
  constructor() {
    super(t("Some of these trips have been taken back or lost. Nothing was sent. You can contribute them again."));
  }
}

export class Courier {
  /** The trips that the driver has been told are new. No others are sent unasked. */
  offered?: Trip[];
  /** The driver's answer to `InDoubt`. */
  others?: Set<Trip>;
  /** And to `Overlapping`. */
  atOnce?: Set<Trip>;
  /** The trips that the last receipt is not for, because the driver had sent that work in another form. */
  leftOut: Trip[] = [];
  /** And those that it is not for because saved trips have nearly all their time. */
  within: Trip[] = [];
  /** The nonces of the uploads that were made here. */
  readonly drafted = new Set<string>();
  /** It is awaited before any share of an upload leaves. */
  onDraft?: (drafted: Drafted) => Promise<void>;
  private recalling?: Recall;

  constructor(
    private readonly pool: Pool,
    private readonly driver: Driver,
    private readonly watch: Watch,
    /** Whether 2t+1 members must testify, as for a receipt or a withdrawal. */
    private readonly quorum = true,
  ) {}

  /**
   * Saves all those of `trips` that the driver has not sent before, or none. It may be stopped and begun again at any moment.
   * With `inParts`, which only the driver may choose, each `PART` of them is a contribution of its own.
   */
  async contribute(trips: Trip[], report: (progress: Progress) => void, inParts = false): Promise<Receipt> {
    const { pool, driver } = this;
    const tagged = new Map(trips.map((trip) => [driver.tag(pool.charter, trip), trip]));
    const others = new Set([...(this.others ?? [])].map((trip) => driver.tag(pool.charter, trip)));
    const sifted = () => sift(driver.saved, tagged, others, (trip) => driver.tag(pool.charter, trip));
    let within = new Map<string, number>();
    const offered = new Set(this.offered?.map((trip) => driver.tag(pool.charter, trip)) ?? tagged.keys());
    const unsaved = () => {
      const { fresh, doubtful } = sifted();
      if (fresh.some((tag) => !offered.has(tag) && !others.has(tag))) throw new Lapsed();
      if (doubtful.length > 0 && !this.others) throw new InDoubt(doubtful.map((tag) => tagged.get(tag)!));
      const stacking = stack(driver.saved, tagged, fresh, this.atOnce);
      if (stacking.open.length > 0) throw new Overlapping(stacking.open);
      within = stacking.within;
      return stacking.sent;
    };
    report({ step: "recalling", saved: 0, moving: 0, sent: 0 });
    await this.recall();
    for (let left = unsaved(); left.length > 0; left = unsaved()) {
      if (await this.finishWithdrawal()) continue;
      this.watch.signal.throwIfAborted();
      const [next, saved] = [inParts ? wholeStacks(left, PART) : left, tagged.size - left.length];
      if (rowsOf(next) > MAX_ROWS) throw new Refusal(t("These are too many to save at once. Save them in parts."));
      const sequence = driver.uploads.length;
      await this.upload(next, left.length - next.length, (step, sent) =>
        report({ step, saved, moving: next.length, sent }),
      );
      // It may have been saved, and then taken back. To send it again would undo that.
      if (isGone(driver.uploads[sequence])) throw new Overtaken();
    }
    [this.leftOut, this.within] = [sifted().rivals, within].map((all) => [...all.keys()].map((it) => tagged.get(it)!));
    return pool.persist(this.watch, () => {
      const { saved, rivals } = sifted();
      return this.receipt({ saved, rivals: new Map([...rivals, ...within]) });
    });
  }

  /** A receipt for those of this device's earlier uploads that are saved, if any is. */
  async receiptFor(drafts: Drafted[]): Promise<Receipt | undefined> {
    const { uploads, saved } = this.driver;
    drafts.forEach(({ nonce }) => this.drafted.add(nonce));
    await this.recall();
    const theirs = new Map([...saved].filter(([, sequence]) => this.drafted.has(uploads[sequence].nonce)));
    if (theirs.size === 0) return undefined;
    return this.pool.persist(this.watch, () => this.receipt({ saved: theirs, rivals: new Map() }));
  }

  /** A receipt for one upload that is saved, whichever device sent it. */
  async receiptOf(sequence: number): Promise<Receipt> {
    await this.recall();
    const saved = new Map([...this.driver.saved].filter(([, it]) => it === sequence));
    if (saved.size === 0) throw new Overtaken();
    const receipt = await this.pool.persist(this.watch, () => this.receipt({ saved, rivals: new Map() }));
    return { ...receipt, new_trips: saved.size, is_fetched: true };
  }

  /** Learns all of the driver's uploads from the committee that holds them now, and returns that. */
  recall(): Promise<Partition> {
    return this.pool.persist(this.watch, async () => {
      const partition = await this.partition();
      await this.learn(partition.members);
      return partition;
    });
  }

  /**
   * Has a sequence number taken, if need be by an empty upload, and says whether it could be. No upload that was stopped can be saved
   * under it afterwards. That upload is a notice, which also has the next sender withdraw all before it.
   */
  async spend(sequence: number): Promise<boolean> {
    const { found } = await this.pool.persist(this.watch, async () => this.learn((await this.partition()).members));
    if (sequence >= DRIVERS_UPLOADS || found.revoked) return false;
    if (found.count === sequence) await this.upload([], 0, () => {});
    return true;
  }

  /**
   * Finishes a withdrawal that has been begun elsewhere, which would take the trips that a file leaves out, and not its others.
   * Says whether the driver has learnt of more uploads meanwhile.
   */
  private async finishWithdrawal(): Promise<boolean> {
    const { pool, driver } = this;
    const known = driver.uploads.length;
    await pool.persist(this.watch, async () => {
      if (notices(driver).length === 0 || firstLeft(driver) === Infinity) return;
      // The date comes first, so that what is learnt has any withdrawal that is too late by then.
      const { timeMs } = await pool.sitting();
      await this.learn((await this.partition()).members);
      const madeMs = openNotice(driver, timeMs);
      if (madeMs === undefined || firstLeft(driver) === Infinity) return;
      await post(pool, driver, madeMs);
      await this.learn((await this.partition()).members);
      if (firstLeft(driver) < Infinity) throw new Trouble("waiting");
    });
    return driver.uploads.length > known;
  }

  /** Goes on until the log gives the next sequence number to an upload: this one, or one from another device. */
  private async upload(trips: Trip[], later: number, report: (step: Progress["step"], sent: number) => void) {
    const { pool, driver, watch } = this;
    const sequence = driver.uploads.length;
    const isTaken = async (members: Member[]) => (await this.learn(members)).found.count > sequence;
    let delivery: Delivery | undefined;
    let cities: string[] = [];
    const isFor = (members: Member[]) => JSON.stringify(delivery?.members) === JSON.stringify(members);
    await pool.persist(watch, async () => {
      const { members } = await this.partition();
      if (delivery && (await isTaken(members))) return;
      const terms = await pool.terms();
      // A decree can drop cities, whose places then go to others.
      if (!delivery || !isFor(members) || cities.some((city, place) => terms.cities[place] !== city)) {
        // Always the latest list of cities, whichever these trips need, since the manifest says how long it is.
        cities = terms.cities;
        const stray = trips.find(({ city }) => !cities.includes(city));
        if (stray) throw new Refusal(t("The volunteers turned it down: {0}.", `there is no city ${stray.city}`));
        report("splitting", 0);
        const madeMs = trips.length === 0 ? (await pool.sitting()).timeMs : undefined;
        delivery = new Delivery(members, draft(terms, members, driver, trips, randomBytes(32), madeMs));
        this.drafted.add(delivery.draft.nonce);
        await this.onDraft?.({ sequence, nonce: delivery.draft.nonce, later });
      }
      await delivery.press(pool.gateways, async (sent) => {
        watch.signal.throwIfAborted();
        // A long upload may outlast its committee, which must then be dealt nothing more.
        if (!isFor((await this.partition()).members)) throw new Trouble("waiting");
        if (sent > 0) watch.heldUp();
        report("sending", sent);
      });
      watch.heldUp();
      report("confirming", 1);
      for (const start = Date.now(); !(await isTaken(members)); await sleep(POLL_MS, watch.signal)) {
        if (Date.now() - start > WATCH_MS) throw new Trouble("waiting");
      }
    });
  }

  /** For a file that has nothing new. */
  private async receipt({ saved, rivals }: Pick<Sifted, "saved" | "rivals">): Promise<Receipt> {
    const { pool, driver } = this;
    const { found, testimony } = await this.learn((await this.partition()).members);
    if (found.revoked)
      throw new Refusal(t("The volunteers turned it down: {0}.", "the driver's enrolment has been revoked"));
    const places = [...saved.values()];
    const sequences = [...new Set([...places, ...rivals.values()])].sort((a, b) => a - b);
    const uploads = sequences.map((sequence) => {
      const { nonce, position } = driver.uploads[sequence];
      return { sequence, nonce, position };
    });
    // Those in doubt will be rescued, or else given up. Its own were signed for a moment ago.
    const isInDoubt = uploads.some(
      ({ sequence, nonce, position }) =>
        !this.drafted.has(nonce) &&
        (sequence < (found.archived?.first ?? 0) ? found.archived!.in_doubt : found.in_doubt.includes(position)),
    );
    if (isInDoubt || found.uploads.length > 0) throw new Trouble("waiting");
    return {
      network: pool.charter.network,
      pseudonym: hex(driver.pseudonym),
      time_ms: Date.now(),
      trips: saved.size,
      new_trips: places.filter((sequence) => this.drafted.has(driver.uploads[sequence].nonce)).length,
      position: uploads[uploads.length - 1].position,
      uploads,
      testimony: [testimony],
    };
  }

  private async partition(): Promise<Partition> {
    return partitionOf(await this.pool.sitting(), this.driver.pseudonym);
  }

  private learn(members: Member[]) {
    return (this.recalling ??= new Recall(this.pool, this.driver, this.watch, this.quorum)).learn(members);
  }
}

/** Whether the uploads that a driver has learnt of are those of a receipt. */
export const bearsOut = ({ uploads }: Driver, receipt: Receipt) =>
  receipt.uploads.every(({ sequence, nonce, position }) => {
    return uploads[sequence]?.nonce === nonce && uploads[sequence].position === position;
  });

/** Whether the log says that some of a receipt's uploads have been withdrawn or lost. */
export const hasLapsed = ({ uploads }: Driver, receipt: Receipt) =>
  receipt.uploads.some(({ sequence }) => sequence < uploads.length && isGone(uploads[sequence]));

/** The saved uploads whose trips none of some receipts counts as new, each with how many it has. */
export function unreceipted(driver: Driver, receipts: Receipt[]): Map<number, number> {
  const sizes = new Map<number, number>();
  for (const sequence of driver.saved.values()) sizes.set(sequence, (sizes.get(sequence) ?? 0) + 1);
  const rest = new Map(sizes);
  for (const receipt of receipts.filter((it) => bearsOut(driver, it))) {
    // It also names the earlier uploads whose trips its file repeated. Its own come last.
    let left = receipt.new_trips;
    for (const { sequence } of [...receipt.uploads].reverse()) {
      if (left > 0) rest.delete(sequence);
      left -= sizes.get(sequence) ?? 0;
    }
  }
  return rest;
}
