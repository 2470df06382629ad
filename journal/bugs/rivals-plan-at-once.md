# Several coordinators of one task made their plans at once

**Status:** partly fixed

**Found by.** The simulator's test `a_members_pause_loses_no_crew_and_a_fallback_repeats_only_the_chunk_that_failed`, when raising the rules redrew its schedule. The fourth release does the same with seeds 3 and 4.

**How it showed.** One stalled chunk was followed by three or four further attempts, for one. Another chunk then lost its crew, and repeated its earlier rounds.

**Wrong guess.** We took it for the fallback, which any second plan for a chunk sets off. The trace had one second plan for a chunk, as it should. All the others were for the transfer, the home's round and the restocking.

**Cause.**

- A transfer's roll call begins before its senders have totals. Each turn of 2 s that goes by adds a caller, and the last sender's answer completes all their calls in the same millisecond.
- After a pause or a stall, members differ on who is a laggard, and so two take themselves to be first in turn. Only chunks had a rule for that.
- Two attempts at the home's round name the same masks. Members abstain from the second, its coordinator strikes one for that, and leaves it out of its next chunk's crew.
- A first coordinator that paused for 2 s came back as a laggard, and a second attempt ran beside its own.

**Fix.** A coordinator that could make its plan gives callers ahead of it in turn a timeout to make theirs. It waits an eighth of one for a caller behind it, which may have passed it over and would not hold back, and for one that has yet to answer.
The member that was first in turn as a job's task began is waited for in its first attempt, laggard or not, until that attempt has lost time too.

**What was tried.** These are the seeds of `world --scenario pauses --committee 7 --trips 6000 --kbit 200000`, among the first twelve, that had an attempt too many. The fourth release has one in six of the first eight.

| Rule | Seeds | Why |
| --- | --- | --- |
| one wait, for a caller that outranks it, in jobs only | 4, 7, 8, 11 | the winner left a laggard out of its plan, which then made its own; restocking had rivals too; the paused coordinator |
| also for any caller that is unheard, in all but saving; the first in turn is borne with | 2, 10 | when the highest caller made no plan, the others' waits ended together |
| a wait for each rival (seeds 0 to 6 only) | 0 | the rival's senders answered only its repeated call, so it was ready 110 ms later. Its plan came 15 ms after the wait had ended |
| the earlier goes first, since it is ready first (seed 0 only) | none | |

**Tests.** That one, unchanged, and `of_two_who_call_the_roll_at_once_only_one_makes_a_plan`. The liar of `a_coordinator_that_never_falls_back_and_spoils_its_own_attempts_loses_its_turns` runs an honest worker, which now gave its turn away. It is told not to.

**Cost.** None without rivals. A liar that calls and makes no plan costs such a task an eighth of a timeout, or a whole one if it is ahead in turn and in good standing.

**A second cause,** of the test's limit on bytes. A pause of 2 s in a large step drew a second complaint, which goes to every witness, and on waking the dealers sent each a copy: 20 and 29 MB in a job of 230.
A crew-only attempt now puts that complaint off while its job bears a pause.

**A third cause,** of an attempt too many. One stall marked an honest coordinator twice, for the stall and for giving up, which made it stand out. The next in turn then planned beside its retry. It is now marked once.

[Since then](../falling-back.md) a member that was passed over has no turn at a chunk whose columns it lacks, and a second plan has nothing fall back.

**Still open.** Two callers of a transfer can still plan within 50 ms of each other after a pause. That was one seed of the first ten, and cost 2% of the bytes.
