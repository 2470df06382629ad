// Asking which words of a column of statuses mean a trip that was completed.

import { statusesOf } from "../trips/left-out.ts";
import { withSource } from "../trips/recipe.ts";
import type { Table } from "../trips/table.ts";
import { isCompleted } from "../trips/words.ts";
import { t } from "../ui/language.ts";
import { Choice } from "../ui/parts.tsx";
import type { Editing } from "./mapping.tsx";

const MOST_STATUSES = 20;

/** It is shown if the driver named the column, or if it has a word that no list has. */
export function Statuses({ table, recipe, onChange }: Editing & { table: Table }) {
  const { column, is_told } = recipe.fields.status ?? {};
  if (column === undefined) return null;
  const meanings = statusesOf(table, recipe);
  const words = [...meanings.keys()];
  if (!is_told && words.every((word) => isCompleted(column, word) !== undefined)) return null;
  const ask = (word: string) => {
    const isDone = meanings.get(word);
    const choose = (meaning: string) =>
      onChange(
        word
          ? { ...recipe, renames: { ...recipe.renames, [word]: meaning } }
          : withSource(recipe, "status", { ...recipe.fields.status, value: meaning }),
      );
    return (
      <Choice
        key={word}
        label={word ? `${column}: “${word.slice(0, 40)}”` : t("{0}: left empty", column)}
        value={isDone === undefined ? "" : isDone ? "completed" : "not-completed"}
        options={[
          ...(isDone === undefined ? [["", t("Choose…")]] : []),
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
      {words.slice(0, MOST_STATUSES).map(ask)}
    </section>
  );
}
