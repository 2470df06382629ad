// Writing a question.

import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";
import type { Charter } from "../pool/charter.ts";
import type { Errors, Question } from "../pool/jobs.ts";
import { FIELDS } from "../trips/form.ts";
import { SERVICES } from "../trips/trip.ts";
import { Choice } from "../ui/parts.tsx";
import { useStashed } from "../ui/stash.ts";

/** The first and the last are the routine questions, to the letter, so the log has their interim answers. */
const EXAMPLES = {
  "Pay by city": "SELECT city, median(hourly_pay) FROM trips GROUP BY city",
  "Base pay by app": "SELECT platform, count(*), avg(base_pay_cents)\nFROM trips\nGROUP BY platform",
  "What sets the pay": "base_pay_cents ~ distance_m + duration_s + surge_pct + factor(platform)",
};

const ERRORS: [Errors, string][] = [
  ["classical", "Classical"],
  ["hc1", "Robust (HC1)"],
  ["cluster", "Clustered by driver"],
  ["city", "Clustered by city"],
];

/** A regression is a formula, and perhaps WHERE and a condition. All else is SQL. */
function questionOf(text: string, errors: Errors): Question {
  const isSql = /^[\s(]*(select|with|from)\b/i.test(text.replace(/--.*|\/\*[^]*?\*\//g, " "));
  const [, formula, filter = null] = (!isSql && /^([^~]+~.*?)(?:\s+where\s+(.*))?$/is.exec(text.trim())) || [];
  return formula ? { regression: { formula, filter, errors } } : { sql: text.trim() };
}

/** Selects the word at which a syntax error was found. Its position is within the trimmed text. */
function selectMistake(field: HTMLTextAreaElement, failure = "") {
  const [, line, column] = /Line: (\d+), Column: (\d+)/.exec(failure) ?? [];
  if (!line) return;
  const rest = field.value
    .trimStart()
    .split("\n")
    .slice(+line - 1)
    .join("\n")
    .slice(+column - 1);
  const start = field.value.length - rest.length;
  field.focus({ preventScroll: true });
  field.setSelectionRange(start, start + (/^\w+/.exec(rest)?.[0].length ?? 1));
}

interface Props {
  charter: Charter;
  mayRun: boolean;
  busy: boolean;
  /** The question whose cost or answer is shown below. */
  shown?: Question;
  /** Why the last one was turned down, which may say where its mistake is. */
  failure?: string;
  version: Version;
  onEdit(): void;
  onSubmit(question: Question, run: boolean): void;
  /** What goes under its buttons. */
  children: ComponentChildren;
}

type Version = ReturnType<typeof useVersion>;

/** What is typed under Version, which holds for studies too. */
export function useVersion() {
  const [text, setText] = useStashed("ledgerline version", "");
  const digits = text.replace(/[,\s]/g, "");
  return { text, setText, isValid: /^\d{0,15}$/.test(digits), position: digits ? Number(digits) : null };
}

export function Editor({ charter, mayRun, busy, shown, failure, version, onEdit, onSubmit, children }: Props) {
  const [text, setText] = useStashed("ledgerline question", EXAMPLES["Pay by city"]);
  const [errors, setErrors] = useStashed<Errors>("ledgerline errors", "classical");
  const field = useRef<HTMLTextAreaElement>(null);
  useEffect(() => selectMistake(field.current!, failure), [failure]);
  useEffect(onEdit, [text, errors]);
  const question = questionOf(text, errors);
  // A second press while the first is on its way would put the question in the log twice.
  const submit = (run: boolean) => busy || onSubmit(question, run);
  const onKeyDown = ({ key, ctrlKey, metaKey }: KeyboardEvent) =>
    key === "Enter" && (ctrlKey || metaKey) && submit(mayRun);
  return (
    <section class="card">
      <label>
        Your question, as SQL or as a regression formula
        <textarea
          ref={field}
          rows={5}
          spellcheck={false}
          autocapitalize="none"
          value={text}
          onInput={(event) => setText(event.currentTarget.value)}
          onKeyDown={onKeyDown}
        />
      </label>
      <div class="row" role="group" aria-label="Examples">
        {Object.entries(EXAMPLES).map(([name, example]) => (
          <button class="quiet" onClick={() => setText(example)}>
            {name}
          </button>
        ))}
      </div>
      {"regression" in question && (
        <Choice label="Standard errors" value={errors} options={ERRORS} onChoose={(it) => setErrors(it as Errors)} />
      )}
      <label>
        Version, to ask about the same trips as an earlier answer
        <input
          inputMode="numeric"
          placeholder="The latest"
          value={version.text}
          aria-invalid={!version.isValid}
          onInput={(event) => version.setText(event.currentTarget.value)}
        />
      </label>
      {!version.isValid && (
        <p class="notice bad" role="alert">
          A version is a number: the position that an answer names.
        </p>
      )}
      <div class="row">
        <button class="main" disabled={!mayRun || busy} onClick={() => submit(true)}>
          Run it
        </button>
        <button disabled={busy} onClick={() => submit(false)}>
          See its cost first
        </button>
      </div>
      {children}
      <details>
        <summary>What can be asked about</summary>
        <ul class="faint">
          <li>
            The table <code>trips</code> has <code>{FIELDS.join(", ")}, hourly_pay</code>. Hourly pay is in cents.
          </li>
          <li>Cities: {charter.cities.join(", ")}.</li>
          <li>Platforms: {charter.platforms.join(", ")}.</li>
          <li>Services: {SERVICES.join(", ")}.</li>
          <li>
            A formula may end with <code>WHERE</code> and a condition.
          </li>
        </ul>
      </details>
      <div role="status">
        {shown && JSON.stringify(shown) !== JSON.stringify(question) && (
          <p class="notice warn">You have changed the question. What follows is about the earlier one.</p>
        )}
      </div>
    </section>
  );
}
