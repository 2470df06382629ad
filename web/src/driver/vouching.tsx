// Asking whether answers that were given for other rows hold for these.

import type { Form } from "../trips/form.ts";
import { t } from "../ui/language.ts";
import { named } from "../ui/words.ts";
import { Figures } from "./preview.tsx";

const MOST_LISTED = 20;

interface Vouching {
  form: Form;
  onConfirm(): void;
}

/** For a file that continues none that was sent. */
export function Suggested({ form: { trips }, onConfirm }: Vouching) {
  const kinds = new Set(trips.map((it) => [it.platform, it.service, it.city].map(named).join(" · ")));
  return (
    <section class="card">
      <h2>{t("Do your earlier answers hold for this file?")}</h2>
      <p>{t("Check the dates and the distances above, and that these are the app, the work and the city:")}</p>
      <ul>
        {[...kinds].slice(0, MOST_LISTED).map((kind) => (
          <li>
            <strong>{kind}</strong>
          </li>
        ))}
      </ul>
      <button class="main" onClick={onConfirm}>
        {t("They hold for this file")}
      </button>
    </section>
  );
}

export function NewRows({ form, rows, onConfirm }: Vouching & { rows: number[] }) {
  const line = (row: number) => (
    <li>
      <div class="faint">{t("Row {0}", String(row))}</div>
      <Figures trip={form.trips[form.rows.indexOf(row)]} />
    </li>
  );
  return (
    <section class="card">
      <h2>{t("Are the new rows read rightly?")}</h2>
      <p>{t("What you said of the earlier rows is taken for these too. Check their days and hours.")}</p>
      <ul class="points">{rows.slice(0, MOST_LISTED).map(line)}</ul>
      {rows.length > MOST_LISTED && <p class="faint">{t("{0} more {0|row|rows}", rows.length - MOST_LISTED)}</p>}
      <button class="main" onClick={onConfirm}>
        {t("The new rows are right")}
      </button>
    </section>
  );
}
