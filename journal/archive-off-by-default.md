# Why the archive is off by default

Without an archive, 50,000 uploads an hour fill 800 nodes in about a week. With one, the original shares are destroyed. It was to become the default once somebody who wrote none of it had failed to lose a trip,
but that was never the only obstacle:

| Obstacle | What would remove it |
| --- | --- |
| [Its pace](archives-pace.md) is not known for a committee of 22 | `bench home --measure archive` at three times the intake |
| [No long check](checking-the-archive.md) with it has kept its bound on progress through splits and decrees | such a check |
| It has known ways to lose trips | the rest of this file |

[A reading](review-of-overload-and-slots.md) and the known issues had six of those. Five are mended or narrowed, each by tightening a rule.

## Liars who end an honest absentee's hour

Absent owners kept their slots for an hour only while all of them together had an eighth. Liars may have a quarter, so they could pass that mark at will. An honest node that had only restarted then lost its slots,
perhaps to other liars, and handed them its fragments when it came back. Every restart across a registration became a departure.

| Option | Why, or why not |
| --- | --- |
| Raise the mark to three eighths, beyond the liars' reach | a dead node with a quarter of the slots would keep them for an hour, which is [the loss that the mark mended](fragments-that-keep-up.md) |
| The earliest absentees keep theirs, or the latest | liars choose when to stay away |
| Each group has a fixed part of the eighth | liars gain nothing, but that is three slots on 800 nodes, and on 100 no owner would have its hour |
| Slots go back to an owner that returns | more state, and a way for liars to have slots moved twice |
| **The groups with the most absent slots lose theirs, until an eighth is left** | chosen. It needs no state, and the bound of an eighth stands |

Seven lying groups now push out only a group with over 16 absent slots, or somewhat fewer while other honest nodes are away. On 800 nodes a node has one or two. With one node in each of 32 groups it has 32,
and liars can still do it: an `open_bugs` test shows that. There the worst is that a restart costs what a death does.

## Eight repairs for the price of one

Eight repairs checked the allowance before any was charged, and the debt was cut off at zero. So each census bought eight objects, and liars with 64 slots can have one taken every few seconds.
The check and the charge are now under the lock that already had one object read at a time, and a debt is paid off first. The simulation of lying slots had assumed just that all along.

## Giving up objects whose owners come back

The worry was a last group that keeps a petition for `exclude --unreadable` back, and signs it once the owners have returned. We first meant to shorten the three days. But the delay gains that group nothing: it could have signed
at once, with the same loss. **The fault was that honest groups signed at all.** Each took an owner that did not answer for one without fragments, so during an outage, or on a bad line of its own, it found every object unreadable.

A signer now counts every silent slot as holding the object. Without a turnout slots stay with their absent owners, so nobody signs in a large outage until the groups have accepted the smaller roster. Liars can put a petition off by silence,
as they already could by claiming the object. The command had no test on real nodes, and now has one.

| Not chosen | Why |
| --- | --- |
| An hour for all to sign | twenty groups cannot pass a file round in that time, and the same trips are lost if they do |
| A petition lapses when any absent node returns | on 800 nodes one always does |
| The committee signs too, within 55 s | it would close the window, at the price of a new message and a new signature |

**Still open:** a former owner whose slots have passed on may come back with its fragments. Signers cannot count those, and the log does not know of them.

## Owners without a seat

Only fellows raise the alarm, so a dead owner without a seat was missed at the next registration, which on a calm network is the epoch's. Up to half of a small roster has no seat.
We thought of having a member raise the alarm when its census finds many slots silent. Liars could then have honest members spend their rationed alarms. **A network that has slots now holds a registration at least once an hour.**
On 800 nodes repairs bring far more than that anyway. Owners that die faster than that are still not kept up with, and `status` shows it within half an hour.

## A quarter of the slots on 40 nodes

One seed had left 258 fragments, where 256 are needed. More seeds show that it is a real loss, and that it goes by the archive's size. These are the fewest honest fragments in 60 simulated days, beside seven lying groups who answer late.
Each figure is one seed, and takes 30 s of a core.

| Nodes | A partition's rows | Liars claim half of the objects | all but decoys |
| --- | --- | --- | --- |
| 40 | 1.9 billion, as in year 10 | 327, 302, **0**, 304 | 326, 303, 256, 304 |
| 60 | the same | 335, 320, 321 | 334, 320, 334 |
| 40 | 190 million, as in year 1 | 493, 444, 493 | 492, 443, 490 |

So to refuse all retirement on small rosters would protect nothing for a year at full intake, and no trial could try the archive. **With under 60 effective owners, a partition now retires no more than 180 million rows.**
It then fills up and refuses uploads, until nodes are added. A retirement by force goes on, since the shares are gone by then. Sizes in between were not tried, nor rosters under 40.

**Still open:** a roster that shrinks to 40 after its archive has grown. The seed that lost an object is an `open_bugs` test.

## Left as they were

| What | Why no small mend exists |
| --- | --- |
| Heirs after `--unpledged` wait for good for an object that the log never confirmed | they need the uploads' papers, which objects lack |
| Drivers of a given-up retired object count as new in a pool of over 1,024 | only the object named them. To count none of that partition's drivers again would end editions there |
| Encrypted tags outlast a withdrawal | they are under the driver's key, so that a new phone can read them. A key that the committee could erase would need a job for each recall |

Each has an `open_bugs` test, as has the bound of 1,024 drivers that one retirement names. The test of withdrawals of archived uploads, which had come to have only a keyed table, now runs against that and against a finished draft.
