// Learning a driver's uploads: checking those that the device has kept, and asking the committee for the rest.

import type { Member } from "../pool/bulletin.ts";
import type { Pool } from "../pool/pool.ts";
import { Refusal, Trouble, type Watch } from "../pool/trouble.ts";
import { hex } from "../sharing/borsh.ts";
import { t } from "../ui/language.ts";
import { BLANK, Recollection, isKeptIn } from "./archived.ts";
import { type Archived, type Driver, type Remembered, type Saved, gone, isGone } from "./driver.ts";

/** What members say of a driver's uploads, each from a state that is later than the question. */
interface Account {
  count: number;
  /** Some of them, from the one that was asked for, or else from the first that is not retired. */
  uploads: Saved[];
  /** The positions of all that are not retired, withdrawn or lost, and of those among them that too few members hold. */
  kept: number[];
  in_doubt: number[];
  revoked: boolean;
  archived?: Archived;
  keyed?: number;
}

/** Uploads that the work rested on have been withdrawn or lost while it went on. */
export class Overtaken extends Refusal {
  constructor() {
    super(t("Some of your trips were taken back or lost meanwhile. Try again."));
  }
}

export class Recall {
  private recollection?: Recollection;

  constructor(
    private readonly pool: Pool,
    private readonly driver: Driver,
    private readonly watch: Watch,
    private readonly quorum: boolean,
  ) {}

  /** Learns the driver's latest uploads, and stops if any that it knew of has gone since, or come back. Returns the last account. */
  async learn(members: Member[]) {
    const { driver } = this;
    const { uploads } = driver;
    const before = [uploads.length, driver.checkpoint.hash].join();
    let remembered = uploads.length === 0 ? await driver.shelf?.read() : undefined;
    for (;;) {
      // The last that it remembers is asked for again, since its link commits to all the others.
      let from = remembered ? remembered.uploads.length - 1 : uploads.length;
      const matter = { about: "uploads", driver: hex(driver.pseudonym), from } as const;
      const { position } = await this.pool.bulletin();
      const { found, testimony } = await this.pool.ask<Account>(members, matter, this.quorum);
      const [{ archived }, isKept] = [found, keeps(found)];
      const first = archived?.first ?? 0;
      from = Math.max(from, first);
      if (remembered) this.resume(remembered, found);
      remembered = undefined;
      if (found.count < uploads.length || uploads.some((it, at) => isGone(it) === isKept(it, at)))
        throw new Overtaken();
      if (archived && uploads.length < first) await this.recallArchived(members, archived, isKept);
      if (uploads.length < from) continue;
      found.uploads.slice(uploads.length - from).forEach((upload) => driver.learn(upload));
      if (uploads.length >= found.count) {
        // A partition that has lost everything gives the numbers of those that are gone to others.
        if (found.kept.length > uploads.slice(first).filter((upload) => !isGone(upload)).length) throw new Overtaken();
        if (archived && agrees(uploads, archived)) driver.checkpoint = { count: archived.count, hash: archived.hash };
        [driver.seen, driver.keyed, driver.firstKeyed] = [position, found.keyed ?? 0, firstKeyed(archived)];
        const isNews = uploads.length > 0 && before !== [uploads.length, driver.checkpoint.hash].join();
        if (isNews) void driver.shelf?.write({ uploads: [...uploads], checkpoint: driver.checkpoint });
        return { found, testimony };
      }
      if (found.uploads.length === 0) throw new Trouble("waiting");
    }
  }

  /** Takes as much of what the device has kept as an account bears out. If the last is retired, that may be only up to its checkpoint. */
  private resume({ uploads, checkpoint }: Remembered, found: Account) {
    const [{ archived }, isKept] = [found, keeps(found)];
    let sound = found.uploads[0]?.link === uploads.at(-1)!.link ? uploads.length : 0;
    if (archived && uploads.length <= archived.first) {
      // A later recall from the checkpoint fails unless that is sound.
      const fallback = checkpoint.count < archived.first ? checkpoint.count : 0;
      sound = uploads.length === archived.count && agrees(uploads, archived) ? uploads.length : fallback;
    }
    const taken = uploads.slice(0, sound);
    // A decree may have dropped a withdrawal.
    if (taken.some((upload, at) => isGone(upload) && isKept(upload, at))) return;
    taken.forEach((upload, at) => this.driver.learn(isKept(upload, at) ? upload : gone(upload)));
    if (checkpoint.count <= sound) this.driver.checkpoint = checkpoint;
  }

  private async recallArchived(members: Member[], archived: Archived, isKept: ReturnType<typeof keeps>) {
    const { pool, driver } = this;
    const { uploads } = driver;
    if (archived.count > uploads.length) {
      if (this.recollection?.account.hash !== archived.hash)
        this.recollection = new Recollection(pool, driver, archived);
      const recalled = await this.recollection.run(members, this.watch);
      this.recollection = undefined;
      recalled.forEach((upload) => driver.learn(isKept(upload, uploads.length) ? upload : gone(upload)));
    }
    // Those that the account does not count have been given up.
    while (uploads.length < archived.first) driver.learn(BLANK);
  }
}

/** Whether an account says that the upload with some sequence number is neither withdrawn nor lost. */
function keeps({ kept, archived }: Account) {
  const positions = new Set(kept);
  return (upload: Saved, sequence: number) =>
    archived && sequence < archived.first
      ? sequence < archived.count && upload.position > 0 && isKeptIn(archived, upload)
      : positions.has(upload.position);
}

function firstKeyed(archived?: Archived) {
  const first = archived?.first_keyed;
  return first && !archived.withdrawn.some(([from, through]) => from <= first && first <= through) ? first : Infinity;
}

const agrees = (uploads: Saved[], { count, link }: Archived) => uploads[count - 1]?.link === link;
