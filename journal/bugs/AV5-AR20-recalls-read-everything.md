# AV5, AR20. Returning drivers' uploads crawled, and then stopped

**Status:** fixed

**Found by.** A test of the archive, which saw a load of 650 drivers save nothing for minutes beside 87 objects.

**How it showed again.** Four real nodes on loopback, with epochs of 60 s and 41 objects, on three cores of a busy machine. A load of 600 drivers who each had an upload in an early object and one in a late one had nothing acknowledged in 240 s.
With one upload each it took 39 s, which is why a first try missed it.

**Cause.** Four things, of which each made the next worse.

1. A member read a stripe of every object after a driver's first, and went on beyond its last. Each is charged at a tenth of the link, 0.1 s on loopback.
2. It kept what it had read for the next driver only if the object had two stripes at most. Those had three.
3. `load` had up to 768 drivers ask at once. They then waited longer for a turn than the 12 s after which a member answers with nothing.
4. A device threw away all that it had read at such an answer, and at every handoff. So once a recall took longer than an epoch, none ended.

**Fix.** The directory says [which objects have a driver](../finding-a-drivers-objects.md). Every stripe is kept for the drivers beside it, in 16 MB. Sixteen of a device's drivers recall at once.
And the driver keeps what it has found, so any member of any committee goes on from there. If the whole does not then add up, either may have lied, and that member reads all again itself.

On the same folders, whose objects have no list, that load then took 31 s. One such driver still took 5.8 s, for 6.3 before, since only new objects are listed.
On a new network of 13 objects, a driver's five retired trips were known again in 0.09 s, and those of 746 drivers in 1.4 s. Each is one run.

**Tests.** `a_recall_reads_only_the_objects_that_have_its_driver_and_goes_on_from_where_it_was_cut_off`, in `network/bereft.rs`, never has two of the three objects within reach at once, so it waits for no time. `archive/directory.rs` and `archive/access.rs` have the parts.

**Cost.** A directory grows by about 14 bytes a driver, and 90 more for each year in which that uploads. A member keeps 8 MB more.
