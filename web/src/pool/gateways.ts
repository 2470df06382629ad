// Calls to gateways. Nothing that comes back from here has been checked.

import type { Bytes } from "../sharing/borsh.ts";
import { t, translated } from "../ui/language.ts";
import { Refusal, Trouble } from "./trouble.ts";

/** How long a call may take, and a parcel on a poor link. */
const PATIENCE_MS = 15_000;
const PARCEL_PATIENCE_MS = 90_000;
/** While a parcel is on its way, its gateway is asked for a sign of life so often, and at first has twice as long to give one. */
const PROBE_MS = 5000;

/** Makes one request, with no cookie and no referrer. */
export async function request(
  url: string,
  body?: Bytes | object,
  signal = AbortSignal.timeout(PATIENCE_MS),
): Promise<Bytes> {
  const binary = body instanceof Uint8Array;
  const init: RequestInit = {
    method: body ? "POST" : "GET",
    body: binary ? (body as Uint8Array<ArrayBuffer>) : JSON.stringify(body),
    signal,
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

const isForgery = (error: unknown) => error instanceof Trouble && error.kind === "forged";

/** One gateway at a time, from a list. */
export class Gateways {
  /** Those that have sent a forgery. They are asked only if there is no other. */
  private readonly liars = new Set<string>();
  /** How many parcels each has taken, and the probes that are under way. */
  private readonly taken = new Map<string, number>();
  private readonly probes = new Map<string, Promise<boolean>>();
  /** On a poor link a probe waits behind the parcels. So this doubles whenever it runs out, until they get through. */
  private probePatienceMs = 2 * PROBE_MS;
  turn = 0;

  constructor(
    private readonly urls: string[],
    private readonly onLie: (liars: string[]) => void,
    /** Looks for news that would clear a reply which seems forged. */
    private readonly reconsider = async () => {},
  ) {}

  get current(): string {
    const others = this.urls.filter((url) => !this.liars.has(url));
    const usable = others.length > 0 ? others : this.urls;
    return usable[this.turn % usable.length];
  }

  /** Calls that fail together move on only once, or they could go all the way round. */
  moveOnFrom(turn: number) {
    if (turn === this.turn) this.turn++;
  }

  /** A parcel may take long, but not at a silent gateway if there is another. */
  private async sendParcel(url: string, path: string, parcel: Bytes): Promise<Bytes> {
    const sending = new AbortController();
    const deadline = setTimeout(() => sending.abort(), PARCEL_PATIENCE_MS);
    const probing = setInterval(
      async () => this.urls.length > 1 && (await this.isSilent(url)) && sending.abort(),
      PROBE_MS,
    );
    try {
      const reply = await request(`${url}/v1/${path}`, parcel, sending.signal);
      this.taken.set(url, (this.taken.get(url) ?? 0) + 1);
      return reply;
    } finally {
      clearTimeout(deadline);
      clearInterval(probing);
    }
  }

  private isSilent(url: string): Promise<boolean> {
    if (!this.probes.has(url))
      this.probes.set(
        url,
        this.probe(url).finally(() => this.probes.delete(url)),
      );
    return this.probes.get(url)!;
  }

  private async probe(url: string): Promise<boolean> {
    const before = this.taken.get(url);
    const patience = AbortSignal.timeout(this.probePatienceMs);
    await request(`${url}/v1/bulletin`, undefined, patience).catch(() => {});
    const isSilent = patience.aborted && this.taken.get(url) === before;
    if (isSilent) this.probePatienceMs *= 2;
    return isSilent;
  }

  /** Calls the current gateway. `check` makes sense of its reply, or throws. */
  async call<T>(path: string, body: Bytes | object | undefined, check: (reply: Bytes) => T): Promise<T> {
    const url = this.current;
    const isParcel = body instanceof Uint8Array && body.length > 4096;
    const calling = isParcel ? this.sendParcel(url, path, body) : request(`${url}/v1/${path}`, body);
    const reply = await calling.catch((error) => {
      if (!(error instanceof Refusal)) throw error;
      throw new Refusal(t("It was turned down: “{0}”. Only a gateway says so.", error.message));
    });
    try {
      return check(reply);
    } catch (error) {
      if (!isForgery(error)) throw error;
    }
    await this.reconsider();
    try {
      return check(reply);
    } catch (error) {
      if (isForgery(error)) this.onLie([...this.liars.add(url)]);
      throw error;
    }
  }
}
