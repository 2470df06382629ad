# Testing large uploads beside the batches

## The problem

An upload of 100,000 trips has a hundred slices, and each takes a proof of some twenty hops. In one attempt that was 45 to 70 s on home links, [in which nobody else was saved](bugs/HC2-a-large-upload-holds-up-the-rest.md), and which one pause undid.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| Small uploads go first after a failed try | it does nothing in calm, and never saves the large one |
| Keep each finished slice, with its seals | seals are shares under one attempt's key. After every member has missed some slice, nobody has them all |
| Short attempts within the batch's task, by turns with small uploads | a task's timeouts grow with its attempts, and members defer only to a coordinator's first two. It is built for one result |
| Have the client cut its file into uploads of a batch each | a file would no longer be saved whole or not at all, and any other client could still hold the partition up |
| **Test in stretches, each a task; seal afterwards** | chosen |

A verdict is public, where a seal is a share. So a member that has missed a stretch needs only the word of t+1, and no repair. Sealing needs every holder in one attempt, but its proof is as long as one row, so that attempt has two hops a stretch.

No more is opened than before: one verdict for each part, and now none after the first that fails. A member offers the upload, and joins its batch, only once it knows all of it to be valid.

## Numbers

The simulator has four seats, round trips of 60 ms and 60,000 trips. One member is paused for 7 s in every 14. The real nodes are ten, on 50 Mbit/s, with 100,000 trips and pauses of 15 s in 30.
Each cell is one run. The real runs before and after were of a release and a test build, on a machine that others kept very busy, so the large upload's times there do not compare.

| Seconds | Slowest small upload: before | After | The large one: before | After |
| --- | --- | --- | --- | --- |
| simulated, calm | | 0.8 | 24.4 | 24.8 |
| simulated, pauses | 35 or more | 3.4 | 55.8 | 39.6 |
| real, calm | 68 | 12 | 115 | 140 |
| real, pauses | over 220 | 12 | over 400, or 398 | 159 |

The calm simulation sends 718 MB either way. A member that is paused during the sealing misses the batch and is topped up, which took 900 MB in one run.

## What misled us

The first run with the fix still had a small upload wait 11 s in calm, just as without it. The simulator has two phones, and a client sends nothing beside a contribution of that size. Large ones now go from a third device.

## Left as it is

Small uploads still wait while a large one is sealed and written. Stretches are tested one at a time, though the links would bear several.
