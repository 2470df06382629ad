# M5. One liar outside the crew stops every job, by convicting itself again and again

**Status:** fixed

**Found by.** The review of the committee's protocols at db05a7c.

**How it showed.** A follower answered each plan with a true verdict against itself: two headers for a step that is never taken.
In the simulator hundreds of attempts gave no result. On real nodes a median timed out, with the liar already in `verdicts`.

**Cause.** Any `TwoVersions` or `BadParcel` ended the attempt, whoever its culprit was, and named members stay in plans as followers.

**Fix.** `Evidence::spoils_attempt` asks whether the culprit is in the crew or among the plan's senders. Anybody else speaks only in
openings, which are no part of the view. The liar is named as before.

**Tests.** `attacks/saboteur.rs` in the simulator, and `network/saboteur.rs` on processes.

**Cost.** None.

**Second reader.** They listed the speakers of every step, and found none outside the crew and the senders.
