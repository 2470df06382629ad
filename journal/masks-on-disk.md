# Masks on disk

## The problem

The median driver takes 2.5 masks a logbook, and making them is over half of its bytes. They depend on no data, so they can be made while nobody waits. At full size that is 126 MB a member: too much for memory, and
a disk can be old. An earlier rack of random sharings had the answer to that, which is a file with no name under keys that are only in memory.

## Which chunk gets which lots

Chunks run side by side under different conductors. Two that name one lot spoil both attempts. Only the last option was built.

| Option | What goes wrong |
| --- | --- |
| Members offer everything, and conductors pick | They pick the same |
| A counter gives each chunk the next positions, as in the earlier rack | A member that sees two jobs in another order, or misses a short idle spell, is out of step for every chunk |
| The same, as a stack | A bay that is finished as a job begins shifts some members and not others |
| One round has the rack at a time, and its chunks own positions modulo the round's need | A second job goes without meanwhile |

The last keeps no count, so a difference between members costs only the lots in which they differ. Lots that a plan passes over are dropped. Otherwise a bay that members hold under two names would look full to each, and never be made again.

Carrying the stock through a repair was rejected: that costs 63% of making it, and two committees' crews need share no honest member, so a lot could be spent twice.
A forecast of demand became one bit: three masks a logbook until a job draws on them, and then six.

## What it gains

One run of `bench home`, with 7 members on three busy cores and 100,000 trips. The median driver sent 21.7 MB a member in 18.7 s. The estimate for all its bytes, with the masks, is 46 MB. The same job without stock was not timed.

## Wrong guesses, and what is left

- The benchmark took one idle second for the end of a refill. Committees pause for two before they begin, so it would have charged the refill to the next job. It now waits for four.
- A lot is used only if every member who answers holds it. So one restart, one full disk or one liar makes the stock useless, which costs only time.

## Making them before Seat

A new committee used to begin after its predecessor's Release, and took one or two minutes. With 32 partitions and 19 handoffs a day each, some partition is refilling for a third of the time (calculated), and a job waits for the slowest.
So a committee now begins once it has half the batches. The bytes are the same, but for draws that are superseded, and they go in the background class. Beginning at the draw would put them beside a storm's rescues.
