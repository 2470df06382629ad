// Joining by an invitation, or coming back with one's words.

import { randomBytes } from "@noble/hashes/utils.js";
import { enrol } from "../saving/enrol.ts";
import { hex, unhex } from "../sharing/borsh.ts";
import { t } from "../ui/language.ts";
import { submitted } from "../ui/parts.tsx";
import { useSecret } from "../ui/secrets.ts";
import { Doing, useWork } from "../ui/work.tsx";
import { fromWords } from "./key.tsx";
import type { Own } from "./wallet.ts";

const UNASSISTED = { autocomplete: "off", autocapitalize: "none", spellcheck: false, required: true } as const;

export function Join({ pool, wallet, amend }: Own) {
  const [invitation, setInvitation] = useSecret("invitation");
  const [joining, restoring] = [useWork(), useWork()];
  const join = submitted(({ invitation }) =>
    joining.start(async (watch) => {
      let secret = wallet.secret ?? hex(randomBytes(32));
      await amend((kept) => ({ ...kept, secret: (secret = kept.secret ?? secret) }));
      const code = invitation.replace(/^.*#invitation=/, "");
      const enrolment = await pool.persist(watch, () => enrol(pool.charter, unhex(secret), code));
      await amend((kept) => ({ ...kept, secret, enrolment }));
      setInvitation(undefined);
    }),
  );
  const restore = submitted(({ words }) =>
    restoring.start(async (watch) => {
      const secret = fromWords(words);
      const enrolment = await pool.persist(watch, () => enrol(pool.charter, secret));
      await amend((kept) => (kept.enrolment ? kept : { secret: hex(secret), enrolment, backedUp: true }));
    }),
  );
  return (
    <>
      <h1>
        {t("Pool your pay.")}
        <br />
        {t("Keep it private.")}
      </h1>
      <p class="lead">{t("The apps know what every driver earns. Together, drivers can know it too.")}</p>
      <form class="card" onSubmit={join}>
        <label>
          {t("Your invitation code")}
          <input key={invitation} class="code" name="invitation" defaultValue={invitation} {...UNASSISTED} />
        </label>
        <button class="main">{t("Join the pool")}</button>
        <Doing work={joining}>{t("Checking your invitation…")}</Doing>
        <p class="faint">{t("Your drivers' group gives these out. No name, email or password is needed.")}</p>
      </form>
      <Promises minDrivers={pool.charter.min_drivers} />
      <details>
        <summary>{t("I have joined before")}</summary>
        <form class="card" onSubmit={restore}>
          <label>
            {t("Your 24 words, in order")}
            <textarea name="words" rows={4} {...UNASSISTED} />
          </label>
          <button class="main">{t("Restore my key")}</button>
          <Doing work={restoring}>{t("Checking your key…")}</Doing>
        </form>
      </details>
    </>
  );
}

function Promises({ minDrivers }: { minDrivers: number }) {
  return (
    <>
      <ul class="points">
        <li>
          <strong>{t("Your file stays on this device.")}</strong>{" "}
          {t("Each trip is split into scrambled shares, and each volunteer gets only one.")}
        </li>
        <li>
          <strong>{t("Researchers see only figures for groups,")}</strong>{" "}
          {t("each of at least {0} drivers. You can read every question.", minDrivers)}
        </li>
      </ul>
      <details>
        <summary>{t("What this does not protect")}</summary>
        <ul>
          <li>{t("If over a third of the volunteers who hold your shares conspired, they could read your trips.")}</li>
          <li>{t("Anybody can see when your random ID sent trips, roughly how many, and from how many cities.")}</li>
          <li>{t("The volunteer who carries your shares sees your internet address.")}</li>
          <li>
            {t(
              "Answers are exact, so a dishonest researcher could word a question to reveal one of your trips. Researchers are vetted for that reason.",
            )}
          </li>
        </ul>
      </details>
    </>
  );
}
