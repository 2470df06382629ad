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

**Large pools, under rules 5.** That reasoning was wrong. The difference is taken in one cell, and a city of twelve drivers is as open to it in a large pool as in a small one.
The same limit held when a retired object was given up, and a retirement named only 1,024 drivers of given-up batches (AR14).

| Weighed | Verdict |
| --- | --- |
| A Bloom filter again, of a fixed 16 kB, once the list overflows (`Sketch`) | Kept. It had been dropped for a test's bound on the state, but a constant does not grow. It misses nobody, so it errs only towards withholding |
| Nobody in the lost range is ever new | Costs no state, and little among 32 partitions. But a pool of one partition would never answer again |
| Only a driver's first upload after the loss is old | Drivers send their files again one by one |
| A trip is new if it began after the loss | Exact. But which cells are withheld would depend on trips' dates, against the guarantee's first line |
| A retirement that is full marks the filter | Jobs that are running would see drivers turn old, each member at another moment. So it may name 65,536, half of the longest entry |

The tests are `uploads_that_a_large_pool_has_lost_are_not_new_when_they_are_sent_again_and_newcomers_are` and the one after it, and the last two of `rules/derived/retirements.rs`. Three had been expected to fail.
The test of the state's size now allows for the filter.

It costs 16 kB of state in a pool of over 1,024 drivers with editions, and as much again after such a loss. A newcomer to the lost range is then taken for an earlier driver with a chance of 1 − exp(−n / 131,072) among n drivers:
by that formula 4% among 5,000, and 53% among 100,000. Each driver that a retirement names takes 16 bytes for good.

**What is left,** with two tests in `rules/forgetting.rs` that are expected to fail.

- Drivers of whom earlier rules kept no trace: those who last uploaded before rules 3, or before rules 5 in a pool that was large by then. Members could tell the log of them from their records, by a new entry. That was not built.
- Those beyond 65,536 in one retirement.
- Uploads that a decree with `--unpledged` dropped. No rule of the log can mend that: `a_decree_leaves_the_same_state_whatever_it_has_dropped` shows that the state is the same whether one driver's was dropped or 61.
  If any number of later uploads ever makes an edition, then all but one of them may have been dropped and sent again. Only trips' dates could tell, as above.
