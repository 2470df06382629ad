# The memory of errands

## The problem

It was found by reading. A sender read a whole load when the first part was called for, and kept it until the last. A receiver kept every part until it had all. A load can be one batch of over 200 MB,
and each leader had four lanes, so seven liars could pin over 5 GB by beginning errands and never ending them. Send queues (192 MB) and jobs' transfers were not counted either.

## Options

| Option | Why not, or why |
| --- | --- |
| have each load wait for its memory | one liar's large batch takes the class's whole room, for as long as it likes |
| a share of the room for each leader | an eighth of it is less than one large batch |
| read a load once under the budget, and put its parts on disk | a call that costs a liar nothing costs a sender 200 MB of reading, and honest calls wait in line behind it |
| read a part only when its attempt runs | nothing is held between attempts, but a bad sector would spoil an attempt, where now it only makes a member decline |
| **read each part when it is called for, and put parts and results in the attic** | chosen. A call costs 2 MB. Nobody waits for memory that a liar can hold, so no rule of fairness is needed |

A load is still whole in memory while it is written. That waits its turn in the budget, but then waits for no peer, and a liar must really carry a batch to cause it.

## What else turned up

- A sender's attempt was 2 MB, and so counted as small. So did a receiver's, if the leader chose a load of under 1 MB. Only those under 64 kB now go uncounted.
- A worker's queue keeps up to 16 results. They are in the attic too.
- What an attempt keeps after its end was counted, but only chunks let go of it early.
- During a split, a call for papers read all the shares of those batches, and threw them away.

## What went wrong

The new reader took the tables' widths from a load's first batch, and left zeros wherever it found nothing. Meanwhile a summary's pages, which have two widths, had begun to travel in one load. After a handoff the simulator's
answers were wrong in six seeds of six. Such a load is now refused where it is made, and the reader refuses whatever it cannot find.

## What is left

A split copies a batch whole, outside the budget. The store could take a load as a stream, which would also end the wait before staging. A rescue's parts are not in the store's order, so that needs a second pass.
The test pins a sender. No test has liars fill a receiver, or has every use at its bound at once.
