// The network's page: what the council last endorsed, and which nodes answer now.

import { useEffect, useState } from "preact/hooks";
import { type Bulletin, isCurrent } from "../pool/bulletin.ts";
import { json } from "../pool/gateways.ts";
import type { Pool } from "../pool/pool.ts";
import { Refusal, Trouble } from "../pool/trouble.ts";
import { Figures, Table } from "../ui/parts.tsx";
import { start } from "../ui/shell.tsx";
import { moment, short, whole } from "../ui/words.ts";
import { Doing, usePolled } from "../ui/work.tsx";
import { Archive, Committees, type Health, Missing, Verdict } from "./committees.tsx";
import { Upgrade } from "./upgrade.tsx";

const REFRESH_MS = 5000;
/** A gateway takes some seconds to call every node. */
const OVERDUE_MS = REFRESH_MS + 10_000;

/** No honest gateway refuses this call, so a refusal is no reason to stop. */
const askAgain = (error: unknown) => Promise.reject(error instanceof Refusal ? new Trouble("unreachable") : error);

start("status.html", ({ pool }: { pool: Pool }) => {
  const [seen, work] = usePolled(pool, REFRESH_MS, async () => ({
    bulletin: await pool.lastBulletin(0),
    health: await pool.gateways.call("health", undefined, json<Health>).catch(askAgain),
    heardMs: Date.now(),
  }));
  const isUnheard = useOverdue(seen) || Boolean(work.trouble);
  return (
    <>
      <h1>The network</h1>
      <Doing work={work}>{!seen && "Asking the volunteers…"}</Doing>
      {seen && (
        <>
          <Verdict
            {...seen}
            isOld={!isCurrent(pool.charter, seen.bulletin)}
            lastHeardMs={isUnheard ? seen.heardMs : undefined}
          />
          <Totals {...seen} />
          <Missing {...seen} />
          {seen.health.upgrade && <Upgrade {...seen.health.upgrade} />}
          <Committees {...seen} />
          <Archive {...seen} />
          <Named {...seen} />
        </>
      )}
    </>
  );
});

/** Whether the next news is long in coming. A gateway that hangs causes no trouble until its calls time out. */
function useOverdue(news: unknown): boolean {
  const [overdue, setOverdue] = useState<unknown>();
  useEffect(() => {
    const timer = setTimeout(() => setOverdue(news), OVERDUE_MS);
    return () => clearTimeout(timer);
  }, [news]);
  return overdue === news;
}

function Totals({ bulletin, health }: { bulletin: Bulletin; health: Health }) {
  const total = (of: "uploads" | "handoffs") =>
    whole(bulletin.partitions.reduce((sum, partition) => sum + partition[of], 0));
  const nodes = Object.values(health.nodes ?? {});
  const figures: [string, string][] = [
    [`${nodes.filter(Boolean).length} of ${nodes.length}`, "nodes answer"],
    [total("uploads"), "uploads saved"],
    [total("handoffs"), "handoffs finished"],
    [whole(bulletin.openJobs), "jobs open"],
  ];
  return (
    <section class="card">
      <Figures figures={figures} />
      <p class="faint">
        Epoch {bulletin.epoch}, position {bulletin.position}, as of {moment(bulletin.timeMs)}. This page has checked the
        council's signature on that. Who answers, their stock and any alarms are one gateway's word.
      </p>
    </section>
  );
}

function Named({ bulletin: { verdicts } }: { bulletin: Bulletin }) {
  const rows = verdicts.map(({ node, offence, position }) => [<code>{short(node)}</code>, offence, position]);
  return (
    <section class="card">
      <h2>Caught lying</h2>
      {rows.length > 0 ? (
        <Table label="Verdicts" columns={["Node", "Offence", "Position"]} words={2} rows={rows} />
      ) : (
        <p>No node has been named.</p>
      )}
    </section>
  );
}
