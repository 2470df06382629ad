# H2, W2a. One driver who uploads weekly makes a standard question hang

**Status:** open

**How it showed.** A median of drivers' monthly rates over 41 trips took 3 s. With one driver's 32 trips in 32 uploads it never ended, and a node had 2.8 GB.

**Cause.** `ChunkLimit::runs_of_one` lets one driver have as many runs in a chunk as there are cities, whatever the budget. The messages then pass 64 MB,
`Endpoint::send` drops them in silence, and the attempt is tried for ever.

**Fix.** None has been tried. Close a driver in several chunks, and end a job whose message is too long.

**Test.** `engine/src/tests.rs`, in `open_bugs`.
