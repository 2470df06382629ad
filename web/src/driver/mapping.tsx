// Asking the driver what a file does not say.

import type { Charter } from "../pool/charter.ts";
import { eitherLength, unitsOf } from "../trips/amount.ts";
import { ORDERS } from "../trips/clock.ts";
import { eitherDate } from "../trips/guess.ts";
import type { Imported } from "../trips/import.ts";
import { pastMidnight } from "../trips/nights.ts";
import { needZone } from "../trips/offsets.ts";
import { type Field, NEEDED, OTHER, type Recipe, isOutranked, withSource } from "../trips/recipe.ts";
import { choicesOf } from "../trips/row.ts";
import { type Source, lacksUnit, partsOf } from "../trips/source.ts";
import { swappedExample } from "../trips/swapped-dates.ts";
import { type Table, filled } from "../trips/table.ts";
import { mapped } from "../trips/telling.ts";
import { clockExample } from "../trips/twelve-hours.ts";
import { t } from "../ui/language.ts";
import { Choice } from "../ui/parts.tsx";
import { named } from "../ui/words.ts";
import { Services } from "./services.tsx";

const names = (): Record<Field, string> => ({
  started_at: t("Start time"),
  clock: t("Whether the times are AM or PM"),
  started_on: t("Date, if it is apart"),
  dates_swapped: t("Whether your spreadsheet swapped days and months"),
  next_day: t("Whether trips after midnight have the evening's date"),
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
  pay_has_bonus: t("Whether the pay includes the bonus"),
  total_cents: t("Total, to check against"),
  status: t("Whether it was completed"),
  rider_fare_cents: t("What the customer paid"),
  wait_s: t("Unpaid wait before it"),
  surge_pct: t("Surge"),
  rows_are_trips: t("What a row is"),
  real_trips: t("Which rows are trips"),
  leave_out: t("Whether to leave rows out"),
});
/** These have cards of their own. */
export const OF_ROWS: Field[] = ["real_trips", "leave_out"];
/** Each finds a cell that shows why its question is asked. */
const EXAMPLES: Partial<Record<Field, (table: Table, recipe: Recipe) => string | undefined>> = {
  clock: clockExample,
  dates_swapped: swappedExample,
  next_day: (table, recipe) => [...pastMidnight(table, recipe).values()][0],
};
const HOURS = Array.from({ length: 11 }, (_, at) => at + 1);
const OWN_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
const ZONES = [...new Set([OWN_ZONE, ...Intl.supportedValuesOf("timeZone")])];

/** Offers the device's time zone, if the file needs one. */
export function zoned(table: Table, recipe: Recipe): Recipe {
  const start = recipe.fields.started_at;
  return start?.zone === "" || needZone(table, recipe)
    ? withSource(recipe, "started_at", { ...start, zone: OWN_ZONE })
    : recipe;
}

export interface Editing {
  schema: Charter;
  recipe: Recipe;
  onChange(recipe: Recipe): void;
}

interface Asking {
  table: Table;
  known: Recipe;
  /** The fields that lack an answer now, and all that ever have. */
  lacks: Field[];
  asked: Field[];
}

/** Asks for what the `known` recipe lacks. If it was guessed, the guesses are shown too, and the rest is offered. */
export function Mapping({ table, known, lacks, asked, ...editing }: Editing & Asking) {
  const fields = (Object.keys(names()) as Field[]).filter((it) => !OF_ROWS.includes(it));
  const isGuessed = (field: Field) =>
    known.guessed && known.fields[field]?.column && !isOutranked(editing.recipe, table, field);
  const shown = fields.filter((field) => asked.includes(field) || isGuessed(field));
  const ask = (field: Field) => (
    <Origin key={field} {...editing} table={table} field={field} isOpen={lacks.includes(field)} />
  );
  const left = lacks.map((field) => names()[field].toLowerCase());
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
  if (field === "pay_has_bonus")
    return [
      ["no", t("No, the bonus is extra")],
      ["yes", t("Yes, it is included")],
    ];
  if (field === "rows_are_trips")
    return [
      ["no", t("A shift or a day")],
      ["yes", t("One trip")],
    ];
  if (field === "dates_swapped")
    return [
      ["no", t("No, the month is in the middle")],
      ["yes", t("Yes, the day is in the middle")],
    ];
  if (field === "next_day")
    return [
      ["no", t("No, each has its own date")],
      ["yes", t("Yes, they were on the next day")],
    ];
  if (field === "clock")
    return [
      ["am", t("All are AM")],
      ["pm", t("All are PM")],
      ["24-hour", t("They are on a 24-hour clock")],
      ...HOURS.map((hour) => [`from-${hour}am`, t("From {0} AM until {0} PM", hour)]),
      ...HOURS.map((hour) => [`from-${hour}pm`, t("From {0} PM until {0} AM", hour)]),
    ];
  if (field === "distance_m") return [["0", t("Not in this file")]];
  return [...(choicesOf(field, schema) ?? [])].sort().map((value) => [value, t("Always {0}", named(value))]);
}

