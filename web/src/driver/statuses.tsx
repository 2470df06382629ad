// Asking which words of a column of statuses mean a trip that was completed.

import { renaming, telling } from "../trips/said.ts";
import { t } from "../ui/language.ts";
import { Choice } from "../ui/parts.tsx";
import type { Editing } from "./mapping.tsx";

const MOST_STATUSES = 20;

/** It is shown if the driver named the column, or if it has a word that no list has. */
export function Statuses({ form: { fields, statuses }, said, onChange }: Editing) {
  const { column, value, is_told } = fields.status ?? {};
  if (!column) return null;
  const isKnown = ([word, isDone]: (typeof statuses)[number]) =>
    isDone !== null && !(word ? said.renames?.[word] : value);
  if (!is_told && statuses.every(isKnown)) return null;
  const ask = ([word, isDone]: (typeof statuses)[number]) => {
    const choose = (meaning: string) =>
      onChange(word ? renaming(said, word, meaning) : telling(said, "status", { value: meaning }));
    return (
      <Choice
        key={word}
        label={word ? `${column}: “${word.slice(0, 40)}”` : t("{0}: left empty", column)}
        value={isDone === null ? "" : isDone ? "completed" : "not-completed"}
        options={[
          ...(isDone === null ? [["", t("Choose…")]] : []),
          ["completed", t("It means completed")],
          ["not-completed", t("Leave these trips out")],
        ]}
        onChoose={choose}
      />
    );
  };
  return (
    <section class="card">
      <h2>{t("Which trips did you complete?")}</h2>
      {statuses.slice(0, MOST_STATUSES).map(ask)}
    </section>
  );
}
