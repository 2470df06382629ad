// What t+1 members of a committee say that the log says: crates/messages/src/testimony.rs.

import { text, unhex } from "../sharing/borsh.ts";
import { tolerated } from "../sharing/dealing.ts";
import { digest } from "../sharing/digest.ts";
import { signed } from "../sharing/keys.ts";
import type { Member } from "./bulletin.ts";
import { Trouble } from "./trouble.ts";

export interface Selection {
  analyst?: string;
  stage?: "held" | "waiting" | "admitted" | "standing" | "finished";
  /** A job's `record`. */
  before?: number;
}

export type Matter =
  | { about: "uploads"; driver: string; from: number }
  | { about: "cost"; question: object; heading?: object; version?: number }
  | { about: "standing" }
  | ({ about: "jobs" } & Selection)
  | { about: "search"; text: string }
  | { about: "job" | "brief" | "earlier" | "series"; job: string };

export interface Asked {
  matter: Matter;
  nonce: string;
}

export interface Testimony {
  account: string;
  signatures: Record<string, string>;
}

/** What a witness signs. */
export const sworn = (network: string, account: string) => digest("testimony", unhex(network), text(account));

/** What was found, if t+1 of `members`, or else a `quorum` of 2t+1, signed for it in answer to this very question. */
export function weigh<T>(network: string, members: Member[], asked: Asked, testimony: Testimony, quorum = false): T {
  const statement = sworn(network, String(testimony.account));
  const swore = ({ id }: Member) => testimony.signatures?.[id] && signed(id, statement, testimony.signatures[id]);
  if (members.filter(swore).length <= tolerated(members.length) * (quorum ? 2 : 1)) throw new Trouble("forged");
  const account: { asked: Asked; found: T } = JSON.parse(withDigits(testimony.account));
  if (name(account.asked) !== name(asked)) throw new Trouble("forged");
  return account.found;
}

/** The same whatever the order of the fields. */
const name = (value: unknown): string =>
  JSON.stringify(
    value && typeof value === "object"
      ? Object.entries(value)
          .map(([key, it]) => key + name(it))
          .sort()
      : value,
  );

const TEXT_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Puts each whole number that a float would round in quotes. An older browser gives a reviver only the float. */
const withDigits = (json: string) =>
  json.replace(TEXT_OR_NUMBER, (it) => (/^-?\d+$/.test(it) && !Number.isSafeInteger(Number(it)) ? `"${it}"` : it));
