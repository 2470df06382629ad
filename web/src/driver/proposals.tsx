// Asking for the driver's word on values that their rows do not state. Every such question has this one shape.

import type { Change, Proposal } from "../trips/form.ts";
import { type Verdicts, keyOfChange } from "../trips/verdicts.ts";
import { reworded, t } from "../ui/language.ts";
import { Choice } from "../ui/parts.tsx";
import { named, sampled } from "../ui/words.ts";
import { Figures } from "./preview.tsx";

const MOST_LISTED = 20;

interface Asking {
  verdicts: Verdicts;
  onJudge(more: Verdicts): void;
}

/** Rows that were settled `before` this file was picked are folded away. */
export function Proposals({ proposals, before, ...asking }: Asking & { proposals: Proposal[]; before: Verdicts }) {
  const those = (areSettled: boolean) =>
    proposals
      .map((it) => ({ ...it, rows: it.rows.filter((row) => keyOfChange(it, row) in before === areSettled) }))
      .filter(({ rows }) => rows.length > 0);
  const ask = (proposal: Proposal) => <Proposed key={proposal.key} {...asking} proposal={proposal} />;
  const settled = those(true);
  const rows = settled.reduce((sum, it) => sum + it.rows.length, 0);
  return (
    <>
      {those(false).map(ask)}
      {rows > 0 && (
        <details>
          <summary>{t("{0} {0|row|rows} that you have answered for before", rows)}</summary>
          {settled.map(ask)}
        </details>
      )}
    </>
  );
}

function Proposed({ proposal, verdicts, onJudge }: Asking & { proposal: Proposal }) {
  const { question, rows } = proposal;
  const keys = rows.map((row) => keyOfChange(proposal, row));
  const answers = [...new Set(keys.map((key) => verdicts[key]))];
  const answer = answers.length > 1 || answers[0] === undefined ? "" : answers[0] ? "yes" : "no";
  return (
    <section class="card">
      <h2>{t("Is this right?")}</h2>
      <ul class="points">{rows.slice(0, MOST_LISTED).map(Changed)}</ul>
      {rows.length > MOST_LISTED && (
        <details>
          <summary>{t("{0} more {0|row|rows}", rows.length - MOST_LISTED)}</summary>
          <ul class="points">{rows.slice(MOST_LISTED).map(Changed)}</ul>
        </details>
      )}
      <Choice
        label={reworded(question)}
        value={answer}
        options={[...(answer ? [] : [["", t("Choose…")]]), ["yes", t("Yes")], ["no", t("No")]]}
        onChoose={(chosen) => onJudge(Object.fromEntries(keys.map((key) => [key, chosen === "yes"])))}
      />
    </section>
  );
}

function Changed({ row, before, after }: Change) {
  return (
    <li>
      <div class="faint picked">{t("Row {0}: {1}", String(row), before.map(sampled).join(" · "))}</div>
      <Figures trip={after} />
      <div>{[after.platform, after.service, after.city].map((it) => named(it)).join(" · ")}</div>
    </li>
  );
}
