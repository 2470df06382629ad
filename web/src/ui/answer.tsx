// An answer as a chart, a table and a CSV file.

import Papa from "papaparse";
import { useState } from "preact/hooks";
import type { Fit, Rows, Value } from "../pool/jobs.ts";
import { Choice, Download, Figures, Table } from "./parts.tsx";
import { counted, money, whole } from "./words.ts";

const MOST_BARS = 40;
const MOST_ROWS = 1000;
const MOST_WITHHELD = 12;

export const Answer = ({ answer }: { answer: Rows | Fit }) =>
  "rows" in answer ? <Cells {...answer} /> : <Terms {...answer} />;

const isNumber = (value: Value) => typeof value === "number" || /^-?\d+(\/\d+)?$/.test(String(value ?? 0));

/** The nearest float, or near it. A fraction's two parts may each be too long for one. */
function approximate(value: Value): number {
  if (typeof value !== "string") return Number(value ?? NaN);
  const [above, below = 1n] = value.split("/").map(BigInt);
  return Number((above * 10n ** 60n) / below) / 1e60;
}

function shown(value: Value, column: string): string {
  if (value === null || !isNumber(value)) return String(value ?? "");
  if (/cents|hourly_pay/i.test(column) && !/count|var/i.test(column)) return money(approximate(value));
  return String(value).includes("/") ? approximate(value).toFixed(2) : String(value);
}

/** What a spreadsheet would run. An analyst names the columns, and anybody may download them. */
const FORMULA = /^(?!-[\d/]+$)[-=+@\t\r]/;

const csv = (columns: string[], rows: Value[][]) =>
  `${Papa.unparse([columns, ...rows], { newline: "\n", escapeFormulae: FORMULA })}\n`;

function Cells(answer: Rows) {
  const { columns, rows, withheld } = answer;
  const texts = columns.findLastIndex((_, column) => rows.some((row) => !isNumber(row[column]))) + 1;
  const keys = Math.min(columns.length - 1, Math.max(texts, withheld[0]?.length ?? 0, rows.length > 1 ? 1 : 0));
  const cells = rows.slice(0, MOST_ROWS).map((row) => row.map((value, column) => shown(value, columns[column])));
  const table = <Table label="The answer" columns={columns} words={keys} rows={cells} />;
  const isCharted = rows.length > 1 && keys > 0 && texts < columns.length;
  return (
    <>
      {isCharted && <Bars {...answer} keys={keys} />}
      {isCharted ? (
        <details>
          <summary>As a table</summary>
          {table}
        </details>
      ) : (
        rows.length > 0 && table
      )}
      {rows.length > MOST_ROWS && (
        <p class="faint">The table ends after {whole(MOST_ROWS)} rows. The file has them all.</p>
      )}
      {withheld.length > 0 && <Withheld cells={withheld} />}
      {rows.length > 0 && (
        <p>
          <Download name="answer.csv" text={() => csv(columns, rows)}>
            Download as CSV
          </Download>
        </p>
      )}
    </>
  );
}

function Bars({ columns, rows, keys }: Rows & { keys: number }) {
  const [column, setColumn] = useState(columns.length - 1);
  const options = columns.map((name, index) => [String(index), name]).slice(keys);
  const bars = rows.slice(0, MOST_BARS).map((row) => ({ row, size: Math.abs(approximate(row[column])) || 0 }));
  const longest = Math.max(...bars.map(({ size }) => size));
  const title = `${columns[column]} by ${columns.slice(0, keys).join(" and ")}`;
  return (
    <>
      {options.length > 1 && (
        <Choice label="Chart" value={String(column)} options={options} onChoose={(it) => setColumn(Number(it))} />
      )}
      <p class="faint">
        {title}
        {rows.length > MOST_BARS && `: the first ${MOST_BARS} of ${whole(rows.length)} rows`}
      </p>
      <div class="bars" role="img" aria-label={`A bar chart of ${title}. The table that follows has the same numbers.`}>
        {bars.map(({ row, size }) => (
          <>
            <span>{row.slice(0, keys).join(", ")}</span>
            <i style={{ width: `${(100 * size) / longest}%` }} />
            <span class="number">{shown(row[column], columns[column])}</span>
          </>
        ))}
      </div>
    </>
  );
}

function Withheld({ cells }: { cells: Value[][] }) {
  const names = cells
    .slice(0, MOST_WITHHELD)
    .map((keys) => keys.join("/"))
    .join(", ");
  const more = cells.length > MOST_WITHHELD ? ` and ${whole(cells.length - MOST_WITHHELD)} more` : "";
  return (
    <p class="faint">
      Withheld, because too few drivers have such trips: {names || "the whole answer"}
      {more}.
    </p>
  );
}

function Terms({ n, r2, coef, se, aliased }: Fit) {
  const terms = Object.entries(coef).map(([term, exact]) => [term, approximate(exact), se[term], exact] as const);
  const rows = terms.map(([term, estimate, error]) => [term, estimate.toPrecision(5), error?.toPrecision(3) ?? "none"]);
  const file = () =>
    csv(
      ["term", "coefficient", "standard_error", "exact_coefficient"],
      terms.map((term) => [...term]),
    );
  return (
    <>
      <Figures
        figures={[
          [whole(n), "trips"],
          [r2?.toFixed(3) ?? "none", "R², the share of variance explained"],
        ]}
      />
      <Table label="The coefficients" columns={["Term", "Coefficient", "Standard error"]} words={1} rows={rows} />
      {aliased.length > 0 && (
        <p class="faint">
          {counted(aliased.length, "term")} dropped, as combinations of earlier ones: {aliased.join(", ")}.
        </p>
      )}
      <p>
        <Download name="coefficients.csv" text={file}>
          Download as CSV
        </Download>
      </p>
    </>
  );
}
