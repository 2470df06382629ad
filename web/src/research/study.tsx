// Choosing a study's file.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Logged, NamedQuestion } from "../pool/jobs.ts";
import { Doing, useWork } from "../ui/work.tsx";
import { readStudy } from "./study-file.ts";

interface Props {
  mayRun: boolean;
  busy: boolean;
  onSubmit(study: Logged, run: boolean): void;
  /** What goes under its buttons. */
  children: ComponentChildren;
}

export function StudyPicker({ mayRun, busy, onSubmit, children }: Props) {
  const work = useWork();
  const [chosen, setChosen] = useState<{ name: string; study: NamedQuestion[] }>();
  const read = (input: HTMLInputElement) => {
    const file = input.files?.[0];
    if (!file) return;
    // Otherwise the same file, once edited, could be chosen again and not be read.
    input.value = "";
    setChosen(undefined);
    work.start(async ({ signal }) => {
      const study = await readStudy(file);
      if (!signal.aborted) setChosen({ name: file.name, study });
    });
  };
  return (
    <section class="card">
      <label>
        Or a whole study, as a TOML file
        <input type="file" onChange={(event) => read(event.currentTarget)} />
      </label>
      <Doing work={work} />
      {chosen && (
        <>
          <code>{chosen.name}</code>
          <ol class="names">
            {chosen.study.map(({ name }) => (
              <li>{name}</li>
            ))}
          </ol>
          <p class="faint">
            Under review you get one go. Once approved, a study uses up all uploads so far, even if you cancel it.
          </p>
          <div class="row">
            <button class="main" disabled={!mayRun || busy} onClick={() => onSubmit({ study: chosen.study }, true)}>
              Run the study
            </button>
            <button disabled={busy} onClick={() => onSubmit({ study: chosen.study }, false)}>
              See the study's cost first
            </button>
          </div>
        </>
      )}
      {children}
    </section>
  );
}
