// What researchers have found, for drivers. Pay by city comes first, however much has been asked since.

import type { Pool } from "../pool/pool.ts";
import { t } from "../ui/language.ts";
import { Asked, Jobs } from "../ui/questions.tsx";
import { useLoaded } from "../ui/work.tsx";
import { payByCity } from "./compare.tsx";

export function Findings({ pool }: { pool: Pool }) {
  const [found] = useLoaded((watch) => pool.persist(watch, () => payByCity(pool)));
  const chief = found?.listed;
  return (
    <>
      <p class="lead">
        {t("Every question is public. No answer is given about fewer than {0} drivers.", pool.charter.min_drivers)}
      </p>
      {chief && <Asked pool={pool} listed={chief} isOpen forDrivers />}
      <Jobs pool={pool} none={t("Nobody has asked anything yet.")}>
        {(listed, isLatest) =>
          listed.job !== chief?.job && (
            <Asked
              key={listed.job}
              pool={pool}
              listed={listed}
              isOpen={isLatest && "sql" in listed.question}
              forDrivers
            />
          )
        }
      </Jobs>
    </>
  );
}
