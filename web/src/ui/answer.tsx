// An answer as a chart, a table and a CSV file.

import { useState } from "preact/hooks";
import type { Earlier, Errors, Fit, Rows, Value } from "../pool/jobs.ts";
import type { Cell } from "./csv.ts";
import { type Lines, type Source, downloads } from "./downloads.tsx";
import { t } from "./language.ts";
import { approximate, decimal, digits } from "./numbers.ts";
import { Bar, Choice, Figures, Table } from "./parts.tsx";
import { type Meanings, columnName } from "./titles.ts";
import { money, named, whole } from "./words.ts";

const MOST_BARS = 40;
const MOST_ROWS = 1000;
const MOST_WITHHELD = 40;

/** `meanings` gives, for drivers, what each column's name stands for in the question. `errors` is for a fit. */
export const Answer = ({
  answer,
  meanings,
  errors = "classical",
  source,
}: {
  source?: Source;
  answer: Rows | Fit;
  meanings?: Meanings;
  errors?: Errors;
}) =>
  "rows" in answer ? (
    <Cells {...answer} source={source} meanings={meanings} />
  ) : (
    <Terms {...answer} source={source} se_type={errors} />
  );

export const kindOf = (errors: Errors) =>
  ({
    classical: t("classical standard errors"),
    hc1: t("robust standard errors, HC1"),
    cluster: t("standard errors clustered by driver"),
    city: t("standard errors clustered by city"),
  })[errors];

type Shown = Rows & { meanings?: Meanings; source?: Source };

export const figuresOf = ({ columns, key_columns }: Rows) =>
  [...columns.keys()].filter((at) => !key_columns.includes(at));

const heading = ({ columns, meanings }: Shown, column: number) =>
  (meanings && columnName(meanings[column] ?? "")) ?? columns[column];

export const isNumeric = ({ types }: Rows, column: number) => ["integer", "fraction", "float"].includes(types[column]);

/** Drivers read a slug such as new-york as a name. In a number, a date or a range, a hyphen means something. */
const label = (text: string, meanings?: Meanings) =>
  meanings && /^\p{L}+(-\p{L}+)*$/u.test(text) ? named(text) : text;

export function shown(answer: Shown, value: Value, column: number): string {
  if (Array.isArray(value)) return value.map((item) => shown(answer, item, column) || t("withheld")).join(", ");
  if (value === null || typeof value === "boolean" || !isNumeric(answer, column))
    return label(String(value ?? ""), answer.meanings);
  if (!answer.units[column]?.startsWith("cents")) return digits(value);
  // Dollars and cents would lose an amount that is very small or very large.
  const cents = Math.abs(approximate(value));
  return cents === 0 || (cents >= 1 && cents < 1e14) ? money(approximate(value)) : `${digits(value)}¢`;
}

/** The same with a word for a value that is absent, since a blank reads as zero. */
const worded = (answer: Shown, value: Value, column: number, isWithheld: boolean) =>
  value === null ? (isWithheld ? t("withheld") : "NULL") : shown(answer, value, column);

/** The lines of the CSV. A value that is withheld has a word, since an empty cell is a NULL. */
function filed(answer: Rows): Lines {
  const cell = (value: Value, column: number, absent: Cell): Cell => {
    if (Array.isArray(value)) return `[${value.map((item) => cell(item, column, absent) ?? "NULL").join(", ")}]`;
    return typeof value === "string" && isNumeric(answer, column) ? decimal(value) : (value ?? absent);
  };
  const rows = answer.rows.map((row) => row.map((value, column) => cell(value, column, null)));
  for (const [row, column] of answer.withheld_values)
    rows[row][column] = cell(answer.rows[row][column], column, "withheld");
  const { columns, n = [] } = answer;
  const counted = answer.n ? figuresOf(answer) : [];
  return [
    [...columns, ...counted.map((column) => `n(${columns[column]})`)],
    ...rows.map((row, at) => [...row, ...counted.map((column) => n[at][column] ?? "withheld")]),
  ];
}

function without(cells: Value[][], others: Value[][] = []) {
  const texts = new Set(others.map((keys) => JSON.stringify(keys)));
  return cells.filter((keys) => !texts.has(JSON.stringify(keys)));
}

/** Each column's unit, if it has one, under its title in a CSV. */
export const unitsOf = ({ columns, units }: Rows): [string, Cell][] =>
  units.flatMap((unit, column) => (unit ? [[`unit(${columns[column]})`, unit]] : []));

