// The network as a page sees it. Whatever comes out of here is signed by the council, or by t+1 of a committee.

import { equalBytes } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { type Bytes, Reader, hex } from "../sharing/borsh.ts";
import { type Bulletin, type Member, follow, isCurrent, verify } from "./bulletin.ts";
import type { Charter } from "./charter.ts";
import { Gateways, json } from "./gateways.ts";
import { type Matter, type Testimony, weigh } from "./testimony.ts";
import { Trouble, type Watch, backoff, sleep } from "./trouble.ts";

/** A bulletin is used for this long without asking for a later one, unless something goes wrong. */
const REUSE_MS = 60_000;

/** One can be set back, and the other stands still while the device sleeps. */
const clocks = () => [Date.now(), performance.now()];

export class Pool {
  readonly gateways: Gateways;
  private known?: { certified: Bytes; bulletin: Bulletin };
  private askedAt = -Infinity;
  /** When the last mark was made that a bulletin has been shown to follow. */
  private markedAt = [-Infinity, -Infinity];
  private marking?: Promise<void>;

  constructor(
    readonly charter: Charter,
    onLie: (liars: string[]) => void,
    private readonly reload = async () => charter,
  ) {
    this.gateways = new Gateways(charter.gateways, onLie, () => this.followRecovery());
  }

  /** After a recovery of the log, the charter beside the page has the new council's key. What the old one said is void. */
  private async followRecovery() {
    const { network, council_key } = await this.reload().catch(() => this.charter);
    if (network !== this.charter.network || council_key === this.charter.council_key) return;
    this.charter.council_key = council_key;
    this.known = undefined;
    this.markedAt = [-Infinity, -Infinity];
  }

  /** The latest bulletin that any gateway has shown. */
  async bulletin(reuseMs = REUSE_MS): Promise<Bulletin> {
    const last = await this.lastBulletin(reuseMs);
    if (!isCurrent(this.charter, last)) throw new Trouble("stale");
    return last;
  }

  /** The same, however old it is. Nothing but the network's page may go by that. */
  async lastBulletin(reuseMs: number): Promise<Bulletin> {
    if (!this.known || Date.now() - this.askedAt >= reuseMs) {
      await this.gateways.call("bulletin", undefined, (certified) => this.take(certified));
      this.askedAt = Date.now();
    }
    if (!this.known) throw new Trouble("stale");
    return this.known.bulletin;
  }

  /**
   * A bulletin whose committees were sitting within the last minute, whatever this device's clock says. One that has been
   * released may since have been captured, so no other is dealt to or believed.
   */
  async sitting(): Promise<Bulletin> {
    await this.bulletin();
    while (clocks().some((now, which) => now - this.markedAt[which] >= REUSE_MS)) {
      await (this.marking ??= this.mark().finally(() => (this.marking = undefined)));
    }
    if (!this.known) throw new Trouble("stale");
    return this.known.bulletin;
  }

  private async mark() {
    const [mark, madeAt] = [randomBytes(32), clocks()];
    await this.gateways.call("marks", mark, (reply) => {
      const read = new Reader(reply);
      try {
        if (follow(mark, read) !== this.take(read.rest).marked) throw new Trouble("forged");
      } catch {
        throw new Trouble("forged");
      }
    });
    this.markedAt = madeAt;
  }

  private take(certified: Bytes): Bulletin {
    if (this.known && equalBytes(certified, this.known.certified)) return this.known.bulletin;
    const bulletin = verify(this.charter, certified);
    if (!this.known || isLater(bulletin, this.known.bulletin)) this.known = { certified, bulletin };
    return bulletin;
  }

  /** The charter, with the cities that the council says have been added. With no spare place, there is nothing to ask. */
  async terms(): Promise<Charter> {
    const { cities, places } = this.charter;
    const added = places > cities.length ? (await this.bulletin()).addedCities : [];
    return { ...this.charter, cities: [...cities, ...added] };
  }

  /** What a committee of the bulletin finds in the log, and the signatures for it: t+1, or 2t+1 for a `quorum`. */
  ask<T>(members: Member[], matter: Matter, quorum = false): Promise<{ found: T; testimony: Testimony }> {
    const asked = { matter, nonce: hex(randomBytes(16)) };
    return this.gateways.call("testimony", { members: members.map(({ id }) => id), quorum, ...asked }, (reply) => {
      const testimony = json<Testimony>(reply);
      return { found: weigh<T>(this.charter.network, members, asked, testimony, quorum), testimony };
    });
  }

  /**
   * For what every node knows. Two committees must say the same, so that not even a captured one is believed alone.
   * A `quorum` of one of them is enough, since a decree asks them all. Each try draws anew.
   */
  async askAny<T>(matter: Matter, quorum = false): Promise<T> {
    const partitions = [...(await this.sitting()).partitions];
    if (partitions.length === 0) throw new Trouble("waiting");
    const draw = () => partitions.splice(Math.floor(Math.random() * partitions.length), 1);
    const asking = [...draw(), ...draw()].map(({ members }, turn) =>
      this.ask<T>(members, matter, quorum && turn === 0),
    );
    const [{ found }, ...others] = await Promise.all(asking);
    if (others.some((other) => JSON.stringify(other.found) !== JSON.stringify(found))) throw new Trouble("waiting");
    return found;
  }

  /** Tries `work` until it gets past all trouble, through one gateway after another. */
  async persist<T>(watch: Watch, work: () => Promise<T>): Promise<T> {
    for (let tries = 0; ; tries++) {
      const [{ turn }, { askedAt }] = [this.gateways, this];
      try {
        const done = await work();
        // Whoever stopped it may have asked for something else since.
        watch.signal.throwIfAborted();
        watch.heldUp();
        return done;
      } catch (error) {
        // A refusal is unsigned, so the user's next try goes elsewhere too.
        this.gateways.moveOnFrom(turn);
        if (!(error instanceof Trouble)) throw error;
        // A gateway that has just given a bulletin is waiting for the log, and the connection is not to blame.
        const isConnected = error.kind === "unreachable" && this.askedAt > askedAt;
        watch.heldUp(isConnected ? new Trouble("waiting") : error);
        this.askedAt = -Infinity;
        await sleep(backoff(tries, 100, 4000), watch.signal);
      }
    }
  }
}

/** Dates go back when the council's clocks do, and positions never. */
const isLater = (one: Bulletin, other: Bulletin) => (one.position - other.position || one.timeMs - other.timeMs) > 0;
