# A transfer that never ended, beside slow members and a liar

**Seen.** In `ledgerline-lab world --seed 123`, once the council rested between its blocks, a job on a healed network ran for 600 s. Its one chunk was summed about every eight seconds, and nobody was named.

**Cause.** Of seven senders, two had said that their lines were slow, and one dealt wrong shares. A plan left slow senders out while 2t+1 others answered. So just five spoke, no five agreed, and the attempt was inconclusive.
That clears the senders' strikes and marks, so that all are called on next time. But a rate is neither, so the same five were chosen again. The partition was asked to sum again each time, which could not help.
Any slow members and liars who together outnumber t had this effect, in a repair as in a job.

**Fix.** After an inconclusive transfer, its slow senders are waited for and listed until a new liar is named. They come last, so they deal only a fingerprint.
The bench remembers that, and not the task, since a leader gives an inconclusive errand up and begins another. `attacks/laggards.rs` has the test.

**Rejected.** Always listing slow senders is simpler, but every part of a repair would then wait for the narrowest line.

**Wrong guess.** The seed's `last-word` liar was blamed at first. It had been named and replaced before this job began; the other one, `wrong-transfer`, was the cause.
One of the two "slow" members had a line of 1,000 Mbit/s. It had taken three narrow receivers' queues for its own.