/** The lines with those, and a row for each withheld cell that was asked for. Its keys need not be columns, so they have one of their own. */
function inFull(answer: Rows): Lines {
  const [header, ...rows] = filed(answer);
  const units = unitsOf(answer).map(([, unit]) => unit);
  const blank = header.map((_, column) => (answer.key_columns.includes(column) ? null : "withheld"));
  return [
    [...header, ...unitsOf(answer).map(([title]) => title), "withheld_cell"],
    ...rows.map((row) => [...row, ...units, null]),
    ...without(answer.withheld, answer.withheld_unasked).map((keys) => [
      ...blank,
      ...units,
      keys.map((key) => key ?? "NULL").join(", "),
    ]),
  ];
}

/** Those of either kind of answer. */
export function linesOf(answer: Rows | Fit, errors: Errors): Lines {
  if ("rows" in answer) return filed(answer);
  const { terms, coef, se, coef_bound } = answer;
  return [
    ["term", "coefficient", "standard_error", "se_type", "bound_on_rounding"],
    ...(terms ?? Object.keys(coef)).map((term) => [term, decimal(coef[term]), se[term], errors, coef_bound[term] ?? 0]),
  ];
}

/** Each factor with its reference level, if the fit names those. */
export const levelsOf = ({ references }: Fit) =>
  Object.entries(references ?? {}).map(([factor, level]) => `${factor} = ${level}`);

/** A value, over its N if it is a study's figure. */
function withN(figure: string, { n, key_columns }: Rows, row: number, column: number) {
  if (!n || key_columns.includes(column)) return figure;
  const trips = n[row][column];
  return [figure, <small class="count">N = {trips === null ? t("withheld") : whole(trips)}</small>];
}

function Cells(answer: Shown) {
  const { columns, rows, withheld, withheld_small: small = [], key_columns, meanings, source } = answer;
  const hidden = new Set(answer.withheld_values.map(String));
  const cells = rows
    .slice(0, MOST_ROWS)
    .map((row, at) => row.map((value, column) => worded(answer, value, column, hidden.has(`${at},${column}`))));
  const table = (
    <Table
      label={t("The answer")}
      columns={columns.map((_, column) => heading(answer, column))}
      words={figuresOf(answer)[0] ?? columns.length}
      rows={cells.map((row, at) => row.map((cell, column) => withN(cell, answer, at, column)))}
    />
  );
  const numbers = figuresOf(answer).filter(
    (at) => isNumeric(answer, at) && !rows.some((row) => Array.isArray(row[at])),
  );
  const isCharted = rows.length > 1 && key_columns.length > 0 && numbers.length > 0;
  const beyond = answer.withheld_beyond ?? [];
  const thin = without(withheld, [...small, ...beyond, ...(answer.withheld_unasked ?? [])]);
  return (
    <>
      {isCharted && <Bars answer={answer} numbers={numbers} texts={cells} />}
      {isCharted ? (
        <details>
          <summary>{t("As a table")}</summary>
          {table}
        </details>
      ) : (
        rows.length > 0 && table
      )}
      {rows.length > MOST_ROWS && (
        <p class="faint">{t("The table ends after {0} rows. The file has them all.", MOST_ROWS)}</p>
      )}
      {rows.length === 0 && <p class="notice">{t("The answer has no rows.")}</p>}
      {thin.length > 0 && <Withheld cells={thin} meanings={meanings} why={source?.counts_only_new ? "old" : "few"} />}
      {small.length > 0 && <Withheld cells={small} meanings={meanings} why="small" />}
      {beyond.length > 0 && <Withheld cells={beyond} meanings={meanings} why="beyond" />}
      {answer.withheld_unranked && <Withheld cells={answer.withheld_unranked} meanings={meanings} why="unranked" />}
      {answer.withheld_partly_small && <p class="faint">{t("Trips in small cities made no driver count here.")}</p>}
      {answer.audited && thin.length + answer.withheld_values.length > 0 && (
        <p class="faint">
          {t(
            "A reviewed figure is also withheld if too few drivers are on one side of its conditions, or set it apart from another figure. Fewer conditions may show more.",
          )}
        </p>
      )}
      {downloads(
        "answer",
        () => filed(answer),
        { ...answer, meanings: undefined, source: undefined },
        source,
        meanings ? undefined : () => inFull(answer),
      )}
    </>
  );
}

/** A chart of any of the columns that are `numbers`. `texts` has each value as it is shown. */
function Bars({ answer, numbers, texts }: { answer: Shown; numbers: number[]; texts: string[][] }) {
  const { rows } = answer;
  const columns = answer.columns.map((_, column) => heading(answer, column));
  const [column, setColumn] = useState(numbers.at(-1)!);
  const options = numbers.map((at) => [String(at), columns[at]]);
  const sizes = rows.slice(0, MOST_BARS).map((row) => approximate(row[column]));
  const keysOf = (line: string[]) => answer.key_columns.map((at) => line[at]).join(", ");
  const title = t("{0}, by {1}", columns[column], keysOf(columns).toLowerCase());
  return (
    <>
      {options.length > 1 && (
        <Choice label={t("Chart")} value={String(column)} options={options} onChoose={(it) => setColumn(Number(it))} />
      )}
      {!answer.meanings && <p class="faint">{title}</p>}
      {rows.length > MOST_BARS && <p class="faint">{t("The first {0} of {1} rows", MOST_BARS, rows.length)}</p>}
      <div
        class="bars"
        role="img"
        aria-label={t("A bar chart: {0}. The table that follows has the same numbers.", title)}
      >
        {sizes.map((size, at) => (
          <>
            <span>{keysOf(texts[at])}</span>
            <Bar size={size} among={sizes} />
            <span class="number">{withN(texts[at][column], answer, at, column)}</span>
          </>
        ))}
      </div>
    </>
  );
}

