// Calls to gateways. Nothing that comes back from here has been checked.

import type { Bytes } from "../sharing/borsh.ts";
import { t, translated } from "../ui/language.ts";
import { Refusal, Trouble } from "./trouble.ts";

/** How long a call may take, and a parcel on a poor link. */
const PATIENCE_MS = 15_000;
const PARCEL_PATIENCE_MS = 90_000;

/** Makes one request, with no cookie and no referrer. */
export async function request(url: string, body?: Bytes | object): Promise<Bytes> {
  const binary = body instanceof Uint8Array;
  const init: RequestInit = {
    method: body ? "POST" : "GET",
    body: binary ? (body as Uint8Array<ArrayBuffer>) : JSON.stringify(body),
    signal: AbortSignal.timeout(binary && body.length > 4096 ? PARCEL_PATIENCE_MS : PATIENCE_MS),
    credentials: "omit",
    referrerPolicy: "no-referrer",
    cache: "no-store",
  };
  const [status, reply] = await fetch(url, init)
    .then(async (response) => [response.status, new Uint8Array(await response.arrayBuffer())] as const)
    .catch(() => Promise.reject(new Trouble("unreachable")));
  if (status === 422) throw new Refusal(translated(String(json<{ error: string }>(reply).error)));
  if (status !== 200) throw new Trouble(status === 503 || status === 429 ? "waiting" : "unreachable");
  return reply;
}

export function json<T extends object>(reply: Bytes): T {
  try {
    return Object(JSON.parse(new TextDecoder().decode(reply)));
  } catch {
    throw new Trouble("unreachable");
  }
}

/** One gateway at a time, from a list. */
export class Gateways {
  /** Those that have sent a forgery. They are asked only if there is no other. */
  private readonly liars = new Set<string>();
  private turn = 0;

  constructor(
    private readonly urls: string[],
    private readonly onLie: (liars: string[]) => void,
  ) {}

  get current(): string {
    const others = this.urls.filter((url) => !this.liars.has(url));
    const usable = others.length > 0 ? others : this.urls;
    return usable[this.turn % usable.length];
  }

  moveOn() {
    this.turn++;
  }

  /** Calls the current gateway. `check` makes sense of its reply, or throws. */
  async call<T>(path: string, body: Bytes | object | undefined, check: (reply: Bytes) => T): Promise<T> {
    const url = this.current;
    const reply = await request(`${url}/v1/${path}`, body).catch((error) => {
      if (!(error instanceof Refusal)) throw error;
      throw new Refusal(t("A gateway turned it down, in words that nobody has signed: “{0}”", error.message));
    });
    try {
      return check(reply);
    } catch (error) {
      if (error instanceof Trouble && error.kind === "forged") this.onLie([...this.liars.add(url)]);
      throw error;
    }
  }
}
