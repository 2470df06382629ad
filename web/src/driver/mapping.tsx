// Asking the driver what a file does not say.

import type { Charter } from "../pool/charter.ts";
import { unitsOf } from "../trips/amount.ts";
import { type Imported, choicesOf } from "../trips/import.ts";
import { FIELDS, type Field, type Recipe, type Source, lacking } from "../trips/recipe.ts";
import type { Table } from "../trips/table.ts";
import { Choice } from "../ui/parts.tsx";
import { titled } from "../ui/words.ts";

const NAMES: Record<Field, string> = {
  started_at: "Start time",
  city: "City",
  platform: "App",
  service: "Kind of work",
  duration_s: "Length of the trip",
  wait_s: "Unpaid wait before it",
  distance_m: "Distance",
  base_pay_cents: "Pay without tips",
  tip_cents: "Tip",
  bonus_cents: "Bonus",
  rider_fare_cents: "What the customer paid",
  surge_pct: "Surge",
};
const OWN_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
const ZONES = [...new Set([OWN_ZONE, ...Intl.supportedValuesOf("timeZone")])];

interface Editing {
  schema: Charter;
  recipe: Recipe;
  onChange(recipe: Recipe): void;
}

/** Asks for what the `known` recipe lacks. If it knows no column at all, the optional fields are offered too. */
export function Mapping({ table, known, ...editing }: Editing & { table: Table; known: Recipe }) {
  const needed = lacking(known, table);
  const optional = known.marks.length > 0 ? [] : FIELDS.filter((field) => !needed.includes(field));
  const ask = (field: Field) => (
    <Origin key={field} {...editing} table={table} field={field} usual={known.fields[field]} />
  );
  const left = lacking(editing.recipe, table).map((field) => NAMES[field].toLowerCase());
  return (
    <section class="card">
      <h2>Say what is where</h2>
      {needed.map(ask)}
      {optional.length > 0 && (
        <details>
          <summary>Tips, waits and more</summary>
          {optional.map(ask)}
        </details>
      )}
      <div role="status">{left.length > 0 && <p class="faint">Still needed: {left.join(", ")}.</p>}</div>
    </section>
  );
}

function Origin({
  schema,
  recipe,
  onChange,
  table,
  field,
  usual,
}: Editing & { table: Table; field: Field; usual?: Source }) {
  const [source, units] = [recipe.fields[field] ?? {}, [...unitsOf(field).keys()]];
  const set = (next: Source) => onChange({ ...recipe, fields: { ...recipe.fields, [field]: next } });
  const choices = choicesOf(field, schema) ?? [];
  const options = [
    ["", usual?.value === undefined ? "Choose…" : "Not in this file"],
    ...[...choices].sort().map((value) => [`value ${value}`, `Always ${titled(value)}`]),
    ...table.header.map((column, at) => [
      `column ${column}`,
      `Column “${column}” (${table.rows[0][at]?.slice(0, 24) ?? ""})`,
    ]),
  ];
  const choose = (option: string) => {
    const name = option.slice(option.indexOf(" ") + 1);
    if (!option.startsWith("column")) return set(option ? { value: name } : { ...usual });
    set({ value: usual?.value, column: name, unit: units[0], zone: field === "started_at" ? OWN_ZONE : undefined });
  };
  const chosen = source.column
    ? `column ${source.column}`
    : choices.length > 0 && source.value
      ? `value ${source.value}`
      : "";
  return (
    <div class="fields">
      <Choice label={NAMES[field]} value={chosen} options={options} onChoose={choose} />
      {source.unit && (
        <Choice
          label={`${NAMES[field]} is in`}
          value={source.unit}
          options={units.map((unit) => [unit])}
          onChoose={(unit) => set({ ...source, unit })}
        />
      )}
      {source.zone && (
        <Choice
          label="Time zone you drove in"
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
      ["", "Leave these trips out"],
      ...[...choicesOf(field, schema)!].sort().map((it) => [it, titled(it)]),
    ];
    const rename = (ours: string) => onChange({ ...recipe, renames: { ...recipe.renames, [name]: ours } });
    return (
      <Choice
        key={name}
        label={`${NAMES[field]} “${name}”`}
        value={recipe.renames?.[name]}
        options={options}
        onChoose={rename}
      />
    );
  };
  return (
    <section class="card">
      <h2>Names that the cooperative does not list</h2>
      {[...strangers].slice(0, MOST_RENAMED).map(ask)}
    </section>
  );
}
