# C8. Nodes that never answer hide the ones that do

**Status:** fixed

**Found by.** The review of the council at db05a7c.

**How it showed.** One group listed 1,000 nodes at a silent port. With all five real nodes up, `status` timed out five times of five.

**Cause.** A follower tries the whole roster in a random order, two at a time, with a patience that doubles.

**Fix.** The groups take turns (`client/src/follower/turns.rs`). A round of calls has one node of each, the one that has waited longest, and at first
those that are present. Clients, nodes and the export of an answer all search so.

**Test.** `silent_roster::a_groups_silent_nodes_do_not_hide_the_others`.

**Cost.** Followers spread evenly over the groups, not the nodes, so the nodes of a small group serve more. A silent node that is called still costs three seconds
or more. If only one node of a large group is up, and none of the others', it takes longer to find.

**Second reader.** Looked, by reading, for a node that is never called, and for memory without bound. Found neither.
