// Asking the driver what a file does not say.

import type { Charter } from "../pool/charter.ts";
import { unitsOf } from "../trips/amount.ts";
import { ORDERS } from "../trips/clock.ts";
import { sourceOf } from "../trips/guess.ts";
import { type Imported, choicesOf } from "../trips/import.ts";
import { type Field, OTHER, type Recipe, type Source, amended, lacking } from "../trips/recipe.ts";
import { type Table, filled } from "../trips/table.ts";
import { t } from "../ui/language.ts";
import { Choice } from "../ui/parts.tsx";
import { named } from "../ui/words.ts";

const names = (): Record<Field, string> => ({
  started_at: t("Start time"),
  started_on: t("Date, if it is apart"),
  ended_at: t("End time"),
  duration_s: t("Length of the trip"),
  added_s: t("Time to add, such as the drive to the pickup"),
  distance_m: t("Distance"),
  base_pay_cents: t("Pay"),
  currency: t("Currency"),
  city: t("City"),
  platform: t("App"),
  service: t("Kind of work"),
  tip_cents: t("Tip"),
  pay_has_tips: t("Whether the pay includes the tip"),
  bonus_cents: t("Bonus"),
  rider_fare_cents: t("What the customer paid"),
  wait_s: t("Unpaid wait before it"),
  surge_pct: t("Surge"),
});
const OWN_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
const ZONES = [...new Set([OWN_ZONE, ...Intl.supportedValuesOf("timeZone")])];

export const zoned = (source: Source): Source => (source.zone === "" ? { ...source, zone: OWN_ZONE } : source);

interface Editing {
  schema: Charter;
  recipe: Recipe;
  onChange(recipe: Recipe): void;
}

/** Asks for what the `known` recipe lacks. If it was guessed, the guesses are shown too, and the rest is offered. */
export function Mapping({ table, known, ...editing }: Editing & { table: Table; known: Recipe }) {
  const [fields, needed] = [Object.keys(names()) as Field[], lacking(known, table)];
  const shown = fields.filter((field) => needed.includes(field) || (known.guessed && known.fields[field]?.column));
  const ask = (field: Field) => <Origin key={field} {...editing} table={table} field={field} />;
  const left = lacking(editing.recipe, table).map((field) => names()[field].toLowerCase());
  return (
    <section class="card">
      <h2>{known.guessed ? t("Check what is where") : t("What the file does not say")}</h2>
      {shown.map(ask)}
      {known.guessed && (
        <details>
          <summary>{t("Other columns")}</summary>
          {fields.filter((field) => !shown.includes(field)).map(ask)}
        </details>
      )}
      <div role="status">{left.length > 0 && <p class="faint">{t("Still needed: {0}.", left.join(", "))}</p>}</div>
    </section>
  );
}

/** The values that a field may be given for all rows, each with its name. */
function answers(field: Field, schema: Charter): string[][] {
  if (field === "currency")
    return [
      ["usd", t("US dollars")],
      ["other", t("Another currency")],
    ];
  if (field === "pay_has_tips")
    return [
      ["no", t("No, the tip is extra")],
      ["yes", t("Yes, it is included")],
    ];
  return [...(choicesOf(field, schema) ?? [])].sort().map((value) => [value, t("Always {0}", named(value))]);
}

function Origin({ schema, recipe, onChange, table, field }: Editing & { table: Table; field: Field }) {
  const [source, usual] = [recipe.fields[field] ?? {}, OTHER.fields[field]];
  const set = (next?: Source) => onChange(amended(recipe, field, next));
  const choices = answers(field, schema);
  const sample = (column: string) => filled(table, column)[0]?.slice(0, 24) ?? "";
  const columns = (recipe.guessed || recipe.marks) && field !== "pay_has_tips" ? table.header.filter(Boolean) : [];
  const isNeeded = lacking({ ...recipe, fields: { ...recipe.fields, [field]: usual } }, table).includes(field);
  const isInDoubt = !isNeeded && source.column === undefined && lacking(recipe, table).includes(field);
  const options = [
    ...(isInDoubt ? [["?", t("Choose…")]] : []),
    ["", isNeeded ? t("Choose…") : t("Not in this file")],
    ...choices.map(([value, name]) => [`value ${value}`, name]),
    ...columns.map((column) => [`column ${column}`, t("Column “{0}” ({1})", column, sample(column))]),
  ];
  const choose = (option: string) => {
    const name = option.slice(option.indexOf(" ") + 1);
    if (option.startsWith("column")) set({ ...usual, ...zoned(sourceOf(table, field, name)) });
    else set(option ? { value: name } : usual);
  };
  const value = choices.length > 0 && source.value ? `value ${source.value}` : isInDoubt ? "?" : "";
  const units = unitsOf(field).length > 0 ? unitsOf(field).map(({ name }) => name) : ORDERS;
  return (
    <div class="origin">
      {options.length > 1 && (
        <Choice
          label={names()[field]}
          value={source.column ? `column ${source.column}` : value}
          options={options}
          onChoose={choose}
        />
      )}
      {source.unit !== undefined && (
        <Choice
          label={t("{0}: its unit", names()[field])}
          unseen
          value={source.unit}
          options={[["", t("Choose its unit…")], ...units.map((unit) => [unit, named(unit)])]}
          onChoose={(unit) => set({ ...source, unit })}
        />
      )}
      {source.zone && (
        <Choice
          label={t("Time zone you drove in")}
          value={source.zone}
          options={ZONES.map((zone) => [zone])}
          onChoose={(zone) => set({ ...source, zone })}
        />
      )}
    </div>
  );
}

const MOST_RENAMED = 20;

export function Renames({ schema, recipe, onChange, strangers }: Editing & Pick<Imported, "strangers">) {
  const ask = ([name, field]: [string, Field]) => {
    const options = [
      ["", t("Leave these trips out")],
      ...[...choicesOf(field, schema)!].sort().map((it) => [it, named(it)]),
    ];
    const rename = (ours: string) => onChange({ ...recipe, renames: { ...recipe.renames, [name]: ours } });
    return (
      <Choice
        key={name}
        label={`${names()[field]} “${name}”`}
        value={recipe.renames?.[name]}
        options={options}
        onChoose={rename}
      />
    );
  };
  return (
    <section class="card">
      <h2>{t("Names that the cooperative does not list")}</h2>
      {[...strangers].slice(0, MOST_RENAMED).map(ask)}
    </section>
  );
}
