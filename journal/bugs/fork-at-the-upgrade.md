# Replicas reached different states at the upgrade

This was written on a branch that was never released, and its commits and tests are that branch's.

**Status:** fixed

**Found by.** Chance. A change to how `saved_at` picks batches made an upgrade test give an empty answer.

**How it showed.** A node that had replayed a batch under rules 1 came to another state at the switch than one that had started from a later snapshot. Their checkpoints would differ from then on, so the council might endorse none.
Old batches had other days at each, too. No test had noticed, since all nodes of a fixture stop at about one snapshot.

**Cause.** The table of days was filled under rules 1 too, whose snapshots leave it out. The upgrade added to what it found there.

**Fix.** The upgrade makes all that rules 1 do not store about jobs afresh.

**Test.** After each step of the first release's traces, `rules/replay.rs` upgrades both the state and a copy that has been through its bytes, and demands that they are equal. That covers any field that is left out. It failed at the first batch.

**Wrong guesses.** That the job had begun before the switch, and that its seat had not read its records yet.

**Cost.** None.
