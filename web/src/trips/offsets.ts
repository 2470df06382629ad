// Notes whose times were rewritten to the offset of some other place: crates/trips/src/import/offsets.rs.

import ZONES from "../../../crates/trips/recipes/zones.json";
import { ownOffset, timestamp } from "./clock.ts";
import { type Recipe, renamed } from "./recipe.ts";
import { cellOf } from "./source.ts";
import type { Row, Table } from "./table.ts";
import { usualName } from "./words.ts";

const SEASONS = ["2024-01-01 12:00", "2024-07-01 12:00"];

/** Whether some start has an offset that its city never has, and nothing says in which zone it was driven. */
export function needZone(table: Table, recipe: Recipe): boolean {
  const { started_at, city } = recipe.fields;
  const isForeign = (row: Row) => {
    const start = cellOf(started_at, table, row);
    const offset = ownOffset(start);
    const name = cellOf(city, table, row) || city?.value || "";
    const usual = usualName("city", renamed(recipe, name));
    const [zone] = Object.entries(ZONES).find(([, cities]) => cities.includes(usual!)) ?? [];
    return offset && zone && SEASONS.every((it) => ownOffset(timestamp(it, "month-first", undefined, zone)) !== offset);
  };
  return !!recipe.guessed && (started_at?.zone ?? started_at?.zone_column) === undefined && table.rows.some(isForeign);
}
