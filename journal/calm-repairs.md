# Calm repairs

**The problem.** At full size rescues crawled and top-ups stalled. Tests on one machine, with a home link for each node, then repeated both with nobody lying, and lost trips behind them: see [LM1 to LM4](bugs/LM1-LM4-slowness-taken-for-lying.md).
Each defence against liars answered a pause with more load, and the load made more pauses.

The figures below are from the simulator's `disturbed-repair`: 22 seats on 50 Mbit/s and 60 ms, two of them on a third of that, and three batches of 2,000 trips. Each run repairs them in calm, which takes 9 to 12 s and about 300 MB in all, and then amid a fault.
A cell has the second repair's bytes over the first's, and its seconds until all who are left hold everything. There is one run of each.

| Fault | Before | A method for each load, and the new rules for passing over | And waiting for dropouts |
| --- | --- | --- | --- |
| A holder is paused as it begins | 9.9, 38 s | 1.43, 18 s | 1.42, 18 s |
| It is paused for 15 s amid it | 21.4, 78 s | 2.06, 26 s | 1.43, 26 s |
| It restarts | 7.7, 36 s | 1.74, 13 s | 1.42, 11 s |
| A pause, and three members vanish | 12.5, 111 s | 2.42, 53 s | 1.84, 78 s |
| A rescue, and a holder restarts | 7.2, 33 s | 1.80, 18 s | 1.82, 19 s |
| Five members pause by turns | 4.6, 96 s | 1.97, 41 s | 1.97, 41 s |

The last column also has a longer patience for whole parts, and takes a broken link for a missed part. The changes within a column were not measured apart.

## Who may pass a holder over

Pleas and stand-ins were to be deleted. They could not be, and this is why. A leader says that a holder takes no part, and the holder says that it was left out. One of the two lies, or their link is broken, and nothing that either says tells which.

| Option | Why not, or why |
| --- | --- |
| Log each load with whichever 2t+1 have it, under leaders by turns | Former sharings would keep the data. But a liar could in each turn leave a batch with t+1 honest holders, and stall every job. Those that it dropped would also use up their room, and resign |
| Sign if the signers outnumber the holders | Liars say that they lack a batch, and count as a gain. t of them buy the dropping of t-1 honest holders |
| Take each leader's word now and then | A ration for each batch lets a liar thin one after another for a whole epoch. A ration by time keeps an honest member waiting for as long |
| The holder that objects must lead | If its load misses the first leader, the question is the same again |
| A few referees for each holder | All three of some holder's are liars in about three committees of ten |
| Try the holder with a small load | It takes part in the small ones |
| **Keep the third party, make it rare, and have it wait its turn** | chosen |

These were all turned down by argument. What makes a stand-in rare:

- **Silence counts from when the load set out.** It used to count only at the signing. A liar gains little: it could always stage loads beforehand, and have them signed during a restart. Receivers probe the holders at each part, or they would not have noticed.
- **Short batches need no excuse.** The first form of this was wrong, as a reading showed before it ran against a liar. With one honest member lacking a batch, liars can call it short, give it to that member and drop another, just before each honest top-up is logged, and for ever.
  Remembering the sharings that were signed so does not help, since a harmless re-sharing gives the batch a new name. But every such swap leaves a former sharing, until all the honest hold one together. So the excuse holds only for batches that have none.
- **t+1 pleas are enough.** Each signer used to need its own failure, which took at least 2t+1 leaders. With a holder whose disk is full, 22 seats now carry the load eight times in 55 s, one after another.

The first form had only the t+1 pleas, and not a member's own. A network test then hung. Its leader had restarted and forgotten the pleas, while its fellows remembered, signed, and so saw no cause to stand in.

## The method

One sender with wrong shares now costs each load a cheap try before it is dealt. Each second try used to count as a pass against its leader, who would soon have met pauses of a minute. So a dearer try in the same lane counts with the first.
A liar can have three tries for one that way, of which the last was always most of the price.

A transfer with no sender to spare would wait for a staller at every load. So it is a rescue from the start if known laggards are needed to make up the number. A rescue through kings sent 7% more than a transfer here.

## Waiting

An attempt gives a silent member up after one timeout of 6 s, and is made again without it. If that member then comes back, the part has been carried three times. So where the batches have holders enough, the roll call waits 18 s for whoever has dropped out.
That is why three deaths take longer in the last column. A short batch never waits.

With 30 s for a part, one stall and one retry ran the time out, and the load's three finished parts were thrown away with it.

## What is left

- A holder that misses the last parts of a load, or is away for longer than the wait, has to be topped up itself. That is twice the bytes of the loads that were under way, and up to thrice if an attempt failed too.
- A member with a full disk looks like a liar until it stands aside. It could say that it may be passed over, which would take a new call.
- A leader that brings no part for 35 s is still joined by another, if others lack the batches. The junior then starts no more loads, but both finish what they have begun.
- A member whose line has just narrowed is in crews until it has measured that. With two at 3.3 Mbit/s and the rest at 10, a rescue of 4,000 trips took 54 s.
