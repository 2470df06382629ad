// The driver's page.

import { useState } from "preact/hooks";
import type { Pool } from "../pool/pool.ts";
import { Tabs } from "../ui/parts.tsx";
import { Questions } from "../ui/questions.tsx";
import { start } from "../ui/shell.tsx";
import { Add } from "./add.tsx";
import { Join } from "./join.tsx";
import { Key } from "./key.tsx";
import { Receipts } from "./receipts.tsx";
import { useWallet } from "./wallet.ts";

const TABS = ["Add trips", "Receipts", "Findings", "My key"] as const;

start("Drivers", ({ pool }: { pool: Pool }) => {
  const [wallet, amend] = useWallet(pool.charter.network);
  const [tab, setTab] = useState<(typeof TABS)[number]>(TABS[0]);
  const own = { pool, wallet, amend };
  if (!wallet.enrolment) return <Join {...own} />;
  if (!wallet.backedUp)
    return (
      <>
        <h1>You have joined</h1>
        <Key {...own} />
      </>
    );
  return (
    <>
      <Tabs label="Sections" tabs={TABS} open={tab} onOpen={setTab} />
      <h1>{tab}</h1>
      {/* It stays, so that trips go on being sent while the driver looks around. */}
      <div class="stack" hidden={tab !== "Add trips"}>
        <Add {...own} />
      </div>
      {tab === "Receipts" && <Receipts {...own} />}
      {tab === "Findings" && (
        <>
          <p class="lead">
            Every question is public. No answer is given about fewer than {pool.charter.min_drivers} drivers.
          </p>
          <Questions pool={pool} />
        </>
      )}
      {tab === "My key" && <Key {...own} />}
    </>
  );
});
