// Getting one upload to the members of its committee. What they say of it proves nothing: only testimony does.

import type { Member } from "../pool/bulletin.ts";
import { type Gateways, json } from "../pool/gateways.ts";
import { Refusal, Trouble, sleep } from "../pool/trouble.ts";
import type { Bytes } from "../sharing/borsh.ts";
import { tolerated } from "../sharing/dealing.ts";
import { t } from "../ui/language.ts";
import type { Draft } from "./draft.ts";

/** How long the other members are waited for once 2t+1 have answered, besides as long again as those took. */
const GRACE_MS = 2000;
const LONGEST_GRACE_MS = 90_000;

interface Fate {
  fate: "held" | "unknown" | "spent" | "moved" | "refused";
  reason?: string;
}

/** A member, its last word in this try, and how many pieces it has taken by its word. Until it is asked, it is taken to hold those. */
interface Seat {
  id: string;
  index: number;
  taken: number;
  said?: Fate;
  failure?: unknown;
}

export class Delivery {
  private readonly seats: Seat[];
  private readonly faults: number;
  /** It doubles whenever a member is cut short: that one may be needed, and the line slow. */
  private graceMs = GRACE_MS;

  constructor(
    readonly members: Member[],
    readonly draft: Draft,
  ) {
    this.seats = members.map(({ id }, index) => ({ id, index, taken: 0 }));
    this.faults = tolerated(members.length);
  }

  /**
   * Gives each member the pieces that it lacks, from where the last try stopped. One that misses a piece gets no more in this try.
   * `before` is told what part of the upload has been sent, before each piece, and may throw.
   */
  async press(gateways: Gateways, before: (sent: number) => Promise<void>) {
    const { draft, faults, seats } = this;
    for (const seat of seats) [seat.said, seat.failure] = [{ fate: "held" }, undefined];
    const those = (...kinds: string[]) => seats.filter(({ said }) => said && kinds.includes(said.fate));
    const call = (seat: Seat, verb: string, body: Bytes) =>
      gateways.call(`members/${seat.id}/${verb}`, body, json<Fate>);

    const whole = seats.filter(({ taken }) => taken === draft.pieces);
    await this.gather(whole, async (seat) => {
      const said = await call(seat, "inquire", draft.manifest);
      return said.fate === "unknown" ? { said: { fate: "held" }, taken: 0 } : { said };
    });
    for (let piece = 0; piece < draft.pieces && those("held", "spent").length > 2 * faults; piece++) {
      const lacking = those("held").filter(({ taken }) => taken === piece);
      if (lacking.length === 0) continue;
      await before(piece / draft.pieces);
      const offers = await draft.deal(piece);
      await this.gather(lacking, async (seat) => {
        const said = await call(seat, "offer", offers[seat.index]);
        return { said, taken: said.fate === "held" ? piece + 1 : 0 };
      });
    }

    const refusals = those("refused");
    if (refusals.length > faults)
      throw new Refusal(t("The volunteers turned it down: {0}.", String(refusals[0].said!.reason)));
    if (those("spent").length === 0 && those("held").length <= 2 * faults) {
      const failure = seats.find((seat) => seat.failure)?.failure;
      throw failure instanceof Trouble ? failure : new Trouble("waiting");
    }
  }

  /** Takes the answers of all but the members that are much slower than a quorum. */
  private async gather(asked: Seat[], ask: (seat: Seat) => Promise<Partial<Seat>>) {
    const [{ seats }, start] = [this, Date.now()];
    let reachQuorum = () => {};
    const quorum = new Promise<void>((reach) => (reachQuorum = reach));
    const count = () => seats.filter(({ said }) => said).length > 2 * this.faults && reachQuorum();
    asked.forEach((seat) => (seat.said = undefined));
    let isOver = false;
    const calls = asked.map(async (seat) => {
      const news: Partial<Seat> = await ask(seat).catch((failure) => ({ failure }));
      Object.assign(seat, isOver ? { taken: Math.max(seat.taken, news.taken ?? 0) } : news);
      count();
    });
    count();
    const inTime = await Promise.race([
      Promise.all(calls),
      quorum.then(() => sleep(Date.now() - start + this.graceMs)),
    ]);
    isOver = true;
    if (!inTime) this.graceMs = Math.min(2 * this.graceMs, LONGEST_GRACE_MS);
  }
}
