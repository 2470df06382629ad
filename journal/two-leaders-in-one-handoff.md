# Two leaders in one handoff

On an overloaded machine, a handoff between committees of 13 twice moved 40 elements for each one stored, where 22 are allowed.
The logs showed two leaders making new sharings.

## Finding it

One core for all 26 nodes was not enough to show it (21.1 and 21.2), nor were slow processors in the simulator. A 4.5 s pause of
the leader as it began its first part was, at a load of 300 to 480: 50.5 and 49.4. A log of each decision showed three ways to a second leader.

1. **A missed probe.** It cost the leader the floor at once, at every member that happened to look. Ranks settle only calls that
   cross: a leader looks at them before its first part, and again only when a load has arrived. By then the window has started
   every errand of a small handoff, so both carry everything.
2. **The word that a convoy has ended overtook its last block.** A member then still lacked everything, and nobody had the floor.
   It was seen once, and the block came before any part had begun.
3. **Members that were too slow for the first call never heard of the leader.** Both gave way by rank.

The first guesses, the new ranks and waits in true time, were wrong: the first failure is older than both.

## What was chosen

A leader now keeps the floor until the detector has missed it for 5 s, so a dead one is replaced that much later. The word of a
convoy's end names the last re-sharing, and counts only for a member that has seen it. A liar gains nothing by either, since it could
always answer probes and keep that word back. With the same pause, two runs then moved 21.1 and 21.3, though at a load of 70 to 125.

Looking at the ranks before every part was not built. It would stop a second convoy sooner, but would let a liar void a whole window
with one call. So a leader that stalls for longer and comes back still doubles up to four errands, and so can the third way.

## Asking, in place of guessing

Those rules inferred who leads from calls that happened to have arrived, and each gap in that needed another. Now a member asks, as in Ricart and Agrawala's mutual exclusion, and all three ways are closed by the answer:
a leader objects, so does one whose last entry the caller has not seen, and a member that was too slow to hear anything must still ask. A test runs every interleaving of two claims.

That did away with the word of a convoy's end, the flag that a convoy goes on, giving way in the middle of one, marks on the bench, and a second copy of the waiting for derived batches. Three clocks for each rival became one debt.
A claim costs a round trip, and nothing if only one member lacks batches.

| Not chosen | Why |
| --- | --- |
| members join one leader at a time | quorums would exclude a second leader outright, but liars could keep one honest member bound at all times, and an honest leader needs all 2t+1 |
| each member leads for its own share of the loads | nobody waits, but 22 parts are under way even on the narrowest lines, and a large batch goes a part at a time |
| the log names the leader | one more thing that can stall a rescue |

A leader that is out of reach for over 5 s is still replaced, since it cannot be told from a dead one. If it comes back, both carry until one finds a load of its own in the log, which takes an entry or two.
A liar's debt is forgiven once the member lacks nothing, where a mark on the bench stayed. A careful liar never earned one.
