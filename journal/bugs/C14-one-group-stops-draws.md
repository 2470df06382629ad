# C14. One group of five can stop all draws in a network that has shrunk

**Status:** open

**How it showed.** Four groups had slowly gone from 120 nodes to 40, under ten partitions. The fifth answered one muster with 50 nodes and fell silent. No draw followed in twenty epochs.

**Cause.** `State::seatable` counts a group up to its cap in every partition, and partitions never merge. The quorum falls only at a draw that is made.

**Fix.** None has been tried. The turnout could count a group for no more than its cap's part of what the others bring. Until then a majority can sign `accept-turnout`.

**Test.** `ledger/tests/rules/minorities.rs`, in `open_bugs`.
