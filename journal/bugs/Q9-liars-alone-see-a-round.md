# Q9. Liars can see a round of a job that is then refused

**Status:** open

**Found by.** Somebody who read the code. Who it was is not on record.

**How it showed.** By reading, and then in the ledger's rules. One honest member of a home has given a job up, for its memory. The other 2t send their shares of a round. The t liars keep theirs back, so they alone can open it.
Then they give the job up too, and 30 s later the log refuses it. They know an output that is never published, against the letter of P7. The question was admitted in public, and its version counts as opened. No answer is wrong.

**Cause.** An opening needs 2t+1 shares that agree, and a member that has given a job up does not come back to it. The [short wait](E2-W1-poison-job.md#memory-and-jobs-that-nobody-can-do) is there so that a job which nobody can do frees its lane.

**What was tried.** The wait was an hour at first. That was built and run, and held the lane for the hour. It gets no round from the liars, since 2t honest shares cannot be told from t honest and t false ones.

Two ways of keeping the member in were then built, and run once each on four nodes. One had `memory_gb` 0.07, and gave up a job of 24 quantiles by hour and weekday. Another stood for the liar: it left as the third round's conclusion began, and told the log nothing.
Without either change, that round had not ended after 50 s, and the first node was back at 23 MB.

- The member took its part in the home up again while a round was being opened. The round still did not end, and the node stayed at 109 MB. It needs the round's totals again, and without it and the liar too few senders are left.
- The member gave up only its part in the partition, and kept that in the home. The round ended, and the node reached 193 MB where it had 70. That is [E2](E2-W1-poison-job.md) again: the job would have had it killed.

Both were left out. Either would also need the log to wait longer on the liars' word. Drawing the home anew has not been built.

**Test.** `open_bugs` in `rules/schedule.rs`.

**Cost.** None, since nothing was changed.
