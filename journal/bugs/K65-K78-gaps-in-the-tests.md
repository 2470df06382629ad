# K65 to K69, K71 to K76, K78. Tests that prove less than they seem to

**Status:** open

- K65: 35 slow tests are ignored and in no make target.
- K66: no one commit has passed all of `make check`, the hour and the planted bugs.
- K67, K68: the checker's soaks have no reviewers or version gap, wrong clocks, committees above 13, or two kinds of liar at once.
- K72: the forecast may be 2, 4 and 3 times its simulation, where it was 1.1, 1.6 and 1.3.
- K73: without the sync of a seat's folder, all eight seeds of `blackout` fail. Without that of the epoch keys' folder none does, nor any of 32 of `release-blackout` without that of the records. Other syncs may cover both by now.
- K74: the test of a restarted member retries until a baton is handed over.
- K75: several fixes have no test on processes.
- K76: clients' calls are not fuzzed. Entries now are (`ledger/tests/rules/walk.rs`), and so are the council's links (`council/src/hostile.rs`).
- K78: the wheel and the container have never been built.

None of these has been mended.
