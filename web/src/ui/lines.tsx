// A line chart. Only its lines are stretched to the page's width, so its words keep their size on a phone.

export const MOST_LINES = 6;

export interface Line {
  name: string;
  /** One for each period. NaN breaks the line. */
  values: number[];
}

interface Props {
  label: string;
  periods: string[];
  lines: Line[];
  /** The periods that no line joins to the one before. */
  breaks?: number[];
  format(value: number): string;
}

export function Lines({ label, periods, lines, breaks = [], format }: Props) {
  const known = lines.flatMap(({ values }) => values.filter(Number.isFinite));
  if (known.length === 0) return null;
  const [least, most] = [Math.min(...known), Math.max(...known)];
  const x = (at: number) => (periods.length > 1 ? (100 * at) / (periods.length - 1) : 50);
  const y = (value: number) => (most > least ? (100 * (most - value)) / (most - least) : 50);
  const points = ({ values }: Line) =>
    values.flatMap((value, at) => (Number.isFinite(value) ? { at, place: `${x(at)},${y(value)}` } : []));
  const isJoined = ({ values }: Line, at: number) => Number.isFinite(values[at - 1]) && !breaks.includes(at);
  const stroke = (line: Line) => points(line).map(({ at, place }) => `${isJoined(line, at) ? "L" : "M"}${place}`);
  return (
    <>
      <div class="lines" role="img" aria-label={label}>
        <div class="scale">
          <span>{format(most)}</span>
          {most > least && <span>{format(least)}</span>}
        </div>
        <svg viewBox="0 0 100 100" preserveAspectRatio="none">
          {lines.map((line, turn) => (
            <g class={`line-${turn}`}>
              <path d={stroke(line).join("")} />
              <path class="dots" d={points(line).reduce((dots, { place }) => `${dots}M${place}h0`, "")} />
            </g>
          ))}
        </svg>
        <div class="periods">
          <span>{periods[0]}</span>
          {periods.length > 1 && <span>{periods.at(-1)}</span>}
        </div>
      </div>
      <ul class="legend">
        {lines.map(({ name }, turn) => (
          <li>
            <svg viewBox="0 0 24 8" aria-hidden="true">
              <path class={`line-${turn}`} d="M0,4H24" />
            </svg>
            {name}
          </li>
        ))}
      </ul>
    </>
  );
}
