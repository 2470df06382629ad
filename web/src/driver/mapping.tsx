// Asking the driver what a file does not say.

import { useState } from "preact/hooks";
import type { Charter } from "../pool/charter.ts";
import { type Ambiguity, DATES, type Field, type Form, type Units, isNeeded, mayGive } from "../trips/form.ts";
import { type Said, cleared, mapped, renaming, replacing, telling, withUnit } from "../trips/said.ts";
import { SERVICES } from "../trips/trip.ts";
import { t } from "../ui/language.ts";
import { Choice, useAllSoFar } from "../ui/parts.tsx";
import { named, sampled } from "../ui/words.ts";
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
const OF_ROWS: Field[] = ["real_trips", "leave_out"];
const HOURS = Array.from({ length: 11 }, (_, at) => at + 1);
export const OWN_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
const ZONES = [...new Set([OWN_ZONE, ...Intl.supportedValuesOf("timeZone")])];

export interface Editing {
  schema: Charter;
  form: Form;
  said: Said;
  onChange(said: Said): void;
}

/** The city may settle these, so they wait for it. */
const AFTER_CITY: Field[] = ["currency"];

const allFields = () => (Object.keys(names()) as Field[]).filter((it) => !OF_ROWS.includes(it));

/** The fields that are in plain view: those that are open, and those that the driver has answered there. */
export function useAsked({ lacks, guessed, is_zone_offered }: Form, said: Said, answered: Field[]): Field[] {
  const open = lacks.filter((it) => !(AFTER_CITY.includes(it) && lacks.includes("city")));
  // The device's zone is only offered, so the driver must see it.
  const timed: Field[] = is_zone_offered && !(guessed && lacks.includes("city")) ? ["started_at"] : [];
  const ever = useAllSoFar([...answered, ...open, ...timed], (field) => field);
  const isSaid = (field: Field) => said.fields[field] !== undefined || said.cleared?.includes(field);
  return allFields().filter((it) => ever.includes(it) && (open.includes(it) || timed.includes(it) || isSaid(it)));
}

export function Unsaid({ asked, ...editing }: Editing & { asked: Field[] }) {
  const { lacks, ambiguities } = editing.form;
  const why = Object.assign({}, ...useAllSoFar(ambiguities, (it) => Object.keys(it)[0]));
  const left = asked.filter((it) => lacks.includes(it)).map((field) => names()[field].toLowerCase());
  if (asked.length === 0) return null;
  return (
    <section class="card">
      <h2>{t("What the file does not say")}</h2>
      {asked.map((field) => (
        <Origin key={field} {...editing} {...{ field, why }} />
      ))}
      <div role="status">{left.length > 0 && <p class="faint">{t("Still needed: {0}.", left.join(", "))}</p>}</div>
    </section>
  );
}

/** Every other field, with those that were found in the file first. */
export function Corrections({ asked, ...editing }: Editing & { asked: Field[] }) {
  const [found] = useState(editing.form.fields);
  const rest = allFields().filter((it) => !asked.includes(it));
  const fields = [true, false].flatMap((is) => rest.filter((it) => !!found[it]?.column === is));
  return (
    <details>
      <summary>{t("Correct how it is read")}</summary>
      {fields.map((field) => (
        <Origin key={field} {...editing} field={field} why={{}} />
      ))}
    </details>
  );
}

function choicesOf(field: Field, { cities, platforms }: Charter): string[] {
  const lists: Partial<Record<Field, string[]>> = { city: cities, platform: platforms, service: SERVICES };
  return [...(lists[field] ?? [])].sort();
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
  return choicesOf(field, schema).map((value) => [value, t("Always {0}", named(value))]);
}

