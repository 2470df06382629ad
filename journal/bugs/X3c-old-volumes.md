# X3c. One lost record of an old volume left the others unprovable

**Status:** partly fixed

**Found by.** The design of [amendments](../lost-records.md), which left it out.

**How it showed.** With one record destroyed at every keeper of an old volume, no node that had restarted could prove any of its 512.

**Cause.** A path needs every other leaf, and only recent volumes could be amended.

**Fix.** Under rules 3 the first of an old volume's committees may amend it too.

Just allowing that would lose data. Every node has a recent volume, but a new committee must fetch an old one, and would blank all of it if its last keepers were away for a grace period.
So for an old volume a member is stalled only if each of its gaps begins at damage in its own file.

**What failed.** At first the test lost the whole volume. A search that had begun before the amendment went on by the old roots, and so set the amended book aside at every keeper. Each look now reads the state afresh.

**What is left.** A committee that is replaced before it has amended, since its successor cannot fetch beyond the hole. And copies that are all cut short between two records, which look like unfinished fetches.

The rest of X3 stands. A batch with neither record nor shares stops its partition until the groups give it up. To save beside it, members would need the sequence numbers that only it has, and a second upload under one of those would count twice if the batch came back. That is an argument, and nothing was built.

**Test.** `a_record_that_all_keepers_of_an_old_volume_have_lost_costs_no_other_and_one_that_is_away_is_waited_for` in `network/volumes.rs`.

**Cost.** A member looks at the gaps of its old volumes every two seconds, in memory.
