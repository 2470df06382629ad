// Work that may wait or fail, and how the user is told of that.

import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import type { Charter } from "../pool/charter.ts";
import type { Pool } from "../pool/pool.ts";
import { Refusal, type Trouble, type Watch, sleep } from "../pool/trouble.ts";
import { t } from "./language.ts";

/** Most trouble is over sooner than this, and is not worth a word. */
const QUIET_MS = 1500;

const troubles = (): Record<Trouble["kind"], string> => ({
  unreachable: t(
    "The network cannot be reached. Check your connection. This page keeps trying, and picks up where it left off.",
  ),
  waiting: t("Too few volunteers are answering just now. This page keeps trying."),
  stale: t("The network's news is out of date, or this device's clock is wrong. This page keeps trying."),
  forged: t("The answers that came back were forged, so they were ignored. This page keeps trying."),
});

export interface Work {
  busy: boolean;
  trouble?: string;
  failure?: string;
  /** Stops any earlier work. */
  start(task: (watch: Watch) => Promise<unknown>): void;
  stop(): void;
}

export function useWork(): Work {
  const [state, setState] = useState<Omit<Work, "start" | "stop">>({ busy: false });
  const running = useRef<AbortController | undefined>(undefined);
  useEffect(() => () => running.current?.abort(), []);

  const stop = () => {
    running.current?.abort();
    setState({ busy: false });
  };
  const start: Work["start"] = (task) => {
    running.current?.abort();
    const { signal } = (running.current = new AbortController());
    const show = (next: typeof state) => signal.aborted || setState(next);
    let since: number | undefined;
    const heldUp = (trouble?: Trouble) => {
      since = trouble && (since ?? Date.now());
      show({ busy: true, trouble: trouble && Date.now() - since! >= QUIET_MS ? troubles()[trouble.kind] : undefined });
    };
    heldUp();
    task({ signal, heldUp }).then(
      () => show({ busy: false }),
      (error) =>
        show({
          busy: false,
          failure: error instanceof Refusal ? error.message : t("This page has failed: {0}", String(error)),
        }),
    );
  };
  return { ...state, start, stop };
}

/** Loads something when its component appears, and again whenever `key` changes. What another key loaded is never returned. */
export function useLoaded<T>(load: (watch: Watch) => Promise<T>, key?: unknown): [T | undefined, Work] {
  const [[loaded, setLoaded], work] = [useState<{ key: unknown; found: T }>(), useWork()];
  useEffect(() => {
    setLoaded(undefined);
    work.start((watch) => load(watch).then((found) => watch.signal.aborted || setLoaded({ key, found })));
  }, [key]);
  return [loaded?.key === key ? loaded?.found : undefined, work];
}

/** Keeps something up to date for as long as its component is there. It looks again at once if `key` changes. */
export function usePolled<T>(
  pool: Pool,
  everyMs: number,
  look: () => Promise<T>,
  key?: unknown,
): [T | undefined, Work] {
  const [seen, setSeen] = useState<T>();
  const [, work] = useLoaded(async (watch) => {
    for (; ; await sleep(everyMs, watch.signal)) setSeen(await pool.persist(watch, look));
  }, key);
  return [seen, work];
}

/** The charter with the cities that have been added. Until the council's word has come, it has those of the founding. */
export function useTerms(pool: Pool): [Charter, Work] {
  const [terms, work] = usePolled(pool, 30_000, () => pool.terms());
  return [terms ?? pool.charter, { ...work, busy: !terms }];
}

const reveal = (notice: HTMLElement | null) => void notice?.scrollIntoView({ block: "nearest" });

/** What some work is doing, which are the children, or what holds it up, or why it failed. */
export function Doing({ work, children }: { work: Work; children?: ComponentChildren }) {
  return (
    <>
      <div role="status">
        {work.busy &&
          (work.trouble ? <p class="notice warn">{work.trouble}</p> : children && <p class="busy">{children}</p>)}
      </div>
      <div role="alert">
        {work.failure && (
          <p class="notice bad" ref={reveal}>
            {work.failure}
          </p>
        )}
      </div>
    </>
  );
}
