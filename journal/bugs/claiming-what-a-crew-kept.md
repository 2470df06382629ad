# Liars who claim what a crew has kept

**Seen.** First on paper, and then in the simulator, with a liar that was written for it: `world --scenario uneven-jobs --liar pretender --committee 7 --kbit 50000 --trips 1000`.
In two seeds of four a median never ended. Ten minutes went by in some ninety failed attempts, and nobody was named. Nothing was wrong or opened.

**Cause.** What a crew keeps for the next round has 2t+1 holders, so with one liar among them too few honest ones. An ordinary attempt goes on from it only if all who answer hold it, *less as many as are excused*.
One liar misses a roll call, and so is excused. It then claims the columns, and the one honest member without them is spared in its place. Every crew now needs a liar, who stalls.
Doubts did not help, since they choose among rivals and there was none. Excuses are withdrawn when a total lacks holders, but a member heeds that only once it has summed its chunks.

**Mended.** Once a chunk's attempts have twice come to nothing for inputs that some lacked, its conductor spares nobody: the columns are worked out again unless all hold them. The two stalled jobs then took 14 and 20 s.
The other two seeds went as before, byte for byte.

Withdrawing the job's excuses would have done too. But then a slow member has every chunk that it missed summed again, and inputs are often lacking for a moment with no liar about.
