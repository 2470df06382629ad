// Finding the headings of a CSV file, which may come under a title: crates/trips/src/header.rs.

const REACH = 30;
export const FEWEST_COLUMNS = 3;

/** The line with the most cells of plain words, but for a remark below the table. `strays` are rows of figures above it. */
export function findHeader(text: string) {
  const unquoted = text.replace(/"[^"]*"?/g, (quoted) => quoted.replace(/["|\t;,\n]/g, " "));
  let here = { offset: 0, above: [] as string[], strays: [] as number[] };
  let best = { ...here, separator: ",", words: 0 };
  let later: typeof best | undefined;
  let hasBegun = false;
  for (const line of unquoted.split("\n", REACH)) {
    const separator = [...",;\t|"].reduce((most, it) => (line.split(it).length > line.split(most).length ? it : most));
    const cells = line.split(separator).filter((cell) => /[^ \t\f]/.test(cell));
    const words = cells.filter((cell) => !/\d/.test(cell)).length;
    const hasFigures = cells.length - words >= FEWEST_COLUMNS;
    hasBegun ||= hasFigures && best.words >= FEWEST_COLUMNS;
    if (words > best.words && !hasBegun) best = { ...here, separator, words };
    else if (words === cells.length && words > (later ?? best).words) later = { ...here, separator, words };
    else if (hasFigures && line.split(separator).length > best.words) best = later ?? best;
    const row = here.above.length + 1;
    here = {
      offset: here.offset + line.length + 1,
      above: [...here.above, (line.match(/[^ |\t;,]+/g) ?? []).join(" ")],
      strays: hasFigures ? [...here.strays, row] : here.strays,
    };
  }
  return best;
}
