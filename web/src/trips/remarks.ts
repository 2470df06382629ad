// The lines of words above and below a table: crates/trips/src/import/remarks.rs.

import { t } from "../ui/language.ts";
import { type Table, Unusable } from "./table.ts";
import { isUndone, looks, says, speaksOfOtherMoney } from "./words.ts";

/** Refuses a table that is said to be in another currency. If a line may change what its rows mean, they are all in doubt. */
export function heedRemarks({ remarks, rows, totals, signs }: Table) {
  const worded = rows.filter(({ cells }) => !cells.some((it) => looks(it, "digit")));
  const others = worded.concat(totals).map(({ place, cells }) => ({ row: place.row, text: cells.join(" ") }));
  const foreign = remarks.concat(others).find(({ text }) => speaksOfOtherMoney(text));
  if (foreign)
    throw new Unusable(
      t("row {0} says that the pay is not in US dollars. If it is, correct that row", String(foreign.row)),
    );
  const outside = remarks.filter(({ row }) => row < rows[0]?.place.row || row > rows[rows.length - 1]?.place.row);
  const telling = outside.find(({ text }) => isTelling(text));
  if (!telling) return;
  for (const { place } of rows)
    if (!signs.has(place.row)) signs.set(place.row, t('the line "{0}" may be about it', telling.text));
}

/** Whether a remark on all the rows may change what they mean. */
export const isTelling = (text: string) =>
  isUndone(text) || says(text, "utc") || says(text, "gross") || speaksOfOtherMoney(text);
