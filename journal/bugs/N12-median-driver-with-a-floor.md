# N12. The median driver with a count under a floor had no answer in five minutes

**Status:** open. The job ends and is right, but it can take three times as long as it need.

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

**Test.** `a_chunk_that_is_summed_again_for_one_late_member_does_not_leave_another_out`, in `lab/tests/crowding.rs`, shows step 2 and is expected to fail. Without the second late member all seven hold one sharing.
