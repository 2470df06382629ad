// Recalling the uploads that are retired into the archive: crates/client/src/saving/archived.rs.
//
// One member reads them from the objects. They are believed if they add up to the running hash for which the committee testifies.
// Once some are given up the rest never do, and it takes t+1 members who have each signed for the same.

import { randomBytes } from "@noble/hashes/utils.js";
import type { Member } from "../pool/bulletin.ts";
import type { Pool } from "../pool/pool.ts";
import { Trouble, type Watch } from "../pool/trouble.ts";
import { type Bytes, Reader, hex, join, u8, u64, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { sign, signed } from "../sharing/keys.ts";
import { type Archived, type Checkpoint, type Driver, type Saved, NO_CHECKPOINT } from "./driver.ts";
import { TAG_BYTES } from "./tag.ts";

/** How long a member may take at first, and how much longer for each object. It doubles each time that no member succeeds. */
const PATIENCE_MS = 20_000;
const AN_OBJECT_MS = 600;

/** Whether an archived upload is neither withdrawn nor lost. */
export const isKeptIn = ({ withdrawn, lost }: Archived, { position, batch }: Saved) =>
  !withdrawn.some(([from, through]) => from <= position && position <= through) &&
  !lost.some(([first, last]) => first <= batch && batch <= last);

/** One member's try, as far as it has come. */
interface Reading {
  member: string;
  from: Checkpoint;
  sum: Checkpoint;
  after: number;
  /** Whether it has given all that it can. */
  isDone: boolean;
  leftMs: number;
  uploads: Map<number, Saved>;
  tagBytes: number;
}

/** A recall of one account. It goes on from where it was if the gateway fails. */
export class Recollection {
  private readings: Reading[] = [];
  private rounds = 0;
  /** Who has given uploads that add up to each hash. */
  private readonly witnesses = new Map<string, Set<string>>();

  constructor(
    private readonly pool: Pool,
    private readonly driver: Driver,
    readonly account: Archived,
  ) {}

  /** The uploads that the account counts, from the driver's next one on. */
  async run(members: Member[], watch: Watch): Promise<Saved[]> {
    if (this.readings.length === 0) this.readings = this.plan(members);
    for (; this.readings.length > 0; this.readings.shift()) {
      const [reading] = this.readings;
      while (!reading.isDone && reading.leftMs > 0 && (await this.readOn(reading))) {
        watch.signal.throwIfAborted();
        watch.heldUp();
      }
      if (reading.sum.hash !== this.account.hash) {
        if (!this.isAgreed(reading, members)) continue;
        // Nothing but the running hash bears a checkpoint out.
        if (reading.from.count > 0) break;
      }
      const [known, { count, link }] = [this.driver.uploads.length, this.account];
      const blank = (sequence: number) => (sequence === count - 1 ? { ...BLANK, link } : BLANK);
      return Array.from({ length: count - known }, (_, at) => reading.uploads.get(known + at) ?? blank(known + at));
    }
    this.readings = [];
    throw new Trouble("waiting");
  }

  private isAgreed({ member, sum, isDone }: Reading, members: Member[]): boolean {
    if (!isDone || !this.hasGaps()) return false;
    const agreeing = this.witnesses.get(sum.hash) ?? new Set();
    this.witnesses.set(sum.hash, agreeing.add(member));
    return agreeing.size > (members.length - 1) / 3;
  }

  private hasGaps = () => this.account.lost.some(([first]) => first < this.account.end);

  /** The running hash changes if an object is made again. Only then, or after a gap, is the driver's checkpoint of no use. */
  private plan(members: Member[]): Reading[] {
    const { driver, account } = this;
    const from = this.rounds % 2 === 0 ? driver.checkpoint : NO_CHECKPOINT;
    const leftMs = (PATIENCE_MS + AN_OBJECT_MS * account.objects) * 2 ** this.rounds++;
    const known = driver.uploads.slice(0, from.count).reduce((last, { position }) => Math.max(last, position), 0);
    // Only uploads without trips can lie before the first key, and few drivers begin with one.
    const keyed = Math.max(known, account.first_keyed - 1);
    const starts = this.hasGaps() || keyed === known ? [keyed] : [keyed, known];
    const order = members.map(({ id }) => [hex(randomBytes(4)), id]).sort();
    return order.flatMap(([, member]) =>
      starts.map((after) => ({
        member,
        from,
        sum: from,
        after,
        isDone: false,
        leftMs,
        uploads: new Map(),
        tagBytes: 0,
      })),
    );
  }

  /** Asks for more. Says whether the member may yet give them all. */
  private async readOn(reading: Reading): Promise<boolean> {
    const { pool, driver, account } = this;
    const [asked, began] = [join(u64(reading.after), u64((await pool.bulletin()).timeMs)), Date.now()];
    const signature = sign(driver.secret, digest("recall of archived uploads", unhex(pool.charter.network), asked));
    const call = join(asked, driver.pseudonym);
    const reply = await pool.gateways.call(`members/${reading.member}/recall`, join(call, signature), (bytes) => bytes);
    reading.leftMs -= Date.now() - began;
    try {
      const reader = new Reader(reply);
      if (!reader.flag()) return false;
      const word = hex(reader.bytes(64));
      const said = digest("recollection of archived uploads", unhex(pool.charter.network), reader.rest);
      if (!signed(reading.member, said, word) || hex(reader.bytes(call.length)) !== hex(call)) return false;
      const [through, batches] = [reader.count(), reader.count()];
      for (let left = reader.u32(); left > 0; left--) {
        const { sequence, bytes, upload } = readUpload(reader);
        if (sequence >= account.count) continue;
        reading.tagBytes += upload.tags.length / 2;
        if (sequence < reading.sum.count || reading.tagBytes > account.rows * TAG_BYTES) return false;
        const hash = hex(digest("archived uploads of a driver", unhex(reading.sum.hash), bytes));
        reading.sum = { count: sequence + 1, hash };
        reading.uploads.set(sequence, upload);
      }
      const hasMoved = through > reading.after;
      reading.after = through;
      reading.isDone = reading.sum.count >= account.count || batches >= account.end;
      return hasMoved;
    } catch {
      return false;
    }
  }
}

/** An upload of which nothing is left but that it had a sequence number. */
export const BLANK: Saved = { position: 0, batch: 0, nonce: "", tags: "", link: NO_CHECKPOINT.hash };

/** Reads a `Tagged`, of crates/ledger/src/archive/directory.rs. */
function readUpload(reader: Reader): { sequence: number; bytes: Bytes; upload: Saved } {
  const all = reader.rest;
  reader.bytes(32);
  const sequence = reader.count();
  const papers = reader.bytes(32);
  reader.bytes(4 * reader.u32());
  const [batch, position] = [reader.count(), reader.count()];
  const nonce = hex(reader.bytes(16));
  const tags = hex(reader.bytes(reader.u32()));
  const link = hex(digest("saved upload", u64(batch), u64(position), u8(1), papers));
  const bytes = all.subarray(0, all.length - reader.rest.length);
  return { sequence, bytes, upload: { position, batch, nonce, tags, link } };
}
