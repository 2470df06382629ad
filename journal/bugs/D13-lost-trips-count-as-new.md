# D13. Trips that were lost and sent again counted as new

**Status:** partly fixed. It is left where the log has forgotten who uploaded.

**Found by.** Not on record.

**How it showed.** Under the default rules an analyst asked for three totals. Three of four members then lost their shares, a newcomer saved one trip, the groups gave the earlier batches up, and
their twenty drivers sent the same files again, as their guide tells them to. The same question then differed from the first by the newcomer's pay, distance and time, exactly. The guarantee had assumed this away.

**Cause.** It is [D5](D1-editions.md) by another way. A run was new by its position, unless its driver had withdrawn.

**Fix.** Nor is it new if its driver had an upload in a batch that the version lacks. Every member has those batches' records, and a later loss bars the version, so all find the same drivers.

**Test.** `a_newcomer_among_lost_trips_that_are_sent_again`, in `checks/prying/differences.py`.

**Cost.** Those drivers never count towards ten again. The log does not know who they are, so it may make an edition for them in which all is withheld.

**The second reader** checked that all members find the same drivers, through later losses and erasures.

**A partition that loses everything** forgets the records, since they may have gone with the shares. That was first taken for beyond repair, but the pseudonyms can be kept in the state instead.

| Tried | Result |
| --- | --- |
| a Bloom filter of all drivers, of 40 kB at most | it stopped the leak in the ledger's test, but failed the test that the state does not grow with 2,000 drivers |
| a hash of each driver, until there are over 1,024 (`uploaders.rs`) | kept. It takes 8 kB at most, as much again after a loss, and two bytes in a larger pool |

The leak needs every lost driver to send just the same trips, and nobody else to add to the cell, so it is small pools that are open to it.
The tests are `the_drivers_of_a_partition_that_has_lost_everything_are_never_new_again`, in `rules/forgetting.rs`, and `a_newcomer_after_a_partition_has_lost_everything`, which had been expected to fail.

**What is left.** Trips that are sent again count as new after a total loss in a pool of over 1,024 drivers, or if their driver last uploaded before rules 3. So do those that a decree with `--unpledged` dropped,
since no block that it keeps knows of them. `rules/forgetting.rs` has a test of that, which is expected to fail. Another has a pool of 1,028 drivers lose everything; with 968 it passes.
