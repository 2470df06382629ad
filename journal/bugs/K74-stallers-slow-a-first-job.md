# K74. Stallers slow the first job by more than three times

**Status:** open. It is also an item of K61.

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** On processes, a first job among dawdlers took 7.9 times as long. The test of stallers left the first job out.

**Cause.** Nobody knows a staller before it has stalled, and a wait is a whole timeout however short the job is.

**What was tried.** Three ways to learn sooner are in [stallers](../stallers.md). Those who hand over rubbish, who were the worst, are now [named](M10-unnamed-lies.md).

No rule for choosing crews can meet the aim. Each of t liars can be faultless until the last step of one attempt, and until then it looks like any honest member. A crew has 2t+1 of 3t+1, so each new one
has a liar until t have shown themselves, unless it is picked by luck. A job of one task then takes t+1 times as long, which is 5 at 13 seats and 8 at 22, even with no timeout at all. Running several crews at once
multiplies the work instead. It would take steps that end without the whole crew, which is another protocol.

Three more were built, and run on the first job of `attacks/laggards.rs`, with four of 13 wasting time. None met the aim, so none was kept.

| Times the honest job | withholding | grudging | 0.9 of a timeout late | a fifth late | stalling seldom |
| --- | --- | --- | --- | --- | --- |
| as it is | 7.6 | 8.6 | 5.6 | 3.3 | 4.2 |
| a first complaint after a quarter of a timeout | 8.7 | 6.2 | 5.7 | 3.3 | 5.0 |
| a third of the marks make a laggard | 14.3 | 14.6 | 3.3 | 2.0 | 1.9 |
| both | 5.2 | 9.1 | 3.5 | 2.1 | 3.9 |
| half the timeout in a conductor's first t+1 attempts | 5.7 | 3.8 | 3.7 | 2.3 | 2.7 |
| a quarter of it, five times the longest lag | 3.1 | 5.3 | 3.4 | 2.1 | 2.1 |
| that, and a third of the marks | 3.6 | 6.5 | 3.2 | 2.1 | 2.6 |

Shorter timeouts help most, and stand for the best that any estimate of the latency could do. They would have honest members struck on a busy machine. Fewer marks alone also brought the stallers back in later jobs.

**Among 22.** Seven stallers once made a first median on home links take 63 and 97 s, which was 10 to 15 times the calm one. With the fallback by chunk and the rules for [slow members](../slow-members.md),
`bench home --committee 22 --rows 10000 --seed 11 --measure jobs,stallers --only median --runs 2` took 33 s and then 19, for 9. That is one run on a busy machine, with fewer trips, so it does not show a gain.
The second job sent twice the bytes, and no masks were stocked after it, which was not traced. In the simulator, with all nodes restarted before each job, first medians and regressions among 22 took 6.1 to 7.6 s, where calm ones take about 4.0 and 2.7.
A slow member's own word does nothing here, since a staller gives none.

**Test.** `attacks/laggards.rs`, in `open_bugs`.

**The test of a restarted member,** K74's other half, retried until a baton came in time. It now restarts the member once, after the others have summed the round, and that member must be handed every chunk.
That would pass a baton that always came late, so `a_restarted_member_is_handed_every_chunk_before_it_sums_any` in `world.rs` does the same in virtual time, and allows it a second. It fails on a baton that is held back.

**Cost.** None, since nothing was kept.
