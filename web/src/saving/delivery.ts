// Getting one upload to the members of its committee. What they say of it proves nothing: only testimony does.

import type { Member } from "../pool/bulletin.ts";
import { type Gateways, json } from "../pool/gateways.ts";
import { Refusal, Trouble, sleep } from "../pool/trouble.ts";
import type { Bytes } from "../sharing/borsh.ts";
import { tolerated } from "../sharing/dealing.ts";
import { t } from "../ui/language.ts";
import type { Draft } from "./draft.ts";

/** How long the other members are waited for once 2t+1 have answered. */
const GRACE_MS = 2000;

interface Fate {
  fate: "held" | "unknown" | "spent" | "moved" | "refused";
  reason?: string;
}

export class Delivery {
  private offered = false;

  constructor(
    readonly members: Member[],
    readonly draft: Draft,
  ) {}

  /** Gives the upload to each member that lacks it, and tells `held` how many have it. */
  async press(gateways: Gateways, held: (members: number) => void) {
    const [again, faults] = [this.offered, tolerated(this.members.length)];
    this.offered = true;
    const fates: Fate[] = [];
    const those = (...kinds: string[]) => fates.filter(({ fate }) => kinds.includes(fate));
    let reachQuorum = () => {};
    const quorum = new Promise<void>((reach) => (reachQuorum = reach));
    const calls = this.members.map(async ({ id }, seat) => {
      const call = (verb: string, body: Bytes) => gateways.call(`members/${id}/${verb}`, body, json<Fate>);
      const known = again ? await call("inquire", this.draft.manifest) : undefined;
      fates.push(known && known.fate !== "unknown" ? known : await call("offer", this.draft.offers[seat]));
      held(those("held", "spent").length);
      if (those("held", "spent").length > 2 * faults) reachQuorum();
    });
    const settled = await Promise.race([Promise.allSettled(calls), quorum.then(() => sleep(GRACE_MS))]);

    if (those("refused").length > faults)
      throw new Refusal(t("The volunteers turned it down: {0}.", String(those("refused")[0].reason)));
    if (those("spent").length === 0 && those("held").length <= 2 * faults) {
      const failure = settled?.find((call) => call.status === "rejected")?.reason;
      throw failure instanceof Trouble ? failure : new Trouble("waiting");
    }
  }
}
