// Asking the cooperative to list a city.

import { useState } from "preact/hooks";
import { request } from "../pool/gateways.ts";
import type { Pool } from "../pool/pool.ts";
import { t } from "../ui/language.ts";
import { submitted } from "../ui/parts.tsx";
import { Doing, useWork } from "../ui/work.tsx";

export function AskForCity({ pool, name }: { pool: Pool; name: string }) {
  const [[asked, setAsked], work] = [useState<string>(), useWork()];
  const ask = submitted(({ city }) =>
    work.start(async (watch) => {
      await pool.persist(watch, () => request(`${pool.charter.desk}/v1/cities`, { city }));
      setAsked(city);
    }),
  );
  return (
    <details open={name !== ""}>
      <summary>{t("My city is not listed")}</summary>
      <form class="card" onSubmit={ask}>
        <label>
          {t("The city, with its state")}
          <input name="city" defaultValue={name} maxLength={60} required />
        </label>
        <p class="faint">
          {t(
            "This sends the cooperative that name, and not your ID or your trips. It also sees your internet address, as it did when you joined.",
          )}
        </p>
        <button disabled={work.busy}>{t("Ask for it to be added")}</button>
        <Doing work={work}>{t("Asking…")}</Doing>
        <div role="status">
          {asked && (
            <p class="notice good">
              {t("You have asked for {0}. Once the drivers' groups have added it, choose your file again.", asked)}
            </p>
          )}
        </div>
      </form>
    </details>
  );
}
