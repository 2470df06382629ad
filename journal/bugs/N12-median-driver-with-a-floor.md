# N12. The median driver with a count under a floor had no answer in five minutes

**Status:** partly fixed. No chunk is summed again for the total's sake. One that left a member out is still summed once more for that member.

**Found by** a run at the reference, which was cut off. 160 s had been forecast, and the logs were not kept.

## Run to its end

These had the reference's 1.25 million trips, 512 cities and home links, but seven seats, on four to six cores that builds and tests shared. The program was 3ee0c11a in the dev profile. Every answer equalled the one in the clear. It was not run at 22 seats.

    ledgerline-lab bench home --committee 7 --rows 1250000 --seed 1 --extra-delay 0 --runs 1 --pause 0 --measure jobs --only driver-floor --keep DIR

| Run | Wait, s | `--explain` | MB sent | CPU, s | Most memory, MB | From the first member's last chunk to the total, in rounds 0 and 1, s |
| --- | --- | --- | --- | --- | --- | --- |
| with a full stock, on six cores | 181 | 128 | 430 | 43 | 587 | 18, 2 |
| the same on four | 284 | 128 | 763 | 64 | 868 | 49, under 33 |
| at once after that, with little stock | 612 | 155 | 1,906 | 165 | 952 | 73, 148 |

## Stall or slowness

The nodes were busy whenever they were looked at. The loss is work that is done again.

1. A conductor goes on without a member that is late for its roll call, for want of CPU or of memory. In the run on six cores, which alone logged each attempt, seven of the first round's 27 chunks had a plan of five or six members.
2. That member has the chunk summed again, and this attempt can leave out another. The same run showed that too.
3. A total takes 2t+1 members with the same sharing of every chunk. In the slowest run's second round all seven had every chunk, and yet no total came for 140 s more.
4. By the code they then sum all chunks again, two at a time from the first, until the last that divides them is mended. That fits the bytes and the wait, but that run's logs do not show it.

## Tried

Summing again first the chunks that had left somebody out was built, and left out, since no run could show that it helps. Pausing one or two of seven members by turns, through jobs of 5 and 23 chunks, never reached step 4, and no round waited 12 s for its total.
So it may take a shortage of memory. Two things were not tried: waiting for everybody in an attempt that mends a chunk, which could take a node over 1 GB; and making no masks beside a job, which now begins when that is three minutes old.

## Repeated, and fixed

A pause stalls the attempts that a member is in, where a shortage of memory makes it late only for roll calls. So the scenario `latecomers` holds back one member's first answers to each roll call. That reached step 4 at once with seven seats, and in two seeds of four with four.
Step 4 was dearer than it looked. It went on after the round was over, beside the next. And a second plan for a chunk, from a member that was in the first, reads as a failure, so all seven fell back to ordinary attempts for the rest of the job.

A baton now reaches as far as any one quorum holds the same sharings, where it used to fail unless one held them all. A member that is asked for the total again first asks for batons, each of which goes on from the last with another quorum.
It sums all chunks again only if none gets further in 10 s, or if it has a whole one and is still asked. It stops when the log has the round.

    ledgerline-lab world --scenario latecomers --committee 7 --trips 12000 --kbit 50000 --seed 0

| | Wait, s | MB | Attempts | Members that fell back |
| --- | --- | --- | --- | --- |
| nobody late | 17.6 | 374 | 22 | 0 |
| before | 104.1 | 1,882 | 66 | 7 |
| now | 74.7 | 898 | 45 | 0 |

Summing the scarce chunks first was not taken up again: it would still have had the job fall back. The reference was not run again.

**Cost.** Liars who claim a thin sharing hold a round up for 10 s more each time that it is asked for again, and for as long again for each chunk by which they let a baton grow.

**What is left.** A member that missed one chunk has it summed again, since a baton lacks what the next round goes on from. Here nearly every chunk leaves somebody out, and at the reference a quarter did.

**Tests.** `chunks_that_have_left_different_members_out_are_added_up_and_not_summed_again` in `lab/tests/world.rs`, and `batons_add_up_chunks_that_have_each_left_another_member_out` in `node/src/jobs/cover.rs`.
`a_chunk_that_is_summed_again_for_one_late_member_does_not_leave_another_out`, in `lab/tests/crowding.rs`, shows step 2 and is expected to fail.
