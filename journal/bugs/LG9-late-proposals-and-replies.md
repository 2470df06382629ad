# LG9. Slow disks or lines still stopped the log

**Status:** fixed for the log. Receipts still wait while its blocks are very late

**Found by** reading the fix of [LG1](LG1-wide-answer-stops-the-log.md). The second row showed in a network of four, in which each sync took 2 s at two nodes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| No block was made on lines that are 10.2 s long | nobody voted for a block that was over 10 s old, however long the timeouts | it may be older by as much as views have become longer |
| Blocks became final only about every 45 s, and timeouts went from 4 to 8 times their least and back | they grew only after f+1 failures *in a row*, and each view that passed undid that | they also double when more than f views of one turn have run out of time. Liars can fail only f |
| A member never fetched a missing block if a round trip took over 2 s | the engine forgets a request by then, and drops the reply | a late reply is kept for the engine's next request (`council/src/requests.rs`) |
| Nominees greeted each other 20 times a second until their term began | a fixed pace | the pause grows to a second, and a first greeting is answered at once |

**Not chosen.** Fetching could have run on the clock that is slowed for views. But the links' rate limits give their times by the true clock, and the fetcher would have waited for those on its own.

**Seen.** Four nodes, of which two had slow syncs for 330 s, under one upload after another. One run each, on a crowded machine:

| Each sync | Blocks | Receipts |
| --- | --- | --- |
| 2 s, without the second row's fix | 15 | four, of which one took 166 s |
| 2 s, with it | 17 in the first 310 s | five, in 44 to 90 s |
| 6 s, of the council's files only, without it | 7 | one after 225 s, and none in the next 125 |

Once the disks were quick again, an upload and a count took 5 s at most.

**Open.** By reading, receipts wait in the last case because nodes seldom take such late blocks for current. That rule keeps a node that is fed old blocks from signing, and was left as it is.
A mark of the node's own in a block would prove it new at any age, but costs an entry for each node. That was not tried. The expected failure is in `client/src/clock.rs`.

**Tests.** In `council/tests/council/lines.rs`: `the_log_goes_on_though_every_proposal_takes_over_ten_seconds_to_cross`, `a_member_fetches_the_blocks_that_it_missed_though_every_reply_is_late`
and `members_that_wait_for_their_term_greet_each_other_ever_more_seldom`. In `council/src/timeouts.rs`: `a_few_leaders_whose_views_pass_do_not_keep_them_too_short_for_the_rest`.

**Cost.** While timeouts are at their longest, a lying leader can date its block back by 103 s, but never before its parent. Waits are counted by f+1 leaders, so that shortens none. A member keeps up to 4 MB of late replies.

**Limits.** Views last 96 s at most. A new link needs its handshake within 5 s, so a line whose round trip stays over 3 s counts as cut once its links have broken.

## Three minutes without a block

With syncs of 6 s in the council's files at two of four, each view took 24 s to fail, whatever its timeouts. They doubled once a view, so the first block came after 183 s.
They now grow at once to what more than f of the turn's failed views took. Liars and one outage cannot make that many long.

| One run of 330 s each | First block | Longest gap after it | Receipts |
| --- | --- | --- | --- |
| before | 183 s | 80 s | none |
| after | 98 s | 96 s, when one view failed | one after 96 s, and no second |

The test is `they_grow_at_once_to_what_failing_views_take_but_not_for_one_outage` in `council/src/timeouts.rs`. It costs a longer wait for a view that fails meanwhile.
Receipts stay open. Blocks were 24 to 30 s apart, and a committee's signatures count for 15 s, so by reading a longer bound on freshness alone would not bring them.
