# Returning drivers

## The problem

Before each upload a device fetched all of its driver's earlier uploads: 0.7 kB each and 16 bytes a row, as a long-lived pool showed. After ten years of daily uploads that is 3 MB a visit.
And once batches are retired into [the archive](archive-fragments.md), no member has those papers at all.

## What a device keeps

| Option | Result |
| --- | --- |
| The tags in the clear | the file would say when its driver worked, to whoever has it without the key |
| Trust the file, since the log is final | a damaged file, or one from before every node was restored from a backup, would say "already saved" of trips that are not |
| Ask a member for the last upload again | one liar could force a whole recall, which is minutes of another's link. A page does this, since its answer has t+1 signatures |
| **Keep the encrypted tags, and check the last link against the log** | chosen for the command. It fetches the one record that a recall fetched before |

Withdrawals and losses are applied from the state at each visit, so a stale file holds nothing back. `load` keeps no files: it plays up to 100,000 drivers of a trial.

## Recalling from the archive

Testimony would have every member read the objects, 22 times the work. So one member reads, and the device checks the driver's running hash.

- **Where to begin.** A device that lacks one archived upload cannot work the running hash out from those that it has, since an upload that was erased before it was archived is hashed without its tags. So it keeps the last account that it saw, and recalls from there.
  That hash changes if an object is made again, so every second round begins from nothing.
- **A driver who joined in year 9** would have nine years of objects read for nothing. The account has the first position under each key, so the device begins there, and from the start only if that does not add up.
- **The plan had a member serve each driver once a day.** A recall that broke off would then cost a day, and a stranger could spend it. So the driver signs each request, and drivers take turns at a tenth of the link, an object at a time.
- **One member for the whole recall.** Changing members from page to page would get past a slow one at once, but one false page would spoil the whole, with nobody to blame. So each has twice the time that it needs, and the next begins afresh.
- **Small objects are read once for all drivers.** An object of a stripe or two costs the same whole. A trial with 100 such objects and 100 returning drivers would otherwise make 2.7 million calls, by calculation.

Not built: a list in the account of the objects that have the driver. It would spare a driver who uploads monthly 98% of the reading, and cost a daily one's account 90 bytes a year as a bitmap.
