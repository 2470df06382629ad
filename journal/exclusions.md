# Excluding uploads, and ending jobs

## The problems

A driver's bad upload stayed for ever. One lost partition had every later job refused, since a version had to hold everything.
And five jobs that never finished held every lane, even after their analyst was revoked.

## Where exclusions live

| Option | For | Against |
| --- | --- | --- |
| in the partition's history | the state does not grow | a record's index is its batch's number; ten drivers must be counted across partitions; an answer's list would need every partition's records, the lost ones too |
| in the state | a version's list is a function of the state, for nodes, clients and exhibits alike | about 80 bytes each: 1.6 MB if one in a hundred of two million drivers withdraws |

We took the state. Every answer has to list them anyway. A withdrawal names positions and not uploads, so the log needs no list of
drivers to check it. At first the log took the driver's word for the first of them, which let anybody who was enrolled have every
version refused, or count among the ten with nothing to withdraw. Now the entry carries that batch's record and its Merkle path, which
members serve anyway. The signatures of t+1 members would have been shorter, and needed a call of their own.

## Erasing by zeros

Cutting rows out would give one batch two shapes, one for each committee of a handoff, and an errand may go in either direction.
Papers, rescues and splits would all have to know. But zero is its own share, and a row of zeros is padding with a valid seal. So
senders zero those rows before a transfer or a rescue, and nothing else changes. The room is not won back.

All honest senders must zero the same rows, or the transfer's check would name one of them. So the set is fixed for each tenure by
the entry that draws it. "From the next errand on" would not do.

## A corrected file

A withdrawal may wait a month for nine others, and the corrected file mostly repeats the old trips. Counting both would count trips
twice, and refusing the file for a month is no service. So the new uploads are acknowledged, and excluded until the old ones are.

## Lost batches

A first design only marked them as lacked by nobody. That is not enough when a whole committee is gone: the records of older
batches go with it, no new member can read the history, and so none takes a seat or even reports its empty disk. Now a member with
an empty store says so without reading any record, and a partition that has lost everything begins again under a new tenure. The
new tenure is what makes it simple: no seat has to unlearn anything, and no batch that was signed before can count.

## Ending jobs

A job ends by an entry that anybody may post and the state checks, as a muster's close does, so each end has its own record in the
public history. A revocation or an erasure stops the work and bars the outcome at once, and the entries follow, one a block.

The deadline runs from when a job gets its place, since a queue is not its fault. It is four hours plus twice its charge. A
deadline that was renewed at each milestone would be tighter, but one round of a heavy job can be most of it.
