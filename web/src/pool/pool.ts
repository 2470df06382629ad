// The network as a page sees it. Whatever comes out of here is signed by the council, or by t+1 of a committee.

import { equalBytes } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { type Bytes, hex } from "../sharing/borsh.ts";
import { type Bulletin, type Member, isCurrent, verify } from "./bulletin.ts";
import type { Charter } from "./charter.ts";
import { Gateways, json } from "./gateways.ts";
import { type Matter, type Testimony, weigh } from "./testimony.ts";
import { Trouble, type Watch, backoff, sleep } from "./trouble.ts";

/** A bulletin is used for this long without asking for a later one, unless something goes wrong. */
const REUSE_MS = 60_000;

export class Pool {
  readonly gateways: Gateways;
  private known?: { certified: Bytes; bulletin: Bulletin };
  private askedAt = -Infinity;

  constructor(
    readonly charter: Charter,
    onLie: (liars: string[]) => void,
  ) {
    this.gateways = new Gateways(charter.gateways, onLie);
  }

  /** The latest bulletin that any gateway has shown. */
  async bulletin(reuseMs = REUSE_MS): Promise<Bulletin> {
    if (!this.known || Date.now() - this.askedAt >= reuseMs) {
      await this.gateways.call("bulletin", undefined, (certified) => {
        if (this.known && equalBytes(certified, this.known.certified)) return;
        const bulletin = verify(this.charter, certified);
        if (!this.known || bulletin.timeMs > this.known.bulletin.timeMs) this.known = { certified, bulletin };
      });
      this.askedAt = Date.now();
    }
    if (!this.known || !isCurrent(this.charter, this.known.bulletin)) throw new Trouble("stale");
    return this.known.bulletin;
  }

  /** The charter, with the cities that the council says have been added. With no spare place, there is nothing to ask. */
  async terms(): Promise<Charter> {
    const { cities, places } = this.charter;
    const added = places > cities.length ? (await this.bulletin()).addedCities : [];
    return { ...this.charter, cities: [...cities, ...added] };
  }

  /** What a committee of the bulletin finds in the log, and the signatures for it. */
  ask<T>(members: Member[], matter: Matter): Promise<{ found: T; testimony: Testimony }> {
    const asked = { matter, nonce: hex(randomBytes(16)) };
    return this.gateways.call("testimony", { members: members.map(({ id }) => id), ...asked }, (reply) => {
      const testimony = json<Testimony>(reply);
      return { found: weigh<T>(this.charter.network, members, asked, testimony), testimony };
    });
  }

  /** For what every node knows. The page picks the committee, so that a gateway cannot. */
  async askAny<T>(matter: Matter): Promise<T> {
    const { partitions } = await this.bulletin();
    if (partitions.length === 0) throw new Trouble("waiting");
    return (await this.ask<T>(partitions[Math.floor(Math.random() * partitions.length)].members, matter)).found;
  }

  /** Tries `work` until it gets past all trouble, through one gateway after another. */
  async persist<T>(watch: Watch, work: () => Promise<T>): Promise<T> {
    for (let tries = 0; ; tries++) {
      try {
        const done = await work();
        watch.heldUp();
        return done;
      } catch (error) {
        // A refusal is unsigned, so the user's next try goes elsewhere too.
        this.gateways.moveOn();
        if (!(error instanceof Trouble)) throw error;
        watch.heldUp(error);
        this.askedAt = -Infinity;
        await sleep(backoff(tries, 100, 4000), watch.signal);
      }
    }
  }
}
