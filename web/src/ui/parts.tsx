// Small parts that all the pages use.

import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";

/** A heading that takes the focus, for what has just taken the place of the button that was pressed. */
export function Arrival({ children }: { children: ComponentChildren }) {
  const heading = useRef<HTMLHeadingElement>(null);
  useEffect(() => heading.current?.focus(), []);
  return (
    <h2 ref={heading} tabIndex={-1}>
      {children}
    </h2>
  );
}

/** Each is a number and what it counts. */
export function Figures({ figures }: { figures: [string, string][] }) {
  return (
    <dl class="figures">
      {figures.map(([figure, meaning]) => (
        <div>
          <dt>{meaning}</dt>
          <dd>{figure}</dd>
        </div>
      ))}
    </dl>
  );
}

/** One bar of a chart, drawn from zero on an axis that has room for all those that it is `among`. NaN has none. */
export function Bar({ size, among, kind = "" }: { size: number; among: number[]; kind?: string }) {
  const known = among.filter(Number.isFinite);
  const least = Math.min(0, ...known);
  const share = (length: number) => `${(100 * length) / (Math.max(0, ...known) - least || 1)}%`;
  const style = { marginLeft: share(Math.min(0, size) - least), width: share(Math.abs(size)) };
  return (
    <span class="axis">
      {least < 0 && <b style={{ left: share(-least) }} />}
      {Number.isFinite(size) && <i class={size < 0 ? `negative ${kind}` : kind} style={style} />}
    </span>
  );
}

/** The first `words` columns are text, and the rest are numbers. */
export function Table(props: { label: string; columns: string[]; words: number; rows: ComponentChildren[][] }) {
  const kind = (column: number) => (column < props.words ? undefined : "number");
  return (
    <div class="scroll" role="group" aria-label={props.label} tabIndex={0}>
      <table>
        <thead>
          <tr>
            {props.columns.map((name, column) => (
              <th scope="col" class={kind(column)}>
                {name}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {props.rows.map((row) => (
            <tr>
              {row.map((cell, column) => (
                <td class={kind(column)}>{cell}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

/** The open tab is in the browser's history, so Back goes to the one before and a reload stays where it is. */
export function useTab<T extends string>(tabs: readonly T[]): [T, (tab: T) => void] {
  const current = () => tabs.find((it) => it === history.state?.tab) ?? tabs[0];
  const [tab, setTab] = useState(current);
  useEffect(() => {
    const follow = () => setTab(current());
    addEventListener("popstate", follow);
    return () => removeEventListener("popstate", follow);
  }, []);
  const open = (next: T) => {
    if (next !== tab) history.pushState({ tab: next }, "");
    setTab(next);
  };
  return [tab, open];
}

/** A question stays in view once it is answered, so that the answer can be changed. */
export function useAllSoFar<T>(questions: T[], nameOf: (question: T) => string): T[] {
  const all = useRef(new Map<string, T>()).current;
  for (const question of questions) if (!all.has(nameOf(question))) all.set(nameOf(question), question);
  return [...all.values()];
}

export function Tabs<T extends string>(props: {
  label: string;
  tabs: readonly T[];
  /** By default, a tab is its own name. */
  names?: Record<T, string>;
  open: T;
  onOpen(tab: NoInfer<T>): void;
}) {
  return (
    <div class="tabs" role="group" aria-label={props.label}>
      {props.tabs.map((tab) => (
        <button type="button" aria-pressed={tab === props.open} onClick={() => props.onOpen(tab)}>
          {props.names?.[tab] ?? tab}
        </button>
      ))}
    </div>
  );
}

/** Each option is a value and its name. */
export function Choice(props: {
  label: string;
  value?: string;
  options: string[][];
  onChoose(value: string): void; /** Whether only a screen reader needs the label. */
  unseen?: boolean;
}) {
  return (
    <label>
      {props.unseen ? <span class="unseen">{props.label}</span> : props.label}
      <select value={props.value ?? ""} onChange={(event) => props.onChoose(event.currentTarget.value)}>
        {props.options.map(([value, name]) => (
          <option value={value}>{name ?? value}</option>
        ))}
      </select>
    </label>
  );
}

export function Download(props: { name: string; text(): string; children: ComponentChildren }) {
  const save = () => {
    const href = URL.createObjectURL(new Blob([props.text()]));
    Object.assign(document.createElement("a"), { href, download: props.name }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  };
  return (
    <button type="button" onClick={save}>
      {props.children}
    </button>
  );
}

/** For `onSubmit`: gives `act` the form's fields, and stays on the page. */
export const submitted = (act: (fields: Record<string, string>) => void) => (event: SubmitEvent) => {
  event.preventDefault();
  act(Object.fromEntries(new FormData(event.currentTarget as HTMLFormElement)) as Record<string, string>);
};
