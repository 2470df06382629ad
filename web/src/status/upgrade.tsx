// Who is ready for the next release. It is one gateway's word, so nothing in it is taken to have its shape.

import { moment, short } from "../ui/words.ts";

/** crates/client/src/upgrade.rs */
export interface Upgrading {
  due_ms?: unknown;
  ready?: unknown;
  not_ready?: unknown;
}

const ids = (list: unknown) => (Array.isArray(list) ? list.filter((id) => typeof id === "string") : []);

export function Upgrade({ due_ms, ready, not_ready }: Upgrading) {
  const [count, late] = [ids(ready).length, ids(not_ready)];
  const isArmed = typeof due_ms === "number" && !Number.isNaN(new Date(due_ms).getTime());
  return (
    <section class="card">
      <h2>Upgrade</h2>
      <p>
        {count} of {count + late.length} nodes are ready for the next release.{" "}
        {isArmed
          ? `They switch at ${moment(due_ms)}.`
          : "It takes four fifths, of the council too, and two thirds of each committee."}
      </p>
      {late.length > 0 && (
        <p class="faint">
          Not ready: <code>{late.map((id) => short(id)).join(", ")}</code>
        </p>
      )}
    </section>
  );
}
