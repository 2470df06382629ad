// Rows that name their app and not their kind of work: crates/trips/src/import/services.rs.

import usual from "../../../crates/trips/recipes/services.json";
import { type Recipe, renamed } from "./recipe.ts";
import { type Source, cellOf } from "./source.ts";
import type { Row, Table } from "./table.ts";
import { slug, usualName } from "./words.ts";

const USUAL = new Map(Object.entries(usual));

const key = (app: string) => slug(app).replaceAll("-", "");

export const appIn = (table: Table, { fields: { platform } }: Recipe, row: Row) =>
  cellOf(platform, table, row) || platform?.value;

/** What the driver has said of an app. */
export const saidOfApp = ({ by_app = {} }: Source, app?: string): string | undefined =>
  Object.entries(by_app).find(([it]) => app !== undefined && key(it) === key(app))?.[1];

export function withService({ by_app = {}, ...source }: Source, app: string, service: string): Source {
  const others = Object.entries(by_app).filter(([it]) => key(it) !== key(app));
  return { ...source, by_app: Object.fromEntries([...others, [app, service]]) };
}

/** The apps of such rows, each with its kind of work unless the driver has yet to give that. */
export function servicesOf(table: Table, recipe: Recipe): [app: string, service?: string][] {
  const services = recipe.fields.service ?? {};
  const { column, value, by_app } = services;
  if (!by_app && (!recipe.fields.platform?.column || (column !== undefined && value === undefined))) return [];
  const bare = table.rows.filter((row) => cellOf(services, table, row) === "");
  const spellings = new Set(bare.flatMap((row) => appIn(table, recipe, row) ?? []));
  const apps = new Map([...spellings].map((app) => [key(app), app]));
  const forAll = usualName("service", renamed(recipe, value ?? ""));
  const allFit = Object.keys(by_app ?? {}).every((app) => apps.has(key(app)));
  const isCovered = (app: string) => {
    const usual = USUAL.get(usualName("platform", app) ?? "");
    return allFit && (usualName("service", app) ?? (apps.size === 1 ? forAll : usual)) === forAll;
  };
  return [...apps.values()].map((app) => [app, saidOfApp(services, app) ?? (isCovered(app) ? value : undefined)]);
}