function Origin({ field, why, ...editing }: Editing & { field: Field; why: Ambiguity }) {
  const { schema, form, said, onChange } = editing;
  const { column, value, zone, plus = [] } = form.fields[field] ?? {};
  const choices = answers(field, schema);
  const isOfWholeTable = field === "clock" || choices[0]?.[0] === "no";
  const isRequired = isOfWholeTable || isNeeded(field);
  const isInDoubt = !isRequired && !column && form.lacks.includes(field);
  const columns = isOfWholeTable ? [] : form.columns.filter(([it]) => it === column || mayGive(form, it, field));
  const options = [
    ...(isInDoubt ? [["?", t("Choose…")]] : []),
    ["", said.fields[field]?.by_app ? t("By the app") : isRequired ? t("Choose…") : t("Not in this file")],
    ...choices.map(([value, name]) => [`value ${value}`, name]),
    ...columns.map(([column, sample]) => [`column ${column}`, t("Column “{0}” ({1})", column, sampled(sample))]),
  ];
  const choose = (option: string) => {
    const name = option.slice(option.indexOf(" ") + 1);
    if (option.startsWith("column")) onChange(mapped(said, form, field, name));
    else if (option !== "?") onChange(replacing(said, field, name || undefined));
  };
  const forAll = choices.length > 0 && value ? `value ${value}` : isInDoubt ? "?" : "";
  const example = { clock: why.clock, dates_swapped: why.swapped, next_day: why.night?.sample }[field as string];
  const guessedParts = plus.filter((it) => !it.is_told).map((it) => it.column);
  return (
    <div class="origin">
      {options.length > 1 && (
        <Choice
          label={names()[field]}
          value={column ? `column ${column}` : forAll}
          options={options}
          onChoose={choose}
        />
      )}
      {field === "service" && <Services {...editing} />}
      {example && <p class="faint">{t("Such as {0}.", example)}</p>}
      {why.night && field === "next_day" && (
        <p class="faint">
          {t(
            "A yes moves just these rows, so correct the dates in the file if they are not the right ones: {0}.",
            why.night.rows.join(", "),
          )}
        </p>
      )}
      <Unit
        {...editing}
        name={names()[field]}
        units={form.units.find((it) => it.field === field && it.column === column)}
      />
      {guessedParts.length > 0 && <p class="faint">{t("Added to it: {0}.", guessedParts.join(", "))}</p>}
      {field === "started_on" && !column && (
        <label>
          {t("Or the day of all these trips")}
          <input
            type="date"
            value={value ?? ""}
            onChange={({ currentTarget: { value } }) => onChange(cleared(said, field, value || undefined))}
          />
        </label>
      )}
      {zone && (
        <Choice
          label={t("Time zone you drove in")}
          value={zone}
          options={[...new Set([zone, ...ZONES])].map((zone) => [zone])}
          onChoose={(zone) => onChange(telling(said, field, { zone }))}
        />
      )}
    </div>
  );
}

/** Asks for the unit of one of a field's columns, if it has any. */
export function Unit({ name, units, said, onChange }: Editing & { name: string; units?: Units }) {
  if (!units) return null;
  const { chosen, choices, sample } = units;
  const open = chosen === null ? [["", t("Choose how to read {0}…", sampled(sample))]] : [];
  return (
    <Choice
      label={DATES.includes(units.field) ? t("{0}: its order", name) : t("{0}: its unit", name)}
      unseen
      value={chosen ?? ""}
      options={[...open, ...choices.map((unit) => [unit, named(unit)])]}
      onChoose={(unit) => onChange(withUnit(said, units, unit))}
    />
  );
}

const MOST_RENAMED = 20;

export function Renames({ schema, form, said, onChange }: Editing) {
  const ask = ([name, field]: [string, Field]) => (
    <Choice
      key={name}
      label={`${names()[field]} “${name}”`}
      value={said.renames?.[name]}
      options={[["", t("Leave these trips out")], ...choicesOf(field, schema).map((it) => [it, named(it)])]}
      onChoose={(ours) => onChange(renaming(said, name, ours))}
    />
  );
  return (
    <section class="card">
      <h2>{t("Names that the cooperative does not list")}</h2>
      {form.strangers.slice(0, MOST_RENAMED).map(ask)}
    </section>
  );
}
