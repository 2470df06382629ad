# Top-ups keep their own time

## The problem

[At full size](full-size-on-home-links.md#the-storm), under jobs and a handoff, one partition logged no top-up for six minutes, and its full holders fell to 5. No repair session failed in that time: none was ended, and probably none begun.
The first mend sent a small top-up's bytes as a rescue's. Its test had one member miss one batch.

A new scenario has all members miss batches by turns, beside six jobs and a handoff. With that first mend, top-ups still stopped for five minutes.

## The cause

A member's waits [stretch with its links' lag](../docs/design/liveness.md), by four lags in 3 s. All of a repairer's went by the lag of the class `Repair`, which is that of the handoff's parts, held back on purpose beside jobs.
A lag of 20 s makes a turn to claim the floor 27 times as long, and a fellow's claim stands for a quarter of an hour. So a top-up's bytes had a fast lane, and its leader waited as if they had none.
Which of those waits held the real partition up is not known.

## What was chosen

A top-up is *urgent* if it is of saved batches, for the sitting committee, and of at most one part. Its bytes go as a rescue's, and now its claims, calls and timeouts go by that class's lag too.
The bound was a quarter of a part, which is about 17 batches of one upload each. A member that had been out for a minute fell off it. The last batches of a handoff count too, once their committee sits. Neither of those two changes was timed by itself.

| `world --scenario top-ups-amid-jobs --kbit 1500`: seconds from the last miss until all hold everything | Bytes urgent | Waits too | And a leader carries for its fellows |
| --- | --- | --- | --- |
| 7 seats, 20,000 trips, seed 0 | 308 | 4.8 | 1.7 |
| seed 1 | 332 | 11.2 | 26.3 |
| 13 seats, 12,000 trips, seed 0 | 196 | 52 | |
| 7 seats, 8,000 trips at 2,000 kbit/s, where the jobs end before most misses | 0.9 | 10.4 | |

## A second cause

With that mend, at full size, a partition with all 22 members and no handoff still had 11 to 13 full holders for two minutes, and a job waited. One member led all that time, with an entry every 10 to 22 s. Then four others led within seven seconds.
That looks like one long top-up. Each part that a leader brings lengthens its hold on the floor, up to three minutes, even for those whose batches it does not carry.

So an urgent top-up no longer waits for a fellow that lacks more than a part. At worst a part is carried twice.
In `world --scenario top-up-amid-refill --committee 7 --trips 12000 --kbit 1500 --seed 0` it took 187 s before, and 4.8 s after. The long one ended after 214 s and 179. This has not run at full size.

**Not mended.** In the storm that followed, a committee with 17 members left logged no top-up for six minutes. One leader took 256 s to fail, and then rescue after rescue failed, for want of receivers or signers.
Why is not known, nor whether the shorter waits have a part in it. And a rescue of bulk under jobs moved only about 4 batches a minute.

## Wrong guesses

- **That top-ups were too slow because each member leads for itself.** [A leader that carries what its fellows lack](urgent-top-ups.patch) gained nothing in that scenario. In the first storm a partition made about three top-ups a minute, nearly all of one batch.
- **That handoffs starved under unbroken jobs.** The median moving partition logged 15 to 23 loads a minute with no jobs, and 9 to 15 in the storm. At 6 MB a load that is 19 to 29 Mbit/s a member, and 11 to 19.
  So they had about the third of the line that [they are meant to](repairs-that-give-way.md), and 312 loads need 20 to 35 minutes. The shares were left alone. Why an idle handoff used only half of the line there was not traced.

## Beside it

- **A false reason.** A client that gave up probed all 704 members at once, for half a second, and blamed the first partition that was short. Thirty at once blamed partition 0, of which 0 to 14 members "answered".
  It now probes four partitions at a time, until 2t+1 members have answered or 2 s have passed. So giving up can take a few seconds longer.
- **[A long read on 1 Mbit/s](drivers-totals.md#a-long-read-under-churn) is not mended.** With no liar it ended, in 84 and 526 s. A named member makes each handoff urgent, so that Seat waits for no job, and then it does not.
  Having Seat wait for a job that has yet to log a round changed nothing in any of the three runs. That is in the same patch.
- **The expected failure of a rescue at 60 kbit/s** no longer showed in its three seeds, but did in four of the next six. It now looks through twelve, up to the first that fails.
