// A notebook as a file, with rows that are no trips among those that are.

import { type CellStyle, writeXlsx } from "hucre/xlsx";
import type { Picked } from "../../src/trips/importer.ts";
import type { Dice } from "./dice.ts";
import { Notebook, type Offer } from "./notebook.ts";

const STYLES: Record<string, CellStyle> = {
  struck: { font: { strikethrough: true } },
  red: { font: { color: { rgb: "C00000" } } },
  shaded: { fill: { type: "pattern", pattern: "solid", fgColor: { theme: 0, tint: -0.25 } } },
  grey: { font: { color: { indexed: 23 } } },
  hidden: {},
  noted: {},
};

export interface Layout {
  notebook: Notebook;
  file: Picked;
  lines: string[];
  /** The rows that are trips, counting from 1. */
  taken: number[];
  /** What the driver must be told, if the file cannot be saved. */
  cause?: RegExp;
}

export async function layOut(dice: Dice): Promise<Layout> {
  const notebook = new Notebook(dice);
  const { offers, columns } = notebook;
  const marking = dice.pick(["none", "none", ...Array(4).fill("column"), "caption", ...Object.keys(STYLES)]);
  if (marking !== "none") offers.slice(1).forEach((it) => (it.isTaken = dice.chance(0.7)));
  if (marking === "column") notebook.markInColumn();
  columns.push(...columns.splice(0, dice.below(columns.length)));
  const cellsOf = (offer: Offer) => columns.map(({ cell }) => cell(offer));
  const header = columns.map(({ heading }) => heading);
  const rows = [...(dice.chance(0.2) ? [[notebook.word("My trips")], []] : []), header];

  const listed = offers.filter((it) => it.isTaken || marking !== "caption");
  const totals = dice.chance(0.4) && totalsOf(notebook, dice);
  const marked = new Set<number>();
  const taken: number[] = [];
  for (const day of new Set(listed.map((it) => it.day))) {
    const own = listed.filter((it) => it.day === day);
    for (const offer of own) {
      if (offer.isTaken) taken.push(rows.length + 1);
      else marked.add(rows.length);
      rows.push(cellsOf(offer));
    }
    if (totals && own.length > 1) rows.push(totals(own));
  }
  if (listed.length < offers.length)
    rows.push([notebook.word("Declined offers")], header, ...offers.filter((it) => !it.isTaken).map(cellsOf));
  const unused = columns.map(({ isSummed }) => (isSummed ? "0" : ""));
  if (dice.chance(0.2)) rows.push(...Array<string[]>(20).fill(unused));

  const cause = dice.chance(0.1) ? spoil(notebook, dice, rows, header) : undefined;
  const file = marking in STYLES ? await workbook(rows, marked, marking) : text(rows, dice);
  const lines = rows.map((it, at) => `${it.join("|")} ${marked.has(at) ? marking : ""}`);
  return { notebook, file, lines, taken, cause };
}

/** Returns what writes a day's totals. They may have the first start and the last end, and so look like a trip. */
function totalsOf(notebook: Notebook, dice: Dice) {
  const [hasTimes, label] = [dice.chance(0.5), notebook.word("Dinner total", "")];
  return (day: Offer[]) => {
    const sum = { ...day[0], end: day.at(-1)!.end, isTaken: true };
    for (const part of ["tenths", "pay", "tip", "cash"] as const)
      sum[part] = day.reduce((all, it) => all + it[part], 0);
    const cells = notebook.columns.map(({ cell, isSummed }) => (isSummed || hasTimes ? cell(sum) : ""));
    const spare = notebook.columns.findIndex(({ isSummed }) => !isSummed);
    return hasTimes ? cells : cells.with(spare, label);
  };
}

function spoil(notebook: Notebook, dice: Dice, rows: string[][], header: string[]): RegExp {
  if (dice.chance(0.5)) {
    const later = notebook.columns.map(({ cell }) => cell({ ...notebook.offers[0], day: 30 }));
    rows.push(["Week 2", ...header.slice(1).map(() => notebook.word())], later);
    return /other headings/;
  }
  rows.filter((it) => it !== header && it.length === header.length).forEach((it) => it.push("MXN"));
  header.push(notebook.word("ccy"));
  return /not in US dollars/;
}

function text(rows: string[][], dice: Dice): Picked {
  const separator = dice.pick([...",,;\t"]);
  const lines = rows.map((it) => it.join(separator)).join(dice.pick(["\n", "\r\n"]));
  return { name: "notes.csv", bytes: Buffer.from(separator === ";" ? lines.replaceAll(".", ",") : lines) };
}

async function workbook(texts: string[][], marked: Set<number>, marking: string): Promise<Picked> {
  const look = { style: STYLES[marking], ...(marking === "noted" && { comment: { text: "zu weit" } }) };
  const rows = texts.map((cells, at) => cells.map((text) => ({ value: text || null, ...(marked.has(at) && look) })));
  const rowDefs = new Map([...marked].map((at) => [at, { hidden: marking === "hidden" }]));
  return { name: "notes.xlsx", bytes: await writeXlsx({ sheets: [{ name: "June", rows, rowDefs }] }) };
}
