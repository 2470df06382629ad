# Windows that heed only a standing queue

## The problem

A median from the last answer, asked 13 s after another, took 9.4 s where 5.8 is usual: its home's masks were not back in stock. A trace of every step showed why. On idle links among seven members,
a step of the refill that sends 1 MB took over 3 s, which is the assured twentieth of the line. Background work's [window](repairs-that-give-way.md) had shrunk to its floor and stayed there.
On separate machines the making of a summary crawled likewise, with the nodes a tenth busy.

A window shrank for every chunk that was later than its target, 4 ms for background work, and grew only by the longest delay of late. A receiver whose core is computing reads some chunks of every window that late.
So does Wi-Fi. Sending less cures neither.

## What was tried

The windows' own model has 21 senders at one downlink, whose receiver now pauses for a third of the time. The cells are the share of the line that was used.
The last column is the queue's p99 with no pauses, for 21 repairs and for 8.

| Pauses of | 15 ms: job, repair, background | 40 ms | 100 ms | Queue, ms |
| --- | --- | --- | --- | --- |
| as it was | 1.00, 0.85, 0.40 | 0.65, 0.41, 0.15 | 0.83, 0.54, 0.14 | 17, 19 |
| shrinking by the least delay of half a window | 1.00, 0.96, 0.51 | 0.69, 0.42, 0.15 | 0.83, 0.54, 0.14 | 16, 22 |
| by that of a little over a whole window | 1.00, 1.00, 0.78 | 0.80, 0.46, 0.29 | 0.84, 0.70, 0.30 | 19, 24 |
| growing by that too | 1.00, 1.00, 1.00 | 0.98, 0.50, 0.79 | 0.85, 0.78, 0.69 | 29, 25 |
| **the same at half the gain, with no memory of peaks** | 1.00, 1.00, 0.99 | 0.99, 0.52, 0.45 to 0.63 | 0.85, 0.79, 0.73 | 19, 24 |

A pause delays only what is on its way, so the span must be longer than a window, and is counted in bytes and not in time. The filter is a round trip late, which the lower gain makes up for.
The chosen line costs up to 5 ms of queue, and has one mechanism fewer than before.

A higher assured rate for background work would have been one line. But it would take a third of a line from a repair, and leave jobs and repairs as they were.

A job's window now starts at what fills the line over two links in three, which is three times as much, since most of its bursts end before a window can grow.
