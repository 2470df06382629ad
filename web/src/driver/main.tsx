// The driver's page.

import type { Pool } from "../pool/pool.ts";
import { t } from "../ui/language.ts";
import { Tabs, useTab } from "../ui/parts.tsx";
import { start } from "../ui/shell.tsx";
import { Add } from "./add.tsx";
import { Findings } from "./findings.tsx";
import { Join } from "./join.tsx";
import { Key } from "./key.tsx";
import { Receipts } from "./receipts.tsx";
import { Unconfirmed } from "./unconfirmed.tsx";
import { type Own, cannotStore, useWallet } from "./wallet.ts";
import { Withdrawing, useWithdrawal } from "./withdraw.tsx";

const TABS = ["add", "receipts", "findings", "key"] as const;

start("./", ({ pool }: { pool: Pool }) => {
  const [wallet, amend] = useWallet(pool.charter.network);
  if (!wallet) return <p class="busy">{t("Loading…")}</p>;
  if (wallet === "unavailable")
    return (
      <>
        <h1>{t("Your key cannot be kept here")}</h1>
        <p class="notice bad" role="alert">
          {cannotStore()}
        </p>
      </>
    );
  const own = { pool, wallet, amend };
  if (!wallet.enrolment) return <Join {...own} />;
  if (!wallet.backedUp)
    return (
      <>
        <h1>{t("You have joined")}</h1>
        <Key {...own} />
      </>
    );
  return <Sections key={wallet.secret} {...own} />;
});

function Sections(own: Own) {
  const { pool, wallet } = own;
  const [tab, setTab] = useTab(TABS);
  const withdrawal = useWithdrawal(own);
  const names = { add: t("Add trips"), receipts: t("Receipts"), findings: t("Findings"), key: t("My key") };
  return (
    <>
      <Tabs label={t("Sections")} tabs={TABS} names={names} open={tab} onOpen={setTab} />
      <h1>{names[tab]}</h1>
      <Withdrawing {...own} withdrawal={withdrawal} />
      {wallet.withdrawing === undefined && <Unconfirmed {...own} />}
      {/* It stays, so that trips go on being sent while the driver looks around. A withdrawal empties it. */}
      <div class="stack" hidden={tab !== "add"}>
        <Add key={wallet.resets} {...own} />
      </div>
      {tab === "receipts" && <Receipts {...own} withdrawal={withdrawal} />}
      {tab === "findings" && <Findings pool={pool} />}
      {tab === "key" && <Key {...own} />}
    </>
  );
}
