# D13. Trips that were lost and sent again counted as new

**Status:** partly fixed. No fix is possible for a partition that has lost its records too, short of never counting its drivers again.

**Found by.** Not on record.

**How it showed.** Under the default rules an analyst asked for three totals. Three of four members then lost their shares, a newcomer saved one trip, the groups gave the earlier batches up, and
their twenty drivers sent the same files again, as their guide tells them to. The same question then differed from the first by the newcomer's pay, distance and time, exactly. The guarantee had assumed this away.

**Cause.** It is [D5](D1-editions.md) by another way. A run was new by its position, unless its driver had withdrawn.

**Fix.** Nor is it new if its driver had an upload in a batch that the version lacks. Every member has those batches' records, and a later loss bars the version, so all find the same drivers.

**Test.** `a_newcomer_among_lost_trips_that_are_sent_again`, in `checks/prying/differences.py`.

**Cost.** Those drivers never count towards ten again. The log does not know who they are, so it may make an edition for them in which all is withheld.

**The second reader** checked that all members find the same drivers, through later losses and erasures.

**What is left.** A partition that loses every batch forgets the records, since they may have gone with the shares. A file that is sent again is then, to all that the nodes have, a newcomer's first upload.
So any rule that lets newcomers there count lets it count too. The one sound rule is that no driver of that range is ever new again, and in a pool of one partition that ends all answers.
It leaks only if nobody else adds to the cell between the two answers. `a_newcomer_after_a_partition_has_lost_everything`, in `checks/prying/remains.py`, is expected to fail.
