// Asking the driver about each column that nothing reads, and that could change a trip.

import { useRef } from "preact/hooks";
import { type Field, type Question, byField, mayGive } from "../trips/form.ts";
import { type Said, added, freed, ignoring, mapped } from "../trips/said.ts";
import { t } from "../ui/language.ts";
import { Choice } from "../ui/parts.tsx";
import { sampled } from "../ui/words.ts";
import { type Editing, Unit } from "./mapping.tsx";

/** What may be done with a column of each kind: a verb and a field, and its name. */
const uses = () => [
  [
    ["add base_pay_cents", t("Add it to the pay")],
    ["add tip_cents", t("It is a tip on top of the pay")],
    ["add bonus_cents", t("It is a bonus on top of the pay")],
    ["subtract base_pay_cents", t("Take it off the pay")],
    ["map rider_fare_cents", t("It is what the customer paid")],
  ],
  [
    ["add added_s", t("Add it to the trip's length")],
    ["add wait_s", t("It is an unpaid wait before the trip")],
    ["map duration_s", t("It is the trip's whole length")],
    ["map started_at", t("It is when I accepted the trip")],
    ["map ended_at", t("It is when the trip ended")],
    ["map started_on", t("It is the trip's date")],
  ],
  [
    ["add distance_m", t("Add it to the distance")],
    ["map distance_m", t("It is the trip's whole distance")],
  ],
  [
    ["map status", t("It says which trips I completed")],
    ["map service", t("It is the kind of work")],
    ["map platform", t("It is the app")],
    ["map city", t("It is the city")],
  ],
];

export function Columns({ asked, ...rest }: Editing & { asked: Question[] }) {
  const answered = useRef(new Set<string>()).current;
  // One that has been made a field's own elsewhere is shown with that field, and only there.
  const isElsewhere = (column: string) => {
    const use = useOf(rest.said, column);
    return (
      use?.startsWith("map") &&
      !(
        answered.has(column) &&
        uses()
          .flat()
          .some(([option]) => option === use)
      )
    );
  };
  const here = asked.filter(({ column }) => !isElsewhere(column));
  const changing = (column: string) => (said: Said) => {
    answered.add(column);
    rest.onChange(said);
  };
  if (here.length === 0) return null;
  return (
    <section class="card">
      <h2>{t("What are these columns?")}</h2>
      <p class="faint">
        {t(
          "They could change your pay or your hours. Ignore tolls, fuel, and anything that your pay already includes.",
        )}
      </p>
      {here.map((question) => (
        <Use key={question.column} {...rest} {...question} onChange={changing(question.column)} />
      ))}
    </section>
  );
}

function Use({ column, field: likely, sample, differs_in, contradicts, ...editing }: Editing & Question) {
  const { form, said, onChange } = editing;
  const isLikely = (kind: string[][]) => Number(kind.some(([option]) => option.endsWith(` ${likely}`)));
  // The likeliest kind comes first. A column of bare numbers may be of any.
  const kinds = uses().sort((a, b) => isLikely(b) - isLikely(a));
  const choose = (option: string) => {
    const [verb, field] = option.split(" ") as [string, Field];
    if (verb === "map") onChange(mapped(said, form, field, column));
    else if (field) onChange(added(said, form, field, { column, is_subtracted: verb === "subtract" }));
    else onChange((verb === "ignore" ? ignoring : freed)(said, form, column));
  };
  const use = useOf(said, column);
  return (
    <div class="origin">
      <Choice
        label={t("Column “{0}” ({1})", column, sampled(sample))}
        value={use}
        options={[
          ["", t("Choose…")],
          ["ignore", t("Ignore it")],
          ...kinds.flat().filter(([it]) => mayGive(form, column, it.split(" ")[1] as Field)),
        ]}
        onChoose={choose}
      />
      {use && <Unit {...editing} name={column} units={form.units.find((it) => it.column === column)} />}
      {contradicts && <p class="faint">{t("It does not agree with the date or the city of its row.")}</p>}
      {differs_in && (
        <p class="faint">{t("In row {0} it is not the time from the start to the end.", String(differs_in))}</p>
      )}
    </div>
  );
}

/** The option that is chosen for a column. */
function useOf({ fields, ignored }: Said, column: string): string | undefined {
  if (ignored?.includes(column)) return "ignore";
  const [own] = byField(fields).find(([, it]) => it.column === column) ?? [];
  if (own) return `map ${own}`;
  const parts = byField(fields).flatMap(([field, { plus = [] }]) => plus.map((it) => ({ field, ...it })));
  const part = parts.find((it) => it.column === column);
  return part && `${part.is_subtracted ? "subtract" : "add"} ${part.field}`;
}
