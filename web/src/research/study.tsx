// Choosing a study's file.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Heading } from "../pool/frame.ts";
import type { Logged } from "../pool/jobs.ts";
import { fetchImporter, newImporter } from "../ui/importing.ts";
import { Doing, useWork } from "../ui/work.tsx";
import { type StudyFile, readStudy } from "./study-file.ts";

interface Props {
  mayRun: boolean;
  busy: boolean;
  onChoose(): void;
  onSubmit(study: Logged, run: boolean, heading: Heading): void;
  /** What goes under its buttons. */
  children: ComponentChildren;
}

export function StudyPicker({ mayRun, busy, onChoose, onSubmit, children }: Props) {
  const work = useWork();
  const [chosen, setChosen] = useState<{ name: string } & StudyFile>();
  const read = (input: HTMLInputElement) => {
    const file = input.files?.[0];
    if (!file) return;
    // Otherwise the same file, once edited, could be chosen again and not be read.
    input.value = "";
    setChosen(undefined);
    onChoose();
    work.start(async ({ signal }) => {
      const read = await readStudy(file, await newImporter());
      if (!signal.aborted) setChosen({ name: file.name, ...read });
    });
  };
  return (
    <section class="card">
      <label>
        Or a whole study, as a TOML file
        <input type="file" onClick={fetchImporter} onChange={(event) => read(event.currentTarget)} />
      </label>
      <Doing work={work}>Reading it…</Doing>
      {chosen && (
        <>
          <code>{chosen.name}</code>
          <ol class="names">
            {chosen.study.map(({ name }) => (
              <li>{name}</li>
            ))}
          </ol>
          <p class="faint">
            Under review you get one go. Once approved, a study uses up{" "}
            {chosen.heading.sample ? "its sample" : "all uploads so far"}, even if you cancel it.
          </p>
          <div class="row">
            <button
              class="main"
              disabled={!mayRun || busy}
              onClick={() => onSubmit({ study: chosen.study }, true, chosen.heading)}
            >
              Run the study
            </button>
            <button disabled={busy} onClick={() => onSubmit({ study: chosen.study }, false, chosen.heading)}>
              See the study's cost first
            </button>
          </div>
        </>
      )}
      {children}
    </section>
  );
}
