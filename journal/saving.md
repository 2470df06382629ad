# Saving: batches, and what goes in them

All figures are from a shared 32-core machine with a load average of 40 to 190, in the optimised test profile, with
13-member committees unless it says otherwise. CPU times are steadier than waits.

## A batch stands alone

The design lets trips attach to a logbook of an earlier upload, and has one seal key serve many segments. Both make a batch
depend on older ones: a wiped member could not save until it had the key back, and a rescue would need several batches from
the same survivors. So every run opens a logbook, and every batch has a key of its own.

The cost, by arithmetic: a header is 512 stored elements and 5 seals, as much as four trips. That is a sixth of a 20-trip
contribution, but half of a daily upload of four trips, and each logbook is also a run that jobs pay for. Merging a driver's
logbooks would need a secret equality test, and is not built. A key is 255 elements, or two trips, a batch. A second key for
headers would have been 1,025 more, so a header is sealed as five strips of the trips' width, and a batch moves as one table.

## Which uploads

A member that lacks one upload lacks the batch. The design's rule, to take what the crew holds, would under any stream of
uploads leave out whichever members are a few milliseconds behind, and let one driver cut every batch to 2t+1 holders. The
rule here takes what all hold, and gives stragglers batches of their own. After loading 60,000 trips all 13 members were
holders, with no topping up. The price: a member that answers roll calls and offers nothing delays each upload by a second.

A roll call's answers go stale as uploads arrive, and a conductor calls again only after a timeout. So a worker now answers
again when its pool changes.

Nothing that a driver sends can remove an upload from the pool. My first plan let a retry replace the driver's older upload.
A driver could then withdraw between the roll call and the plan, and stall every batch for four timeouts.

## Memory

Loading 60,000 trips from 3,136 drivers into one partition, one run of each:

| elements under one test | largest member's peak | the same, large buffers from `mmap` | members' CPU | client's CPU | wait |
| --- | --- | --- | --- | --- | --- |
| the whole batch, 2^21 | 690 MB | 250 MB | 84 s | 18 s | 9.6 s |
| **2^19** | 255 MB | 163 MB | 100 s | 19 s | 11.9 s |

I had guessed 64 bytes an element, 130 MB in all, and that slicing would cost 5%. The test and its proof take about a hundred,
the allocator kept freed buffers in each thread's arena, and slicing cost 19%. Many nodes must share one machine, so memory
won. Each slice is also about fifteen more round trips, which a network with real distances would feel; that is not measured.

The client deals from a seed, a piece at a time, and deals again if a member asks again. Keeping the parcels of 30,000 trips
would have taken about 900 MB (an estimate).

With one heap for the whole node, 200,000 trips from 9,946 drivers went into 60 nodes (four partitions) in 31 s, at a load
average of 109. The nodes took 295 s of CPU and the client 61 s. The largest node peaked at 134 MB, and the client at 578 MB.

## A full disk

Tried by hand, with four nodes on one small tmpfs. With 5 MB free, contributions were refused with "the disk is full", and a
query was answered. With none, every node died, since all sat on the council, whose engine panics when it cannot write its
journal, and the load timed out. After making room and restarting them, the count was as before, and the file then loaded.
The reserve keeps uploads from causing that, but not other programs.

## With members down

One contribution of five trips after another, the whole command, in ms:

| | |
| --- | --- |
| all up (the load was at its highest) | 1601 838 1584 366 242 494 821 268 285 247 214 174 |
| 4 of 13 killed | 161 151 114 141 2038 269 143 121 122 125 141 154 193 121 143 111 |
| 4 of 13 paused | 3900 1496 2132 2268 4185 2139 129 154 144 144 2151 148 7379 279 |

A broken link tells everybody at once. A paused member is noticed by each of the others only when that one conducts, and by a
new client only when it picks that member for its recall, which costs 2 s.

## Still open

- A lying conductor with a hostile driver could have kept a task for ever, since an attempt on invalid uploads is a result,
  and a result sends the others to the back of the line. Members now stop waiting for their turns. `network/hostile.rs` mounts this, and fails without both that rule and the one by which members defer to only two attempts of a conductor.
- A hostile driver with t lying members can offer an upload that only t+1 honest members hold. The attempt on it stalls
  before its conductor turns to other uploads, so each batch may cost a few timeouts.
- Eight enrolled drivers can fill the pool for short uploads, and two the pool for long ones, with uploads that too few hold.
- The index of drivers and runs is in memory: an estimated 150 bytes an upload.
