# UL7. Folders of the first two releases were marked as whoever's they were found to be

**Status:** fixed for councillors. For other nodes no check of the folder is possible

**Found by.** The fix of OP9, which left it.

**How it showed.** Two nodes' `data` are swapped just before a later program first runs. Each marks the other's as its own, and computes with those shares.

**Fix.** A share of the council's key names its seat. An unmarked `data` that has another's is refused, like one with another's mark.

**What is left.** Two members of one committee that sit on no council have the same log, the same books, and stores with the same names. Their shares and keys are uniformly random, so the swapped folders are distributed just as the right ones are.
Only the committee together can tell, and it does for up to t members. In a committee of four a swap makes two.

**Test.** `councillors_whose_unmarked_data_was_swapped_…` in `network/upgrades/previous.rs`, on folders of both releases.

**Cost.** One small file is read for each term, until `data` has its mark.
