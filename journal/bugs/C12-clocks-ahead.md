# C12. A quorum's clocks that were ahead for ten seconds stopped the log until that time came

**Status:** fixed

**Found by.** The review of the council at db05a7c.

**How it showed.** Three of four members ran a day ahead for ten seconds. Then there were no blocks, and `status` gave no warning.

**Cause.** A block must be later than its parent, and voters waited for that time.

**Fix.** They vote at once for a block that is dated a millisecond after its parent, and `status` warns of a last block from the future. That alone left the log's time standing, so that
no deadline fell and dated requests expired. So a block's *date* now goes back to the voters' clocks when its parent is over 30 s ahead of them. The log's own clock, which measures every wait and
dates committees' signatures, never goes back: it runs on, and `Moment` has how far it is ahead. Requests, withdrawals, records and freshness go by the date. A leap forward first uses that lead up, so clocks
that were behind hasten no deadline by more than a minute. A request that the state has forgotten does not count again.

**Tests.** In the ledger's `jobs.rs`: `a_question_is_taken_after_the_councils_clocks_have_been_a_day_ahead`, which was an expected failure, and the three after it. In `council/src/chain.rs`:
`the_log_goes_on_at_once_after_a_block_from_the_future_but_no_further_into_it` and `the_date_goes_back_only_from_far_ahead_and_only_to_the_voters_own`.

**Cost.** A tip and the state have a new format. After clocks that were under 30 s ahead, time stands still for that long. Deadlines that fell while they were ahead have fallen. While the log's clock
is ahead, an outage of the council counts for a minute at most.

**Second reading.** If clocks stay ahead for over an hour, in which 256 jobs end whose analysts' clocks are as far ahead, the state forgets a request from the future. It then refused all until that date: [C19](C19-requests-from-the-future.md).
