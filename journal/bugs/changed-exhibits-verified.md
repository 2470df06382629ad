# `verify` accepted some changed exhibits

**How it showed.** Of 400 one-bit changes spread over an exhibit, 13 were accepted in one run and 36 in another. What was shown never differed, and the checker allowed just that. But the promise is that an exhibit cannot be altered,
and whoever cites one by its hash relies on it.

**Cause.** An exhibit holds a node's `Update` as it came, and was read as a follower reads one. That takes from it only what it needs:

| Bytes | Why they were idle | Now |
| --- | --- | --- |
| certificates between a term's first and last | the chain of hashes extends the last to them | all are checked |
| the update's height | it is a hint | it must be the last block's |
| a block at or under the snapshot's height, or a snapshot at height 0 | they are skipped as old news | every part must be read |
| a decree's pledges beyond a quorum | only enough are counted | each must be genuine, and `export` drops any that is not |
| the digit of the format | 3, 4 and 5 were all taken | it follows from the log's rules |
| the order of a map's keys | the decoder sorts them | the file must be what its value encodes to |

The report named only the first. The others came from reading the types, field by field.

**What is still free.** Releases up to rules 3 wrote their own format on a log of any earlier rules, so a 4 on a log of rules 2 may become a 5. That is the very file which the next release would have written. They also kept the node's height
where it had cut its update at 1 MB, so in such a file any greater height passes. And anybody can make *another* genuine exhibit of one answer from the public log, with more blocks or fewer.

**Options.** Leaving the middle certificates out would have cost no time, but needs a second layout, and old files must be checked anyway. Checking each by itself took `verify` from 11–21 ms to 13–69 ms on the 58 recorded exhibits.
So a term's certificates are checked in one batch, under random weights. On a busy machine the mean is then 24 ms against 18 before, and the slowest 38 against 22. Followers check two certificates a term, as before.

**Tests.** `network/exhibits.rs` changes a bit of every byte of a new exhibit, and of one from each earlier release, one of them under a decree. The checker no longer excuses a change that shows the same.
