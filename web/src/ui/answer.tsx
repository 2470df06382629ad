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

const isNumber = (value: Value) => typeof value === "number" || /^-?\d+(\/\d+)?$/.test(String(value ?? 0));

/** The nearest float, or near it. A fraction's two parts may each be too long for one. */
function approximate(value: Value): number {
  if (typeof value !== "string") return Number(value ?? NaN);
  const [above, below = 1n] = value.split("/").map(BigInt);
  return Number((above * 10n ** 60n) / below) / 1e60;
}

function shown(answer: Shown, value: Value, column: number): string {
  const { columns, meanings } = answer;
  if (Array.isArray(value)) return value.map((item) => shown(answer, item, column) || t("withheld")).join(", ");
  if (value === null || !isNumber(value)) return meanings ? named(String(value ?? "")) : String(value ?? "");
  const name = meanings?.[column] ?? columns[column];
  if (/cents|hourly_pay/i.test(name) && !/count|var/i.test(name)) return money(approximate(value));
  return String(value).includes("/") ? approximate(value).toFixed(2) : String(value);
}

/** What a spreadsheet would run. An analyst names the columns, and anybody may download them. */
const FORMULA = /^(?!-[\d/]+$)[-=+@\t\r]/;

const csv = (columns: string[], rows: Value[][]) =>
  `${Papa.unparse([columns, ...rows], { newline: "\n", escapeFormulae: FORMULA })}\n`;

function Cells(answer: Shown) {
  const { columns, rows, withheld } = answer;
  const texts = columns.findLastIndex((_, column) => rows.some((row) => !isNumber(row[column]))) + 1;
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
      {withheld.length > 0 && <Withheld cells={withheld} />}
      {rows.length > 0 && (
        <p>
          <Download name="answer.csv" text={() => csv(columns, rows)}>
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

function Withheld({ cells }: { cells: Value[][] }) {
  const names = cells
    .slice(0, MOST_WITHHELD)
    .map((keys) => keys.map((key) => named(String(key))).join("/"))
    .join(", ");
  const some = cells.length > MOST_WITHHELD ? t("{0} and {1} more", names, cells.length - MOST_WITHHELD) : names;
  return (
    <p class="faint">{t("Withheld, because too few drivers have such trips: {0}.", some || t("the whole answer"))}</p>
  );
}

function Terms({ n, r2, coef, se, aliased }: Fit) {
  const terms = Object.entries(coef).map(([term, exact]) => [term, approximate(exact), se[term], exact] as const);
  const rows = terms.map(([term, estimate, error]) => [
    term,
    estimate.toPrecision(5),
    error?.toPrecision(3) ?? t("none"),
  ]);
  const file = () =>
    csv(
      ["term", "coefficient", "standard_error", "exact_coefficient"],
      terms.map((term) => [...term]),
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
      <p>
        <Download name="coefficients.csv" text={file}>
          {t("Download as CSV")}
        </Download>
      </p>
    </>
  );
}
