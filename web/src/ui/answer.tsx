// An answer as a chart, a table and a CSV file.

import { useState } from "preact/hooks";
import type { Errors, Fit, Rows, Value } from "../pool/jobs.ts";
import { type Cell, csv } from "./csv.ts";
import { t } from "./language.ts";
import { approximate, decimal, digits } from "./numbers.ts";
import { Bar, Choice, Download, Figures, Table } from "./parts.tsx";
import { type Meanings, columnName } from "./titles.ts";
import { money, named, whole } from "./words.ts";

const MOST_BARS = 40;
const MOST_ROWS = 1000;
const MOST_WITHHELD = 40;

interface Marked {
  /** If it is an interim answer, its version, which its files then bear in their names and on every row. */
  interim_version?: number;
}

/** `meanings` gives, for drivers, what each column's name stands for in the question. `errors` is for a fit. */
export const Answer = ({
  answer,
  meanings,
  errors = "classical",
  ...mark
}: Marked & {
  answer: Rows | Fit;
  meanings?: Meanings;
  errors?: Errors;
}) =>
  "rows" in answer ? (
    <Cells {...answer} {...mark} meanings={meanings} />
  ) : (
    <Terms {...answer} {...mark} se_type={errors} />
  );

export const kindOf = (errors: Errors) =>
  ({
    classical: t("classical standard errors"),
    hc1: t("robust standard errors, HC1"),
    cluster: t("standard errors clustered by driver"),
  })[errors];

type Lines = [header: string[], ...rows: Cell[][]];

type Shown = Rows & Marked & { meanings?: Meanings };

const heading = ({ columns, meanings }: Shown, column: number) =>
  (meanings && columnName(meanings[column] ?? "")) ?? columns[column];

const isNumeric = ({ types }: Rows, column: number) => ["integer", "fraction", "float"].includes(types[column]);

/** Drivers read a slug such as new-york as a name. In a number, a date or a range, a hyphen means something. */
const label = (text: string, meanings?: Meanings) =>
  meanings && /^\p{L}+(-\p{L}+)*$/u.test(text) ? named(text) : text;

function shown(answer: Shown, value: Value, column: number): string {
  if (Array.isArray(value)) return value.map((item) => shown(answer, item, column) || t("withheld")).join(", ");
  if (value === null || typeof value === "boolean" || !isNumeric(answer, column))
    return label(String(value ?? ""), answer.meanings);
  if (!answer.units[column]?.startsWith("cents")) return digits(value);
  // Dollars and cents would lose an amount that is very small or very large.
  const cents = Math.abs(approximate(value));
  return cents === 0 || (cents >= 1 && cents < 1e14) ? money(approximate(value)) : `${digits(value)}¢`;
}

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
  const counted = [...columns.keys()].filter((column) => n.some((row) => row[column] !== null));
  return [
    [...columns, ...counted.map((column) => `n(${columns[column]})`)],
    ...rows.map((row, at) => [...row, ...counted.map((column) => n[at][column] ?? "withheld")]),
  ];
}

/** The CSV is for spreadsheets. The JSON has the exact fractions and labels, as the command prints them. */
function downloads(kind: string, lines: () => Lines, exact: Marked & Record<string, unknown>) {
  const version = exact.interim_version;
  const isInterim = version !== undefined;
  const name = isInterim ? `interim-${kind}-version-${version}` : kind;
  const table = () => {
    const [header, ...rows] = lines();
    if (!isInterim) return csv(header, rows);
    const marked = rows.map((row) => [...row, version]);
    return csv([...header, "interim_version"], marked);
  };
  return (
    <div class="row">
      <Download name={`${name}.csv`} text={table}>
        {isInterim ? "Download the interim CSV" : t("Download as CSV")}
      </Download>
      <Download name={`${name}.json`} text={() => `${JSON.stringify(exact)}\n`}>
        {isInterim ? "Download the interim JSON" : t("Download exactly, as JSON")}
      </Download>
    </div>
  );
}

/** A figure, over its N if it has one. */
function withN(figure: string, { n }: Rows, row: number, column: number) {
  const trips = n?.[row][column];
  return typeof trips === "number" ? [figure, <small class="count">N = {whole(trips)}</small>] : figure;
}

