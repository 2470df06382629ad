// Each committee, seat by seat.

import type { Bulletin, Partition } from "../pool/bulletin.ts";
import { tolerated } from "../sharing/dealing.ts";
import { Table } from "../ui/parts.tsx";
import { counted, moment, short, whole } from "../ui/words.ts";
import type { Upgrading } from "./upgrade.tsx";

/** Unsigned. */
export interface Health {
  /** Each node's own word, if it gave one. */
  nodes?: Record<string, { behind_ms: number } | null>;
  /** By partition, the masks that it has in stock. */
  stock?: Record<number, number>;
  upgrade?: Upgrading | null;
  /** Those of `ledgerline status`: crates/client/src/alarms.rs. */
  alarms?: unknown;
  notices?: unknown;
  /** Its sentence on the archive, if there is one. */
  archive?: unknown;
  /** For each node that does not answer, the partitions of which it may hold shares, with a seat or without. */
  shares?: Record<string, unknown>;
  /** Those of them that may have fragments of the archive. */
  fragments?: unknown;
  /** The nodes that have come back without their shares, since the log stopped. */
  emptied?: unknown;
}

interface Seen {
  bulletin: Bulletin;
  health: Health;
}

interface Staleness {
  isOld: boolean;
  /** When a gateway last answered, if that was long ago. */
  lastHeardMs?: number;
}

/** A working council makes a block each second. */
const STALLED_MS = 15_000;
const STATES = {
  ready: "holds every share",
  behind: "is catching up",
  unknown: "may have its shares",
  silent: "does not answer",
  emptied: "has lost its shares",
};
type State = keyof typeof STATES;
const MARKS: Partial<Record<State, State>> = { unknown: "behind", emptied: "silent" };

const isMoving = ({ nodes }: Health) => Object.values(nodes ?? {}).some((node) => node && node.behind_ms < STALLED_MS);

/** Only a log that goes on hears of what members have lost. */
const seats = ({ members, holds }: Partition, health: Health) =>
  members.map(({ id }, seat): State => {
    if (!health.nodes?.[id]) return "silent";
    if (texts(health.emptied).includes(id)) return "emptied";
    return !isMoving(health) ? "unknown" : holds[seat] ? "ready" : "behind";
  });

const ready = (partition: Partition, health: Health) => seats(partition, health).filter((it) => it === "ready").length;

const missing = ({ nodes }: Health) => Object.keys(nodes ?? {}).filter((id) => !nodes![id]);

const texts = (list: unknown) => (Array.isArray(list) ? list.filter((it) => typeof it !== "object").map(String) : []);

/** The commands in a gateway's words are between backticks. */
const withCode = (words: string) => words.split("`").map((part, at) => (at % 2 ? <code>{part}</code> : part));

/** The whole network, in a sentence, or else all that is wrong with it. */
export function Verdict({ bulletin: { partitions, timeMs }, health, isOld, lastHeardMs }: Seen & Staleness) {
  const weak = partitions.filter((it) => ready(it, health) <= 2 * tolerated(it.members.length)).length;
  const moves = isMoving(health);
  const silent = missing(health).length;
  const spare = Math.min(...partitions.map((it) => ready(it, health) - 2 * tolerated(it.members.length) - 1));
  const worries = [
    lastHeardMs && `No gateway has answered since ${moment(lastHeardMs)}. All that follows is from then.`,
    !moves && "The shared log has stopped, so nothing can be saved or asked just now.",
    isOld &&
      `Old news: this is the last that is known, from ${moment(timeMs)}.${moves ? " Or this device's clock is wrong." : ""}`,
    partitions.length === 0 && "No committee has been drawn yet.",
    ...texts(health.alarms),
    moves && weak > 0 && `Too few members are ready in ${counted(weak, "committee")}, so answers wait.`,
  ].filter(Boolean);
  if (worries.length === 0 && silent > 0) {
    worries.push(
      `${counted(silent, "node")} ${silent === 1 ? "does" : "do"} not answer. Trips are still saved and questions answered, and ` +
        (spare > 0
          ? `the weakest committee can lose ${counted(spare, "more member")}.`
          : "one more loss could hold that up."),
    );
  }
  return (
    <div role="status" class="stack">
      {worries.map((worry) => (
        <p class="notice warn">{withCode(String(worry))}</p>
      ))}
      {worries.length === 0 && <p class="notice good">Every committee can save trips and answer questions.</p>}
      {texts(health.notices).map((notice) => (
        <p class="notice">{withCode(notice)}</p>
      ))}
    </div>
  );
}

/** Each node that does not answer, whether or not it still has a seat. */
export function Missing({ health }: Seen) {
  const sharesOf = (node: string) => [
    ...texts(health.shares?.[node]).map((id) => `partition ${id}`),
    ...(texts(health.fragments).includes(node) ? ["fragments of the archive"] : []),
  ];
  const rows = missing(health).map((node) => [<code>{short(node)}</code>, sharesOf(node).join(", ") || "nothing"]);
  if (rows.length === 0) return null;
  return (
    <section class="card">
      <h2>Nodes that do not answer</h2>
      <Table label="Missing nodes" columns={["Node", "What it keeps"]} words={2} rows={rows} />
    </section>
  );
}

export function Archive({ health: { archive } }: Seen) {
  if (typeof archive !== "string") return null;
  return (
    <section class="card">
      <h2>The archive</h2>
      <p>{archive}.</p>
    </section>
  );
}

export function Committees({ bulletin, health }: Seen) {
  const legend: State[] = isMoving(health) ? ["ready", "behind", "silent"] : ["unknown", "silent"];
  const row = (partition: Partition) => {
    const { id, members, handoffs, handingOver, rows } = partition;
    const dots = seats(partition, health).map((state, seat) => (
      <i class={MARKS[state] ?? state} title={`${short(members[seat].id)} ${STATES[state]}`} />
    ));
    return [
      id,
      <>
        <span class="seats" aria-hidden="true">
          {dots}
        </span>{" "}
        {isMoving(health) ? `${ready(partition, health)} of ${members.length}` : "unknown"}
      </>,
      handingOver ? `${handoffs}, one under way` : handoffs,
      whole(rows),
      health.stock?.[id]?.toLocaleString("en-US") ?? "unknown",
    ];
  };
  return (
    <section class="card">
      <h2>Committees</h2>
      <Table
        label="Committees"
        columns={["No.", "Members ready", "Handoffs", "Rows", "Stock"]}
        words={3}
        rows={bulletin.partitions.map(row)}
      />
      <p class="row faint" aria-hidden="true">
        {legend.map((state) => (
          <span>
            <span class="seats">
              <i class={MARKS[state] ?? state} />
            </span>{" "}
            {STATES[state]}
            {state === "silent" && texts(health.emptied).length > 0 && `, or ${STATES.emptied}`}
          </span>
        ))}
      </p>
      <p class="faint">
        A handoff moves the shares to new volunteers. Stock is randomness made ahead of time, which speeds up answers.
      </p>
    </section>
  );
}
