# Q9. Liars can see a round of a job that is then refused

**Status:** partly fixed

**Found by.** Somebody who read the code. Who it was is not on record.

**How it showed.** By reading, and then in the ledger's rules. One honest member of a home has given a job up, for its memory. The other 2t send their shares of a round. The t liars keep theirs back, so they alone can open it.
Then they give the job up too, and 30 s later the log refuses it. They know an output that is never published, against the letter of P7. The question was admitted in public, and its version counts as opened. No answer is wrong.

**Cause.** An opening needs 2t+1 shares that agree, and a member that has given a job up does not come back to it. The [short wait](E2-W1-poison-job.md#memory-and-jobs-that-nobody-can-do) is there so that a job which nobody can do frees its lane.

**What was tried.** The wait was an hour at first. That was built and run, and held the lane for the hour. It gets no round from the liars, since 2t honest shares cannot be told from t honest and t false ones.

Two ways of keeping the member in were then built, and run once each on four nodes. One had `memory_gb` 0.07, and gave up a job of 24 quantiles by hour and weekday. Another stood for the liar: it left as the third round's conclusion began, and told the log nothing.
Without either change, that round had not ended after 50 s, and the first node was back at 23 MB.

- The member took its part in the home up again while a round was being opened. The round still did not end, and the node stayed at 109 MB. It needs the round's totals again, and without it and the liar too few senders are left.
- The member gave up only its part in the partition, and kept that in the home. The round ended, and the node reached 193 MB where it had 70. That is [E2](E2-W1-poison-job.md) again: the job would have had it killed.

Both were left out. Either would also need the log to wait longer on the liars' word.

**Fix.** Nothing can keep the round from the liars, who need one honest share. What can change is that it is published in the end. From rules 2 on, the log *postpones* a job that is due to be refused while it is being opened.
The job frees its lane at once, and runs again later, at whichever home has its turn. Those who gave it up try afresh. If it was given up, it is refused as soon as the log has that round, or answered if that was the last.
The same goes for a job that is overdue, since a member that is down does what one that gave up does.

| Choice | Why |
| --- | --- |
| Pauses that double from a minute to a day, and not one try after each draw | A shortage of memory often passes in seconds, and a draw may be a day off, or seat the same nodes. With short epochs it would be thousands of tries, and this is about forty. |
| A job that was given up does not go on after its round | The state keeps only the first reason to stop a job. To clear that would also forget a revocation. |
| No new try once 2t+1 have given up | More than t of them are honest, so the job is too large, and its analyst should hear that now. |
| Nor if all who gave up say that its messages are too long | The row above was thought to cover that, and its test passed once. In the next run exactly two of four gave up in each of four tries, since the others could then get no further. One of t+1 is honest, and that length is the same for all. |
| An erasure waits for one more try | Otherwise t liars could keep a driver's withdrawn trips for a month. |
| Memory is not reserved when a job begins | Not built. The planner's count is what was wrong when a member gave up midway, and it does nothing about one that crashes. |

**A second reader** looked for what a postponed job can hold.

| What | Found | Now |
| --- | --- | --- |
| The state's size | Only a few running jobs used to have progress, of up to 1 MB each. Hundreds of postponed ones could, outside any group's room. | They have 2 MB together. |
| A lane | Analysts take turns, but forty tries cost one charge, and an analyst's old jobs go before its new ones. Six that stall for four hours a day would fill most of the heavy lane's time. | An analyst has two. |
| An erasure | "One more try" came after a pause of a day, and then a queue with no deadline. | The pause ends at the draw, and the job is refused if it has no place in four hours. |
| Its analyst | The bar said "queued", and `cancel` waited until its time ran out. | Both say what has happened, and Python warns. |
| Versions, editions and budgets | Nothing: only waiting jobs count towards a version, and a try takes no charge. | |
| A round with two values | Nothing, by reading: the version and the milestones stay, and the log takes each round once. A try at another home was not run. | |

Liars can fill the first two limits, and the next job is then refused as it was before.

**What is left.** The round is never published if no try succeeds in a month, if its messages are too long, if more than t honest members give the job up, or if its trips are lost. Liars with a driver's key can also withdraw a trip, and then need to spoil only the tries until the next draw and one after it.

**Test.** `rules/postponing.rs`, whose first test was the expected failure, and the last of `network/memory.rs`.

**Cost.** A job that t+1 members give up for their memory or a panic, while it is being opened, was refused in 30 s. It now stays open for up to a month, and cannot be cancelled. The log cannot tell it from the attack, and the others seldom get far enough to give it up too.
Each try can make those members short of memory again.
[Q9a](Q9a-given-up-for-a-month.md) has since cut that month to a day.
