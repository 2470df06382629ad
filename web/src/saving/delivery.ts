// Getting one upload to the members of its committee. What they say of it proves nothing: only testimony does.

import type { Member } from "../pool/bulletin.ts";
import { type Gateways, json } from "../pool/gateways.ts";
import { Refusal, Trouble, backoff, sleep } from "../pool/trouble.ts";
import type { Bytes } from "../sharing/borsh.ts";
import { tolerated } from "../sharing/dealing.ts";
import { t } from "../ui/language.ts";
import type { Draft } from "./draft.ts";

/** For how long in all a slow member may hold one try up. If it were for each piece, a liar could stall a long upload. */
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
  graceMs: number;
  said?: Fate;
  failure?: unknown;
}

export class Delivery {
  private readonly seats: Seat[];
  private readonly faults: number;
  /** The most pieces that 2t+1 members have had, and how many tries have not bettered that. The slow ones are then needed. */
  private best = -1;
  private vainTries = 0;

  constructor(
    readonly members: Member[],
    readonly draft: Draft,
  ) {
    this.seats = members.map(({ id }, index) => ({ id, index, taken: 0, graceMs: 0 }));
    this.faults = tolerated(members.length);
  }

  /**
   * Gives each member the pieces that it lacks, from where the last try stopped. One that misses a piece gets no more in this try.
   * `before` is told what part of the upload has been sent, before each piece, and may throw.
   */
  async press(gateways: Gateways, before: (sent: number) => Promise<void>) {
    const { draft, faults, seats } = this;
    const reached = seats.map(({ taken }) => taken).sort((a, b) => b - a)[2 * faults];
    [this.best, this.vainTries] = reached > this.best ? [reached, 0] : [this.best, this.vainTries + 1];
    const graceMs = backoff(this.vainTries, GRACE_MS, LONGEST_GRACE_MS);
    for (const seat of seats) Object.assign(seat, { said: { fate: "held" }, failure: undefined, graceMs });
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

  /** Waits for all but t of some members, for as long again, and then for each of the rest until its grace is spent. */
  private async gather(asked: Seat[], ask: (seat: Seat) => Promise<Partial<Seat>>) {
    const start = Date.now();
    let [awaited, due, setDue] = [asked.length - this.faults, Infinity, () => {}];
    const isDue = new Promise<void>((wake) => (setDue = () => ((due = 2 * Date.now() - start), wake())));
    if (awaited <= 0) setDue();
    const hear = async (seat: Seat) => {
      const call = ask(seat).then(
        (news) => (--awaited === 0 && setDue(), news),
        (failure): Partial<Seat> => ({ failure }),
      );
      const news = await Promise.race([call, isDue.then(() => sleep(due + seat.graceMs - Date.now()))]);
      Object.assign(seat, { said: undefined, graceMs: seat.graceMs - Math.max(0, Date.now() - due) }, news);
      if (!news) call.then(({ taken = 0 }) => (seat.taken = Math.max(seat.taken, taken)));
    };
    await Promise.all(asked.map(hear));
  }
}
