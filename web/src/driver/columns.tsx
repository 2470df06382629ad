// Asking the driver about each column that nothing reads, and that could change a trip.

import { unitsOf } from "../trips/amount.ts";
import { type Field, type Recipe, sourcesOf } from "../trips/recipe.ts";
import { partsOf } from "../trips/source.ts";
import type { Table } from "../trips/table.ts";
import { added, freed, ignoring, mapped } from "../trips/telling.ts";
import type { Question } from "../trips/unused.ts";
import { t } from "../ui/language.ts";
import { Choice } from "../ui/parts.tsx";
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

export function Columns({ asked, ...rest }: Editing & { table: Table; asked: Question[] }) {
  return (
    <section class="card">
      <h2>{t("What are these columns?")}</h2>
      <p class="faint">
        {t(
          "They could change your pay or your hours. Ignore tolls, fuel, and anything that your pay already includes.",
        )}
      </p>
      {asked.map((question) => (
        <Use key={question.column} {...rest} {...question} />
      ))}
    </section>
  );
}

function Use({
  recipe,
  onChange,
  table,
  column,
  field: likely,
  sample,
  differs_in,
}: Editing & Question & { table: Table }) {
  const [field, part] = useOf(recipe, column) ?? [];
  const isFor =
    (wanted?: Field) =>
    ([option]: string[]) =>
      option.endsWith(` ${wanted}`);
  // The likeliest kind comes first. A column of bare numbers may be of any.
  const kinds = uses().sort((a, b) => Number(b.some(isFor(likely))) - Number(a.some(isFor(likely))));
  const fitting = kinds.flat().filter(isFor(field));
  const [chosen = "above"] = (part === recipe.fields[field!] ? fitting.at(-1) : fitting[0]) ?? [];
  const inUse = field && (part?.is_subtracted ? `subtract ${field}` : chosen.replace("subtract", "add"));
  const options = [
    inUse === "above" ? [inUse, t("It is used above")] : ["", t("Choose…")],
    ["ignore", t("Ignore it")],
    ...kinds.flat(),
  ];
  const choose = (option: string) => {
    const [verb, field] = option.split(" ") as [string, Field];
    if (verb === "map") onChange(mapped(freed(recipe, column), table, field, column));
    else if (field) onChange(added(recipe, table, field, { column, is_subtracted: verb === "subtract" }));
    else onChange(verb === "ignore" ? ignoring(recipe, column) : freed(recipe, column));
  };
  const label = t("Column “{0}” ({1})", column, sample.slice(0, 24));
  return (
    <div class="origin">
      <Choice
        label={label}
        value={recipe.ignored?.includes(column) ? "ignore" : inUse}
        options={options}
        onChoose={choose}
      />
      {field && unitsOf(field).length > 0 && (
        <Unit name={column} {...{ recipe, onChange, table, field }} part={part!} />
      )}
      {differs_in && (
        <p class="faint">{t("In row {0} it is not the time from the start to the end.", String(differs_in))}</p>
      )}
    </div>
  );
}

function useOf(recipe: Recipe, column: string) {
  const all = sourcesOf(recipe).flatMap(([field, source]) => partsOf(source).map((part) => [field, part] as const));
  return all.find(([, part]) => part.column === column && part.is_told);
}