type Why = "few" | "old" | "small" | "beyond" | "unranked";

function Withheld({ cells, meanings, why }: { cells: Value[][]; meanings?: Meanings; why: Why }) {
  const keys = cells.map((keys) => keys.map((key) => label(String(key ?? "NULL"), meanings)).join("/"));
  const names = keys.join(", ") || t("the whole answer");
  const sentences = {
    few: t("Withheld, because too few drivers have such trips: {0}.", names),
    old: t("Withheld, because too few new drivers have such trips: {0}.", names),
    small: t("Withheld, because a small city is shown only in weekly editions: {0}.", names),
    beyond: t("Withheld, because the pay is too high to be found without reading the whole archive: {0}.", names),
    unranked: t("These rows may belong in the answer, but what ranks them is withheld: {0}.", names),
  };
  const all = <p class="faint">{sentences[why]}</p>;
  if (cells.length <= MOST_WITHHELD) return all;
  return (
    <details>
      <summary>{t("{0} rows are withheld", cells.length)}</summary>
      {all}
    </details>
  );
}

/** The last row that each withheld city had. */
export function LastPublished({ answer, earlier }: { answer: Shown; earlier: Earlier }) {
  const rows = earlier.last_published.map(({ version, row, withheld_values = [] }) => [
    ...row.map((value, column) => worded(answer, value, column, withheld_values.includes(column))),
    version,
  ]);
  if (rows.length === 0) return null;
  const title = t("As last published, on earlier trips");
  const columns = [...answer.columns.map((_, column) => heading(answer, column)), t("Position of the log")];
  return (
    <>
      <h3>{title}</h3>
      <Table label={title} columns={columns} words={figuresOf(answer)[0]} rows={rows} />
    </>
  );
}

/** It may break after a bracket or a colon, so that a phone has room for its standard error. */
const wrappable = (term: string) => (
  <span class="term">{term.match(/[^):]*[):]?/g)!.map((part) => [part, <wbr />])}</span>
);

function Terms({ source, ...fit }: Fit & { se_type: Errors; source?: Source }) {
  const { n, r2, coef, se, se_type, aliased, rounded, coef_bound, se_bound, cells, absent, references } = fit;
  const terms = (fit.terms ?? Object.keys(coef)).map((term) => [term, coef[term]] as const);
  const missing = (term: string) => (term in se_bound ? `< ${(1.01 * se_bound[term]).toPrecision(3)}` : t("none"));
  const rows = terms.map(([term, value]) => [
    wrappable(term),
    digits(value),
    se[term]?.toPrecision(3) ?? missing(term),
  ]);
  const isExact = Object.keys(coef_bound).length === 0;
  return (
    <>
      <Figures
        figures={[
          [whole(n), t("{0|trip|trips}", n)],
          [r2?.toFixed(3) ?? t("none"), t("R², the share of variance explained")],
        ]}
      />
      <Table
        label={t("The coefficients")}
        columns={[t("Term"), t("Coefficient"), t("Standard error")]}
        words={1}
        rows={rows}
      />
      <p class="faint">{t("It has {0}.", kindOf(se_type))}</p>
      {aliased.length > 0 && (
        <p class="faint">
          {t("{0} {0|term|terms} dropped, as combinations of earlier ones: {1}.", aliased.length, aliased.join(", "))}
        </p>
      )}
      {cells && (
        <p class="faint">{t("It leaves out any thin cells, and rests on the trips where: {0}.", cells.join("; "))}</p>
      )}
      {references && <p class="faint">{t("The reference levels are: {0}.", levelsOf(fit).join("; "))}</p>}
      {absent && (
        <details class="faint">
          <summary>{t("Terms that have no trips in its cells: {0}", absent.length)}</summary>
          {absent.join(", ")}
        </details>
      )}
      {!isExact && <p class="faint">{t("These coefficients rest on rounding. The file bounds the error of each.")}</p>}
      {rounded.includes("residuals") && <p class="faint">{t("The standard errors rest on rounding.")}</p>}
      {downloads("coefficients", () => linesOf(fit, se_type), { ...fit, terms: undefined }, source)}
    </>
  );
}