function Cells(answer: Shown) {
  const { columns, rows, withheld } = answer;
  const isWords = (column: number) => !isNumeric(answer, column) || rows.some((row) => Array.isArray(row[column]));
  const texts = columns.findLastIndex((_, column) => isWords(column)) + 1;
  const keys = Math.min(columns.length - 1, Math.max(texts, withheld[0]?.length ?? 0, rows.length > 1 ? 1 : 0));
  const cells = rows.slice(0, MOST_ROWS).map((row) => row.map((value, column) => shown(answer, value, column)));
  for (const [row, column] of answer.withheld_values) if (cells[row]) cells[row][column] ||= t("withheld");
  const table = (
    <Table
      label={t("The answer")}
      columns={columns.map((_, column) => heading(answer, column))}
      words={keys}
      rows={cells.map((row, at) => row.map((cell, column) => withN(cell, answer, at, column)))}
    />
  );
  const isCharted = rows.length > 1 && keys > 0 && texts < columns.length;
  return (
    <>
      {isCharted && <Bars {...answer} keys={keys} />}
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
      {withheld.length > 0 && <Withheld cells={withheld} meanings={answer.meanings} />}
      {answer.audited && withheld.length + answer.withheld_values.length > 0 && (
        <p class="faint">
          {t(
            "A reviewed figure is also withheld if too few drivers are on one side of its conditions, or set it apart from another figure. Fewer conditions may show more.",
          )}
        </p>
      )}
      {rows.length > 0 && downloads("answer", () => filed(answer), { ...answer, meanings: undefined })}
    </>
  );
}

function Bars({ keys, ...answer }: Shown & { keys: number }) {
  const { rows } = answer;
  const columns = answer.columns.map((_, column) => heading(answer, column));
  const [column, setColumn] = useState(columns.length - 1);
  const options = columns.map((name, index) => [String(index), name]).slice(keys);
  const bars = rows.slice(0, MOST_BARS).map((row) => ({ row, size: approximate(row[column]) }));
  const sizes = bars.map(({ size }) => size);
  const title = t("{0}, by {1}", columns[column], columns.slice(0, keys).join(", ").toLowerCase());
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
        {bars.map(({ row, size }, at) => (
          <>
            <span>
              {row
                .slice(0, keys)
                .map((value, key) => shown(answer, value, key))
                .join(", ")}
            </span>
            <Bar size={size} among={sizes} />
            <span class="number">{withN(shown(answer, row[column], column), answer, at, column)}</span>
          </>
        ))}
      </div>
    </>
  );
}

function Withheld({ cells, meanings }: { cells: Value[][]; meanings?: Meanings }) {
  const names = cells.map((keys) => keys.map((key) => label(String(key ?? "NULL"), meanings)).join("/")).join(", ");
  const all = (
    <p class="faint">{t("Withheld, because too few drivers have such trips: {0}.", names || t("the whole answer"))}</p>
  );
  if (cells.length <= MOST_WITHHELD) return all;
  return (
    <details>
      <summary>{t("{0} rows are withheld, because they have too few drivers", cells.length)}</summary>
      {all}
    </details>
  );
}

/** It may break after a bracket or a colon, so that a phone has room for its standard error. */
const wrappable = (term: string) => (
  <span class="term">{term.match(/[^):]*[):]?/g)!.map((part) => [part, <wbr />])}</span>
);

function Terms(fit: Fit & Marked & { se_type: Errors }) {
  const { n, r2, coef, se, se_type, aliased, rounded, coef_bound, se_bound, cells } = fit;
  const terms = (fit.terms ?? Object.keys(coef)).map((term) => [term, coef[term]] as const);
  const missing = (term: string) => (term in se_bound ? `< ${(1.01 * se_bound[term]).toPrecision(3)}` : t("none"));
  const rows = terms.map(([term, value]) => [
    wrappable(term),
    digits(value),
    se[term]?.toPrecision(3) ?? missing(term),
  ]);
  const isExact = Object.keys(coef_bound).length === 0;
  const file = (): Lines => [
    ["term", "coefficient", "standard_error", "se_type", "bound_on_rounding"],
    ...terms.map(([term, value]) => [term, decimal(value), se[term], se_type, coef_bound[term] ?? 0]),
  ];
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
      {!isExact && <p class="faint">{t("These coefficients rest on rounding. The file bounds the error of each.")}</p>}
      {rounded.includes("residuals") && <p class="faint">{t("The standard errors rest on rounding.")}</p>}
      {downloads("coefficients", file, { ...fit, terms: undefined })}
    </>
  );
}
