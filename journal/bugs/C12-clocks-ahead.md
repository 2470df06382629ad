# C12. A quorum's clocks that were ahead for ten seconds stopped the log until that time came

**Status:** partly fixed

**How it showed.** Three of four members ran a day ahead for ten seconds. Then there were no blocks, and `status` gave no warning.

**Cause.** A block must be later than its parent, and voters waited for that time.

**Fix.** They vote at once for a block that is dated a millisecond after its parent. `status` warns of a last block from the future.

**What is left.** The log's time stands nearly still until the true time has caught up. No deadline falls meanwhile, and requests that carry their time are refused as expired.

**Tests.** `the_log_goes_on_at_once_after_a_block_from_the_future_but_no_further_into_it`, in `council/src/chain.rs`. What is left:
`open_bugs::a_question_is_taken_after_the_councils_clocks_have_been_a_day_ahead`, in the ledger's `jobs.rs`.

**Cost.** None.

**Second reading.** It found nothing to mend.
