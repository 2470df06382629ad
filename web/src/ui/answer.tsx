// An answer as a chart, a table and a CSV file.

import Papa from "papaparse";
import { useState } from "preact/hooks";
import type { Fit, Rows, Value } from "../pool/jobs.ts";
import { t } from "./language.ts";
import { Choice, Download, Figures, Table } from "./parts.tsx";
import { type Meanings, columnName } from "./titles.ts";
import { money, named, whole } from "./words.ts";

const MOST_BARS = 40;
const MOST_ROWS = 1000;
const MOST_WITHHELD = 12;

/** `meanings` gives, for drivers, what each column's name stands for in the question. */
export const Answer = ({ answer, meanings }: { answer: Rows | Fit; meanings?: Meanings }) =>
  "rows" in answer ? <Cells {...answer} meanings={meanings} /> : <Terms {...answer} />;

type Shown = Rows & { meanings?: Meanings };

const heading = ({ columns, meanings }: Shown, column: number) =>
  (meanings && columnName(meanings[column] ?? "")) ?? columns[column];

const isNumeric = ({ types }: Rows, column: number) => ["integer", "fraction", "float"].includes(types[column]);

const parts = (exact: string) => [...exact.split("/"), "1"].map(BigInt);

/** The nearest float, or near it. A fraction's two parts may each be too long for one. */
function approximate(value: Value): number {
  if (typeof value !== "string") return Number(value ?? NaN);
  const [above, below] = parts(value);
  const places = Math.max(0, 20 + String(below).length - String(above).length);
  return Number(`${(above * 10n ** BigInt(places)) / below}e-${places}`);
}

/** A number exactly if that is short, and otherwise to at least six digits: crates/query/src/answer.rs. */
function digits(value: string | number): string {
  if (typeof value === "number")
    return Number.isSafeInteger(value) || String(value).length <= 12 ? String(value) : value.toPrecision(6);
  const [signed, below] = parts(value);
  const shifted = (places: number) => (signed < 0n ? -signed : signed) * 10n ** BigInt(places);
  const upTo12 = [...Array(13).keys()];
  const places =
    upTo12.find((it) => shifted(it) % below === 0n) ??
    upTo12.slice(2, 10).find((it) => shifted(it) / below >= 100_000n);
  if (places === undefined) return approximate(value).toExponential(5);
  const all = String((2n * shifted(places) + below) / (2n * below)).padStart(places + 1, "0");
  return (signed < 0n ? "-" : "") + (places ? `${all.slice(0, -places)}.${all.slice(-places)}` : all);
}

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

/** What a spreadsheet would run. An analyst names the columns, and anybody may download them. */
const FORMULA = /^(?!-[\d/]+$)[-=+@\t\r]/;

const csv = (columns: string[], rows: Value[][]) =>
  `${Papa.unparse([columns, ...rows], { newline: "\n", escapeFormulae: FORMULA })}\n`;

/** The rows, with a word for each value that is withheld, since an empty cell is a NULL. */
function marked({ rows, withheld_values }: Rows): Value[][] {
  const mark = (value: Value): Value => (Array.isArray(value) ? value.map(mark) : (value ?? "withheld"));
  const copy = rows.map((row) => [...row]);
  for (const [row, column] of withheld_values) copy[row][column] = mark(copy[row][column]);
  return copy;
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
      rows={cells}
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
      {withheld.length > 0 && <Withheld cells={withheld} meanings={answer.meanings} />}
      {rows.length > 0 && (
        <p>
          <Download name="answer.csv" text={() => csv(columns, marked(answer))}>
            {t("Download as CSV")}
          </Download>
        </p>
      )}
    </>
  );
}

function Bars({ keys, ...answer }: Shown & { keys: number }) {
  const { rows } = answer;
  const columns = answer.columns.map((_, column) => heading(answer, column));
  const [column, setColumn] = useState(columns.length - 1);
  const options = columns.map((name, index) => [String(index), name]).slice(keys);
  const bars = rows.slice(0, MOST_BARS).map((row) => ({ row, size: Math.abs(approximate(row[column])) || 0 }));
  const longest = Math.max(...bars.map(({ size }) => size));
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
        {bars.map(({ row, size }) => (
          <>
            <span>
              {row
                .slice(0, keys)
                .map((value, key) => shown(answer, value, key))
                .join(", ")}
            </span>
            <i style={{ width: `${(100 * size) / longest}%` }} />
            <span class="number">{shown(answer, row[column], column)}</span>
          </>
        ))}
      </div>
    </>
  );
}

function Withheld({ cells, meanings }: { cells: Value[][]; meanings?: Meanings }) {
  const names = cells
    .slice(0, MOST_WITHHELD)
    .map((keys) => keys.map((key) => label(String(key ?? "NULL"), meanings)).join("/"))
    .join(", ");
  const some = cells.length > MOST_WITHHELD ? t("{0} and {1} more", names, cells.length - MOST_WITHHELD) : names;
  return (
    <p class="faint">{t("Withheld, because too few drivers have such trips: {0}.", some || t("the whole answer"))}</p>
  );
}

function Terms({ n, r2, coef, se, aliased, rounded, coef_bound, se_bound }: Fit) {
  const terms = Object.entries(coef);
  const missing = (term: string) => (term in se_bound ? `< ${(1.01 * se_bound[term]).toPrecision(3)}` : t("none"));
  const rows = terms.map(([term, value]) => [term, digits(value), se[term]?.toPrecision(3) ?? missing(term)]);
  const isExact = Object.keys(coef_bound).length === 0;
  const file = () =>
    csv(
      ["term", "coefficient", "standard_error", isExact ? "exact_coefficient" : "bound_on_rounding"],
      terms.map(([term, value]) => [term, approximate(value), se[term], isExact ? value : coef_bound[term]]),
    );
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
      {aliased.length > 0 && (
        <p class="faint">
          {t("{0} {0|term|terms} dropped, as combinations of earlier ones: {1}.", aliased.length, aliased.join(", "))}
        </p>
      )}
      {!isExact && <p class="faint">{t("These coefficients rest on rounding. The file bounds the error of each.")}</p>}
      {rounded.includes("residuals") && <p class="faint">{t("The standard errors rest on rounding.")}</p>}
      <p>
        <Download name="coefficients.csv" text={file}>
          {t("Download as CSV")}
        </Download>
      </p>
    </>
  );
}
