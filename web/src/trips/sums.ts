// Finding the rows that add up others, whatever they are called: crates/trips/src/import/sums.rs.

/** What is known of one row. */
export interface Summand {
  row: number;
  cents: number;
  metres: number;
  seconds: number;
  /** On the clock, or empty. */
  start: string;
}

/** The rows that add up their neighbours: as they stand, then without those that were found, and then day by day. */
export function sumsAmong(all: Summand[]): number[] {
  const day = ({ start }: Summand) => Number(start.slice(0, 10).replaceAll("-", ""));
  const rest = new Set(withoutTotals(withoutTotals(withoutTotals(all)).sort((a, b) => day(a) - day(b))));
  const left = all.filter((it) => rest.has(it));
  if (isAverage(left[0], left.slice(1))) rest.delete(left[0]);
  if (isAverage(left.at(-1)!, left.slice(0, -1))) rest.delete(left.at(-1)!);
  return all.filter((it) => !rest.has(it)).map(({ row }) => row);
}

/** Whether a row has the mean pay, distance and length of three or more others, and the very pay of none. */
function isAverage(row: Summand, others: Summand[]): boolean {
  const isWithin = (slack: number, of: "cents" | "metres" | "seconds") =>
    Math.abs(others.reduce((sum, it) => sum + it[of] - row[of], 0)) <= slack * others.length;
  const isMean = isWithin(2, "cents") && isWithin(81, "metres") && isWithin(30, "seconds");
  return others.length > 2 && isMean && others.every((it) => it.cents !== row.cents);
}

/** Whether a row has a time of its own between its neighbours', as a trip has. It is then a total only if all of it adds up. */
function isInTurn(above: Summand | undefined, row: Summand, below: Summand | undefined): boolean {
  const follows = (a: Summand, b: Summand) => {
    const pause = (Date.parse(`${b.start}Z`) - Date.parse(`${a.start}Z`)) / 1000 - a.seconds;
    return pause >= 0 && pause < 3600;
  };
  if (!above || !below) return false;
  return (follows(above, row) && follows(row, below)) || (follows(below, row) && follows(row, above));
}

/** A total has the pay of several rows just above or below it, and their start, their distance or their length. */
function withoutTotals(rows: Summand[]): Summand[] {
  const before = [{ cents: 0, metres: 0, seconds: 0 }];
  rows.forEach((row, at) => {
    const { cents, metres, seconds } = before[at];
    before.push({ cents: cents + row.cents, metres: metres + row.metres, seconds: seconds + row.seconds });
  });
  const byCents = new Map(before.map(({ cents }, at) => [cents, at]));
  return rows.filter((row, at) => {
    const isSumOf = (first = NaN, end = NaN) => {
      // Each was rounded by itself.
      const slack = end - first;
      if (!(slack >= 2)) return false;
      const gap = (it: "metres" | "seconds") => Math.abs(before[end][it] - before[first][it] - row[it]);
      if (isInTurn(rows[at - 1], row, rows[at + 1])) return gap("metres") <= slack && gap("seconds") <= slack;
      const isNear = (parts: number) => row.metres > 0 && parts * (gap("metres") - slack) <= row.metres;
      return (
        isNear(50) ||
        (slack > 2 && (isNear(10) || row.seconds + slack >= before[end].seconds - before[first].seconds)) ||
        (gap("seconds") <= slack && (row.metres === 0 || isNear(10))) ||
        [first, end - 1].some((it) => row.start && rows[it].start === row.start)
      );
    };
    const isOfAbove = isSumOf(byCents.get(before[at].cents - row.cents), at);
    return !isOfAbove && !isSumOf(at + 1, byCents.get(before[at + 1].cents + row.cents));
  });
}
