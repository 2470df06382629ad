# What the archive could lose, leak or wait for

[Retirement](retirement.md) worked when nothing went wrong twice. Its known issues listed the ways in which it lost trips that still existed somewhere, kept keys that it should have
erased, or waited for ever. Each had to go before the archive could be the default. `ledgerline-lab world --scenario archive-rescues` has a seed for most of them.

## A table that is lost before the shares are

A retirement destroys nothing until the next Release, and a lost table blocks that Release. So the groups would sign away trips that every member still had on disk.

| Option | Why, or why not |
| --- | --- |
| Make the table again from the shares, as a lost pack is | rows and ciphertext give the keystream, and not the keys |
| Move the boundary only at the next Seat | no way back is needed, but every row waits one more epoch, and a loss between Seat and Release is the same loss |
| Let the index keep the retired batches until Release | intake, jobs and audits all take its start for the boundary |
| **Move the boundary back** | chosen. The state keeps what one committee's retirements took out, until its Release |

The log stops following who holds retired batches, so it cannot know that the shares are there. It takes every member to lack them, and the ordinary audit claims them back. Three things had to be added:

- **The table must outlive the undoing.** Its holders may only be away, and the shares may be gone, as after a forced retirement. So no table is forgotten while it is all that is left of some batch. That
  mends an older fault too: a storm that took a committee away for a while could make the log forget its unretired objects.
- **A seat builds its new index aside.** One that was emptied in place would have shown an audit and the intake half a history.
- **A new tenure begins,** since running jobs cut their rows again for nothing less.

After a decree the boundary stays, for the old committee may have erased the shares in dropped blocks.

## Lost shares beside a spoilt object

The first version made nothing good while any object was spoilt, and spoilt nothing while any shares were lost. So one unreadable object and one lost batch, in either order, cost that batch.
Now only an object that is itself all that is left cannot be spoilt, and one that was merely unreadable is tried again if its shares go. We had missed that lost shares also hold up every handoff, in which nothing is drafted.
So the object that they wait for is made again once the next committee sits.

## Recalling past a gap

After `exclude --unreadable`, members went on trying to read the object, and devices demanded a running hash that covers it. No driver with an upload in it could send or withdraw again.

| Option | Why, or why not |
| --- | --- |
| The next table has hashes without it, as first planned | every member would read the whole archive |
| Each listing has the hash before it | that proves what follows the gap, and nothing before it |
| The device reads the objects itself | a page cannot |
| **t+1 members find the same** | chosen. Only a driver with a gap pays, t+1 times the reading, and once for each device, since it then has a checkpoint |

A page hears members through a gateway, which could have made up t+1 equal answers, so answers are now signed. Each also says how far it has read. With only a flag for the end, t liars and one member
with an older table could have cut a recall short.

## Withdrawals that erased no key

A key goes only with all its uploads. A withdrawal that came late, or was cut by a modified client, left its trips readable for good.

| Option | Why, or why not |
| --- | --- |
| A key for each upload | the table would grow with the uploads |
| Encrypt the rest again | it would have to be restored, in every object of a long history |
| A one-way chain of keys | a restore would take a permutation for each earlier upload, one after another |
| **The log takes no part of a key** | chosen. It widens a withdrawal to its first key's start, and refuses one that ends before the last keyed upload |

It cannot widen the end: those trips were saved after the driver signed. Devices sign again, and a page that resumes an old withdrawal says why it cannot. Keys that were given out just before a
withdrawal could also be logged just after it. A withdrawal now spends the next table's number, which replaced a count of withdrawals that only members had checked.

## Drivers whose batches were given up

Their later trips may be the lost ones, so they must not count towards the ten. Only the records said who they were, and those end at the boundary. A flag in the directory would cost each job a look-up for each driver.
So the retirement names them, up to 1,024. Beyond that, two answers differ by a newcomer only if all of them send just what they lost, which is [the argument](bugs/D13-lost-trips-count-as-new.md) for large pools too. It was wrong, and rules 5 name 65,536.

## Waits that had no end

- **An erasure** waited for the confirmed summary. Erasing without it would show the trips to the next committee, so the summary has to go, and it takes weeks to make again. It gets half a week and four handoffs, so that an outage does not cost it.
- **A Release** waited for a summary that t liars and one honest member were said to hold. A petition would have been one more resolution for data that can be made again. It now goes on after three more committees have failed.
- **Uploads without trips** counted towards no row group, so 700,000 would have overfilled an object. They now end a row group and an object as rows do.
- **Heirs** could salvage only a table that retired batches stood on. They now do so for any confirmed one, which covers a partition's first retirement.

## Not solved

Heirs cannot recover an object that the log never confirmed, or one of a partition that has split since. The first needs the uploads' papers, which objects lack, and the second a table put together from two halves.

## The sweep

`--scenario retirement` had stalled at seeds 3, 8, 9 and 19 on an earlier build. Before any of these changes all twenty passed, so we could not see the cause again. A seed takes 35 s of a core, which is why `make test` has one, and `make check-slow` the rest.
The simulator has no decrees, so those are tried on real processes, at six stages.

**Beside a liar, 11 of 40 seeds failed** (eight kinds, five seeds each). None lost a trip. Each waited over ten minutes for the summary, without which nothing is retired or erased, and a generation has over twenty pages. These are single runs, in virtual time.

| Cause | A page took | Mend | Then |
| --- | --- | --- | --- |
| each page decrypted the withdrawn rows again | 9.7 s | an update decrypts once | the seed passed |
| a member without shares was waited for, at the sealing's roll call and for its signature | 14 s | it answers at once that it has nothing, and only those on the roll are asked to sign | 1 s |
| a coordinator kept its sealing from the log | 33 s, in its turns | it is marked as wasting its turns, and others seal beside it | 0.2 s, and now and then 20 s |
| a member on the roll did not sign | 5 s | it is remembered for two minutes, and gets a glance | the five seeds passed |

The first three came in one build, so their gains were not timed apart.
We thought of letting any member post a sealing. But a liar could then keep an honest coordinator's place on disk pledged for ever.

## Found by reading

- Signatures for `--unreadable` never lapsed, so one last group could have given up sound trips months later. They now count for three days.
- A forced retirement waits for no job. One that came while a job fetched its retired rows would have left the batches between the two boundaries out of both cuts. The job now cuts again. No test has that order of events.
