// Asking for the kind of work on each app, where a file gives only the app.

import { withService } from "../trips/said.ts";
import { SERVICES } from "../trips/trip.ts";
import { t } from "../ui/language.ts";
import { Choice } from "../ui/parts.tsx";
import { named } from "../ui/words.ts";
import type { Editing } from "./mapping.tsx";

const MOST_APPS = 50;

/** An only app is left to the question about the whole file, if that can settle it. */
export function Services({ form: { apps, fields }, said, onChange }: Editing) {
  if (apps.length === 1 && apps[0][1] === (fields.service?.value ?? null) && !said.fields.service?.by_app) return null;
  const ask = ([app, service]: (typeof apps)[number]) => (
    <Choice
      key={app}
      label={t("Your work on “{0}”", app.slice(0, 40))}
      value={service ?? ""}
      options={[...(service ? [] : [["", t("Choose…")]]), ...SERVICES.map((it) => [it, named(it)])]}
      onChoose={(chosen) => onChange(withService(said, app, chosen))}
    />
  );
  return <>{apps.slice(0, MOST_APPS).map(ask)}</>;
}