function Origin({
  schema,
  recipe,
  onChange,
  table,
  field,
  isOpen,
}: Editing & { table: Table; field: Field; isOpen: boolean }) {
  const source = recipe.fields[field] ?? {};
  const set = (next?: Source) => onChange(withSource(recipe, field, next));
  const choices = answers(field, schema);
  const isOfWholeTable = field === "clock" || choices[0]?.[0] === "no";
  const sample = (column: string) => filled(table, column)[0]?.slice(0, 24) ?? "";
  const columns = (recipe.guessed || recipe.marks) && !isOfWholeTable ? table.header : [];
  const isNeeded = isOfWholeTable || (NEEDED.includes(field) && !OTHER.fields[field]);
  const isInDoubt = !isNeeded && source.column === undefined && isOpen;
  const options = [
    ...(isInDoubt ? [["?", t("Choose…")]] : []),
    ["", source.by_app ? t("By the app") : isNeeded ? t("Choose…") : t("Not in this file")],
    ...choices.map(([value, name]) => [`value ${value}`, name]),
    ...columns.map((column) => [`column ${column}`, t("Column “{0}” ({1})", column, sample(column))]),
  ];
  const choose = (option: string) => {
    const name = option.slice(option.indexOf(" ") + 1);
    if (option.startsWith("column")) onChange(mapped(recipe, table, field, name));
    else if (option) set({ value: name });
    else set(OTHER.fields[field] && { ...OTHER.fields[field], plus: source.plus?.filter((it) => it.is_told) });
  };
  const value = choices.length > 0 && source.value ? `value ${source.value}` : isInDoubt ? "?" : "";
  const example = EXAMPLES[field]?.(table, recipe);
  const guessedParts = source.plus?.filter((it) => !it.is_told).map((it) => it.column) ?? [];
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
      {field === "service" && <Services {...{ table, recipe, onChange }} />}
      {example && <p class="faint">{t("Such as {0}.", example)}</p>}
      {example && field === "next_day" && (
        <p class="faint">
          {t(
            "A yes moves just these rows, so correct the dates in the file if they are not the right ones: {0}.",
            [...pastMidnight(table, recipe).keys()].join(", "),
          )}
        </p>
      )}
      {source.unit !== undefined && (
        <Unit name={names()[field]} {...{ recipe, onChange, table, field }} part={source} />
      )}
      {guessedParts.length > 0 && <p class="faint">{t("Added to it: {0}.", guessedParts.join(", "))}</p>}
      {field === "started_on" && !source.column && (
        <label>
          {t("Or the day of all these trips")}
          <input
            type="date"
            value={source.value}
            onChange={({ currentTarget: { value } }) => set(value ? { value } : undefined)}
          />
        </label>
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

/** Asks for the unit of one of a field's columns. */
export function Unit({
  name,
  recipe,
  onChange,
  table,
  field,
  part,
}: Omit<Editing, "schema"> & { name: string; table: Table; field: Field; part: Source }) {
  const isDate = unitsOf(field).length === 0;
  const cells = filled(table, part.column ?? "");
  const settles = (unit: string) => !lacksUnit({ ...part, unit }, table, field);
  const isApt = (unit: string) => !unit.includes(":") || unit === part.unit || cells.some((it) => it.includes(":"));
  const units = (isDate ? [...ORDERS] : unitsOf(field).map(({ name }) => name)).filter(settles).filter(isApt);
  const choose = (unit: string) => {
    const [first, ...plus] = partsOf(recipe.fields[field]).map((it) => (it === part ? { ...it, unit } : it));
    onChange(withSource(recipe, field, { ...first, plus }));
  };
  const sample = ((isDate ? eitherDate(cells) : eitherLength(cells)) ?? cells[0] ?? "").slice(0, 24);
  const options = [["", t("Choose how to read {0}…", sample)], ...units.map((unit) => [unit, named(unit)])];
  const label = isDate ? t("{0}: its order", name) : t("{0}: its unit", name);
  return (
    <Choice
      label={label}
      unseen
      value={settles(part.unit ?? "") ? part.unit : ""}
      options={options}
      onChoose={choose}
    />
  );
}

const MOST_RENAMED = 20;

export function Renames({ schema, recipe, onChange, strangers }: Editing & Pick<Imported, "strangers">) {
  const ask = ([name, field]: [string, Field]) => {
    const options = [
      ["", t("Leave these trips out")],
      ...choicesOf(field, schema)!
        .map((it) => [it, named(it)])
        .sort(),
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
