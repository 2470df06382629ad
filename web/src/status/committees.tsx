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
  /** For each node that does not answer, the partitions of which it may hold shares, with a seat or without. */
  shares?: Record<string, unknown>;
}

interface Seen {
  bulletin: Bulletin;
  health: Health;
}

/** A working council makes a block each second. */
const STALLED_MS = 15_000;
const STATES = { ready: "holds every share", behind: "is catching up", silent: "does not answer" };

const seats = ({ members, holds }: Partition, health: Health) =>
  members.map(({ id }, seat): keyof typeof STATES =>
    !health.nodes?.[id] ? "silent" : holds[seat] ? "ready" : "behind",
  );

const ready = (partition: Partition, health: Health) => seats(partition, health).filter((it) => it === "ready").length;

const missing = ({ nodes }: Health) => Object.keys(nodes ?? {}).filter((id) => !nodes![id]);

const texts = (list: unknown) => (Array.isArray(list) ? list.filter((it) => typeof it !== "object").map(String) : []);

/** The whole network, in a sentence, or else all that is wrong with it. */
export function Verdict({ bulletin: { partitions, timeMs }, health, isOld }: Seen & { isOld: boolean }) {
  const weak = partitions.filter((it) => ready(it, health) <= 2 * tolerated(it.members.length)).length;
  const isMoving = Object.values(health.nodes ?? {}).some((node) => node && node.behind_ms < STALLED_MS);
  const silent = missing(health).length;
  const spare = Math.min(...partitions.map((it) => ready(it, health) - 2 * tolerated(it.members.length) - 1));
  const worries = [
    !isMoving && "The shared log has stopped, so nothing can be saved or asked just now.",
    isOld &&
      `Old news: this is the last that is known, from ${moment(timeMs)}.${isMoving ? " Or this device's clock is wrong." : ""}`,
    partitions.length === 0 && "No committee has been drawn yet.",
    ...texts(health.alarms),
    weak > 0 && `Too few members are ready in ${counted(weak, "committee")}, so answers wait.`,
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
        <p class="notice warn">{worry}</p>
      ))}
      {worries.length === 0 && <p class="notice good">Every committee can save trips and answer questions.</p>}
    </div>
  );
}

/** Each node that does not answer, whether or not it still has a seat. */
export function Missing({ health }: Seen) {
  const sharesOf = (node: string) => texts(health.shares?.[node]).map((id) => `partition ${id}`);
  const rows = missing(health).map((node) => [<code>{short(node)}</code>, sharesOf(node).join(", ") || "none"]);
  if (rows.length === 0) return null;
  return (
    <section class="card">
      <h2>Nodes that do not answer</h2>
      <Table label="Missing nodes" columns={["Node", "Its shares"]} words={2} rows={rows} />
    </section>
  );
}

export function Committees({ bulletin, health }: Seen) {
  const row = (partition: Partition) => {
    const { id, members, handoffs, handingOver, rows } = partition;
    const dots = seats(partition, health).map((state, seat) => (
      <i class={state} title={`${short(members[seat].id)} ${STATES[state]}`} />
    ));
    return [
      id,
      <>
        <span class="seats" aria-hidden="true">
          {dots}
        </span>{" "}
        {ready(partition, health)} of {members.length}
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
        {Object.entries(STATES).map(([state, meaning]) => (
          <span>
            <span class="seats">
              <i class={state} />
            </span>{" "}
            {meaning}
          </span>
        ))}
      </p>
      <p class="faint">
        A handoff moves the shares to new volunteers. Stock is randomness made ahead of time, which speeds up answers.
      </p>
    </section>
  );
}
