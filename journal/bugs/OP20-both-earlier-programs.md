# OP20. With both earlier programs kept, a new node cannot join a network of the first release

**Status:** open

**Found by.** A test of upgrades, which installed the second release's package and then this one before any switch.

**How it showed.** A restored folder got format 6. The second release ran it alone, and the first refused it. It joined once the network had switched.

**Cause.** `node join` gives a folder the format of the latest earlier program that is kept. It cannot speak to the network to ask which that runs.

**Not built.** With the earliest format, the second release would run the first for ever on a network that has gone on to rules 2, which is the commoner case. Trying each kept program's `status` is left.

**Test.** An expected failure in `network/upgrades/previous.rs`.
