// CSV that a spreadsheet reads as it was meant. An analyst writes the labels, and anybody may download them.

import Papa from "papaparse";

/** Only a string is text. */
export type Cell = string | number | bigint | boolean | null;

const FORMULA = /^\s*[-=+@]|^[\t\r\n]/;
/** The only letters that a spreadsheet takes for part of a number, a date or a time. */
const NUMERIC_WORD =
  /^(e|t|z|[ap]m?|jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)$/i;
/** It is read as a date, and is one. */
const ISO_DATE = /^\d{4}-(0\d|1[0-2])(-\d\d)?$/;

/** Such as 5-6, 24/7, 007 or Mar 5. */
const looksNumeric = (text: string) =>
  /^[^[]*\d/.test(text) &&
  !ISO_DATE.test(text) &&
  (text.match(/\p{L}+/gu) ?? []).every((word) => NUMERIC_WORD.test(word));

/** An apostrophe keeps text from being run or converted. Quotes do not. */
function written(cell: Cell): string {
  if (typeof cell !== "string") return String(cell ?? "");
  const plain = cell.normalize("NFKC");
  return FORMULA.test(plain) || looksNumeric(plain) ? `'${cell}` : cell;
}

export function csv(columns: string[], rows: Cell[][]): string {
  // Some spreadsheets split at semicolons and tabs too, and most readers pass over an empty line.
  const quotes = (text: string) => /[;\t]/.test(text) || (text === "" && columns.length === 1);
  const lines = [columns, ...rows].map((row) => row.map(written));
  const text = `${Papa.unparse(lines, { newline: "\n", quotes })}\n`;
  // Excel takes a file for UTF-8 only by its byte order mark.
  return /\P{ASCII}/u.test(text) ? `\ufeff${text}` : text;
}
