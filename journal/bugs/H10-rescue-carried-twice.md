# H10. On very narrow links a rescue is carried more than once

**Status:** rescues end down to 150 kbit/s, and not at 60. The last cause that was found is in [the note on overload](../overload.md#slow-rescues)

**Found by.** A run of the simulator on narrow links. Who ran it is not on record.

**How it showed.** In the simulator at 250 kbit/s, a rescue of 18 MB that should take four minutes had not ended after ten on three seeds of nine, with up to 91 MB.

**Cause.** There were three. Two leaders began at the same moment, or took each other for absent, and both carried everything. One part could take longer than the four minutes after which the log draws a handoff again.
And for each leader that called, every receiver fetched the batches' papers anew, from several fellows at once.

**Fix.** A leader calls all its fellows, also those who missed a probe, and gives way before it conducts if one that outranks it has called meanwhile. That is charged to the other like any wait, so a liar gains it four times.
While links lag, a leader that misses a probe is still waited for. The word of 2t+1 members that an errand is on its way, a new entry, counts as an advance of the handoff. The papers are fetched once for all leaders.

**A fourth cause** was found later, when two seeds of twelve still did not end at 250. A dealer's first parcels hold up its answer to a probe, before anybody knows that its links lag. While a job runs, that counts as a broken link.
The conductor remembered it, and began again minutes later, when it next waited for that member. Errands now go by their timeouts and by links that really break, as they do when no job runs.

**Afterwards** 36 seeds of 36 ended at 250, in 186 to 397 s and with 22 to 43 MB where wide lines take 19. Three took over twice that. The idle network sends about 1 MB a minute.

**What is left.** At 150 kbit/s five of nine still had not ended after ten minutes. No lag is known until the first bytes have come, and most of a timeout has gone by then. So members complain of parcels that are on their way,
which are sent again, and a conductor takes a slow dealer for a laggard. At 60 the same befalls every seed, and the analyst's probes too, so that it gives up and says wrongly that the holders are gone.

**With [one sender](../one-sender.md) and [one detector](../one-detector.md),** six seeds of six ended at 250, in 173 to 223 s and with 23 to 28 MB. At 150 seven of eight ended, five of them with under twice the bytes. At 60 none of three did.
The scenario narrows the lines at once, so each node's first parcels leave at the old rate, and nothing can overtake them for half a minute. A bound on unacknowledged bytes after a rest might cure that, at a round trip for each burst. It was not tried.

**Tried and left out,** each on six or nine seeds at 150:

- Fetching the papers only after the last part. With no traffic to warn them the clocks were slower still to learn of the lag.
- Taking a loss back when its node is heard again. Two seeds did not end and in a third the analyst gave up, and it would blur a broken link with a silence.
- Never giving an attempt up for a laggard. Three of six did not end, though hardly an attempt was made twice.
- Keeping a node's link for as long as any bytes move. Links do die there, of taking over 30 s for 64 kB. But no more rescues ended, and a liar's frames would have had no bound.

**Tests.** In `lab/tests/world.rs`, `a_rescue_ends_on_narrow_lines` bounds the bytes at 500 kbit/s. At 250, `an_analyst_waits_for_a_slow_rescue_and_blames_no_liars` demands that six seeds end, that four of them take under twice the bytes,
and that their mean does. Seed 5 did not end before the fourth fix. The expected failures are at 60 kbit/s, where six seeds of six failed alike, and at 150, where any of 24 will do.
The ledger has `a_quorums_word_of_headway_puts_a_redraw_off_but_not_for_ever`.

**Cost.** A new entry, and a field in the state. Liars who lead parts and never sign can now keep a handoff that needs them from being drawn again until it has crawled for two epochs and half an hour. Before, that took them a batch every four minutes.
An errand waits a fifth of a second longer for a member that hangs. One that hangs in the middle of a part while a job runs costs it four timeouts, up to 24 s, where it had cost one second.

**Second reader.** Tried replays of that entry, and two leaders who both give way, by reading, and ran top-ups under a `misleader`. After the fourth fix, ran stallers and dawdlers, and fresh seeds at 150, of which two in three did not end.

With the [later pacer](../filling-links-in-jobs.md) and the resting council, seeds 12 to 23 at 150 kbit/s had one rescue that did not end, and one that took over twice its bytes. Seeds 0 to 7 had neither.

## A bound on what each link has on its way

**How it showed again.** A change to the length of tags made the test at 250 kbit/s fail. Eight seeds of sixteen took over twice the bytes, so it had passed by its traces alone.

**Cause.** The first parcels left at the rate of a wide line, and filled the kernel's buffers on every link. In the run that was traced, at 150 kbit/s, a muster was called while the first part was under way,
the committee was drawn again, and all was dealt anew. The costly seeds at 250 all had more tasks than the others, as such a run has.

**Fix.** A link has no more bulk on its way than its peer has acknowledged in about the last second, and 4 kB (`net/src/flight.rs`). Every chunk of bulk is acknowledged, and acknowledgements that wait are added up, not dropped.
A link whose peer acknowledges nothing for 30 s is closed, as it was when a write stalled.

| Lines | Seeds | Before | After |
| --- | --- | --- | --- |
| 250 kbit/s | 0 to 15 | 165 to 448 s, 21 to 57 MB | 166 to 213 s, 21 to 27 MB |
| 150 | 0 to 7 | see above | 322 to 378 s, 28 to 34 MB |
| 60, with 400 trips | 0 to 2 | the analyst gave up | it gave up twice, and one did not end |

Ten real nodes, each with an address and an uplink of 250 kbit/s, lost two of a committee of four. A count of 1,650 trips came after 250 s, and was right. On 49f3c0c none had come after 400 s and twice the bytes. One run each.

**Tried, and wrong guesses.**

- A floor of 16 kB, which is about TCP's first window. One seed of four did not end at 150.
- Credit that lasts for a second and is then gone. Four medians on lines of 50 Mbit/s took 21.5 s, where they had taken 17.4. Credit now fades.
- Short frames behind the last chunk counted as bulk that was owed. A link was then closed as silent when its next parcel came, and two seeds of sixteen took 399 and 495 s.
- A window that goes by delay, as in LEDBAT, was not built. It would give way to anybody else's queue in the same modem.

**Tests.** At 150, a second reader asked for all 24 seeds of the expected failure. All ended, and one took 49 MB, which is still over twice. That is too rare for a test to count on, in either direction.
So `slow_rescues_all_end_and_take_under_twice_their_bytes_on_average` has seeds 12 to 23, among which one had not ended. The expected failure at 60 takes only the two known violations. `net/src/flight.rs` has a model of one link.
Another reader found that a mean could hide four costly seeds, and that the open rest had lost its test. So at most two of the twelve may now be over twice, and the expected failure is back, at 110.
At 150 it cannot be held: seed 23 took 52 MB, and 36 after unrelated changes to the nodes.
A further reader found that still weaker than the first test, and asked for each of seeds 0 to 3 at 150, and for the expected failure to go by bytes alone. A run with both changes failed, and was not traced. They are not in.

**A regression,** found by a test of this fix. A node behind a forwarder on its own machine saw its peers on loopback and acknowledged nothing, so they stopped at 4 kB, and jobs and uploads with them.
Bulk is now acknowledged on every link: `bulk_reaches_a_node_behind_a_forwarder_on_its_own_machine`.

**Cost.** After a rest, a long message takes a round trip for each doubling from 4 kB. TCP begins at about 14 kB, but the simulator has no slow start, and so shows more than that difference.
There, on 50 Mbit/s and 60 ms, four medians took 18.3 s where they had taken 17.4, and a receipt 0.64 s as before. One run each. An idle node sends no bulk.

**What is left.** At 60 kbit/s, from the 56th to the 243rd second of one run, the rescue had 2.3 MB of the lines. Replies, such as blocks and papers, had 5.2, and word of lags 2.7.
Receivers fetched the same papers from all four holders, and the committee was still drawn again. Asking fewer holders would let t liars hold a load up for longer, and was not tried.
