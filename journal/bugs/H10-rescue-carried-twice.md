# H10. On very narrow links a rescue is carried more than once

**Status:** partly fixed

**How it showed.** In the simulator at 250 kbit/s, a rescue of 18 MB that should take four minutes had not ended after ten on three seeds of nine, with up to 91 MB.

**Cause.** There were three. Two leaders began at the same moment, or took each other for absent, and both carried everything. One part could take longer than the four minutes after which the log draws a handoff again.
And for each leader that called, every receiver fetched the batches' papers anew, from several fellows at once.

**Fix.** A leader calls all its fellows, also those who missed a probe, and gives way before it conducts if one that outranks it has called meanwhile. That is charged to the other like any wait, so a liar gains it four times.
While links lag, a leader that misses a probe is still waited for. The word of 2t+1 members that an errand is on its way, a new entry, counts as an advance of the handoff. The papers are fetched once for all leaders.

**Afterwards** all nine seeds ended, in 207 to 401 s and with 23 to 38 MB, of which the idle network sends about 1 MB a minute.

**What is left.** One of the nine took over twice the bytes. It had one convoy, whose one part took twice the usual time. The likely cause is that a timeout runs out before the links are known to lag, and the attempt is made again.
On a later build all nine were under twice. At 150 kbit/s five of nine had not ended after ten minutes, and each of those had more attempts than tasks.
Fetching the papers only after the last part was tried, and undone: with no traffic to warn them the clocks were slower still to learn of the lag, and four of the first nine seeds failed.

**Tests.** In `lab/tests/world.rs`, `a_rescue_ends_on_narrow_lines` has its bound on the bytes back, and `an_analyst_waits_for_a_slow_rescue_and_blames_no_liars` demands the end again. The expected failure is now at 150 kbit/s, since at 250 it would fail only by luck. For the same reason nothing bounds the bytes there.
The ledger has `a_quorums_word_of_headway_puts_a_redraw_off_but_not_for_ever`.

**Cost.** A new entry, and a field in the state. Liars who lead parts and never sign can now keep a handoff that needs them from being drawn again until it has crawled for two epochs and half an hour. Before, that took them a batch every four minutes.
An errand waits a fifth of a second longer for a member that hangs.

**Second reader.** Tried replays of that entry, and two leaders who both give way, by reading, and ran top-ups under a `misleader`.
