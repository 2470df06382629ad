// The driver's page.

import { useState } from "preact/hooks";
import type { Pool } from "../pool/pool.ts";
import { t } from "../ui/language.ts";
import { Tabs } from "../ui/parts.tsx";
import { Questions } from "../ui/questions.tsx";
import { start } from "../ui/shell.tsx";
import { Add } from "./add.tsx";
import { Join } from "./join.tsx";
import { Key } from "./key.tsx";
import { Receipts } from "./receipts.tsx";
import { useWallet } from "./wallet.ts";

const TABS = ["add", "receipts", "findings", "key"] as const;

start("./", ({ pool }: { pool: Pool }) => {
  const [wallet, amend] = useWallet(pool.charter.network);
  const [tab, setTab] = useState<(typeof TABS)[number]>(TABS[0]);
  const own = { pool, wallet, amend };
  const names = { add: t("Add trips"), receipts: t("Receipts"), findings: t("Findings"), key: t("My key") };
  if (!wallet.enrolment) return <Join {...own} />;
  if (!wallet.backedUp)
    return (
      <>
        <h1>{t("You have joined")}</h1>
        <Key {...own} />
      </>
    );
  return (
    <>
      <Tabs label={t("Sections")} tabs={TABS} names={names} open={tab} onOpen={setTab} />
      <h1>{names[tab]}</h1>
      {/* It stays, so that trips go on being sent while the driver looks around. */}
      <div class="stack" hidden={tab !== "add"}>
        <Add {...own} />
      </div>
      {tab === "receipts" && <Receipts {...own} />}
      {tab === "findings" && (
        <>
          <p class="lead">
            {t("Every question is public. No answer is given about fewer than {0} drivers.", pool.charter.min_drivers)}
          </p>
          <Questions pool={pool} />
        </>
      )}
      {tab === "key" && <Key {...own} />}
    </>
  );
});
