// Where other answers would have put a trip's start: crates/trips/src/import/rereadings.rs.

import { dateOrder } from "./guess.ts";
import { type Recipe, dayOf, has } from "./recipe.ts";
import { cellOf } from "./source.ts";
import type { Row, Table } from "./table.ts";
import { NOON_S, isBare } from "./twelve-hours.ts";

const DAY_S = 86_400;

/** The seconds from a row's start, which is in seconds on the wall clock, to each of those. */
export function rereadings(table: Table, row: Row, recipe: Recipe, start: number): number[] {
  const midnight = start - (start % DAY_S);
  const own = Math.floor((start - midnight) / NOON_S);
  const written = midnight - (recipe.next_day_rows?.has(row.place.row) ? DAY_S : 0);
  const hasOrder = has(recipe, "dates_swapped") || dateOrder([dayOf(recipe, table, row)]) === "";
  const hasHalf = has(recipe, "clock") && isBare(cellOf(recipe.fields.started_at, table, row));
  // In the morning, in the evening, and in the night that follows.
  const halves = hasHalf ? [0, 1, 2] : has(recipe, "next_day") && own === 0 ? [0, 2] : [own];
  const dates = hasOrder ? ordersOf(written) : [written];
  return dates.flatMap((date) => halves.map((half) => date - midnight + (half - own) * NOON_S)).filter(Boolean);
}

/** The midnights of the dates that have the same three numbers. */
function ordersOf(midnight: number): number[] {
  const [y, m, d] = new Date(1000 * midnight).toISOString().slice(2, 10).split("-");
  const orders = [y + m + d, y + d + m, m + d + y, m + y + d, d + m + y, d + y + m];
  const dates = orders.map((it) => it.replace(/(..)(..)(..)/, "20$1-$2-$3"));
  return dates.filter((it) => new Date(it).toJSON()?.startsWith(it)).map((it) => Date.parse(it) / 1000);
}
