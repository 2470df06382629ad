// The ways in which a call fails, and waiting them out.

/** Something that another try, or another gateway, may get past. */
export class Trouble extends Error {
  constructor(readonly kind: "unreachable" | "waiting" | "stale" | "forged") {
    super(kind);
  }
}

/** A no that another try will not change. Its message is for the user. */
export class Refusal extends Error {}

/** The user's side of some work that may have to wait. */
export interface Watch {
  signal: AbortSignal;
  /** Told what the work is held up by, and then told nothing once it no longer is. */
  heldUp(trouble?: Trouble): void;
}

export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((wake, fail) => setTimeout(() => (signal?.aborted ? fail(signal.reason) : wake()), ms));
}

/** Pauses that double from `first` up to `most` milliseconds. */
export const backoff = (tries: number, first: number, most: number) => Math.min(first * 2 ** tries, most);
