# KP4. After full disks a rescue slept for as long again

**Status:** fixed

**Found by.** A test of disks on 49f3c0c. The simulator then showed it for a top-up too.

**How it showed.** An answer came 498 s after a fault of 356 s had ended. In the simulator, after an hour of full disks, there was none in ten minutes. Nor was one member topped up whose disk alone had been full.

**Cause.** Receivers charge a leader each time that it has the same batches carried, and the pause doubles up to 68 minutes. That is meant for a liar who always lacks something. Honest leaders earned it by trying again while writes failed.

**Fix.** While the log shows that fewer than 2t+1 serving members hold the batches, the leader's word is not needed, and at most eight passes count against it. The longest pause is then that for starts, 64 s.
For other batches the limit stays, and a leader that keeps failing rests for 110 s before it would earn a long pause.

| Not built | Why |
| --- | --- |
| charge only for a load that was staged, or refund a failed write | members whose disks are sound would still charge, and a quorum needs some of them |
| end every pause at a minute | a liar that asks all the time would have a partition carried 1,400 times a day, and not under 48. By reading, one that paces itself can have that already |

**Test.** `a_receipt_and_an_answer_come_within_three_minutes_of_the_end_of_an_hours_fault` in `lab/tests/world.rs`, seeds 0 and 1.
The answer came 12 s after an hour of full disks, and the top-up in 34 s. On processes it came 4 s after a fault of 224 s.

**Cost.** During a handoff or a rescue, a liar can have batches carried once a minute without pacing itself. A leader that is restarted again and again with a full disk forgets its count, and can still earn the long pause.
That delays only its own top-up, and ends if the committee comes to need it.

## The other rations and backoffs

These were read for the same mistake. An hour's pause of three members of four, and an hour's cut through the council, left no delay even before any fix: work was done 4 s later.

| What | Longest | Outcome |
| --- | --- | --- |
| alarms | to the epoch's end | [KP3](KP3-spent-alarms.md) |
| making a job's inputs again (`jobs/slot.rs`) | 256 s | now 128 s. No run showed it |
| a conductor's attempts, verdicts, batons, jobs after a crash, couriers, followers, mending, the council's seats | about a minute or less, or 64 timeouts | left |
| a conductor's unasked results | no end | left: it is lifted when the member wants a result |
| a driver's grace for slow members | 1,000 s | left: an answer ends it |
| fetching and sealing derived batches | five minutes, and an hour | left: jobs do without them |
| a job that failed while a round was being opened | a day | open, with Q9 |
