# Starting from the last answer

## The problem

A median from a summary sends little, and waits for hops. We traced one step by step, on home links with 7 members, 168,000 trips in 512 cities and nothing outside the summary. Of its 6.8 s,
the client and the log took 0.9, the first round 3.5, and each of the other two 1.2. Those two took 19 steps at the home, 5 for the transfer, one for the lookup, and three roll calls of two hops.
Trips outside the summary add about ten steps to each.

## What we chose

The first round also counts each of 69 cents around the last answer to the same question. If every published cell's quantile is among those, the job ends there. Otherwise it goes on as before, having spent
one more go at the home. So a guess changes no answer, and a wrong one costs about a second.

| Same trace, dev build on a busy machine | Wait, s | MB a member | Masks made afterwards, MB |
| --- | --- | --- | --- |
| three rounds (two runs) | 6.99, 6.77 | 3.3 | 10.3 |
| a hit (two runs) | 4.72 at most | 3.5 | 5.0 |

A trip outside the summary takes nine products for the window, against three for the whole descent, and a transfer has twice the elements. So a scan never guesses.

## How often it hits

We took 41 million synthetic trips in 512 uneven cities, added drivers in steps, and counted the steps after which some city's median had left its window. The window here had five blocks.

| Pool | Drivers added | Steps with a miss | Largest move, cents |
| --- | --- | --- | --- |
| 1.25 million trips | 15 | 2 of 20 | 75 |
| 1.25 million | 150 | 6 of 20 | 104 |
| 20 to 40 million | 50,000, an hour's | 0 of 20 | 27 |
| 40 million | 1,000 | 0 of 20 | 7 |

At full size three blocks are enough, and each further one costs two products a trip and 5,600 elements a transfer. A small pool's smallest cities have some 300 trips, and one driver moves them.
A miss in over one job in 20 would *raise* the p95. So a guess is used only while the pool has changed by at most (rows a city)³ / 2²⁶ rows, and a sixteenth. That is 217 rows at 1.25 million, and 2.5 million at 40.
The cube is fitted to those four lines and to nothing else. Real drivers' lifetime exports are longer than synthetic ones, and may miss more.

## Other choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| Who has the guess? | The state keeps the last outputs of eight questions. Clients and requests are unchanged, so the page gains too | The client could put it in its request. That takes a fetch of old records first, a new format, and the logic twice. It would also serve other wordings of a question |
| What does a miss do? | It opens the leading digit in the same attempt | Beginning again, as a clamped quotient does, would cost a whole round. Going on with only the cells that missed needs a second kind of progress |
| What of the parts that a miss has opened? | They are in its milestone, so the public knows all that the home does | Opening only whether any cell missed takes six more steps in every hit |
| Two goes, or three? | Three, of two masks each | Two take ten masks a cell, and would gain about 0.2 s (calculated) |

Members must make the same plan whenever they take a job up. So an entry is neither added, replaced nor evicted while a job with its question has begun.

## Wrong guesses

- We first compared a trip with each edge of the window in two gates, by squaring the sum of two bits. But tiers share their stored digits, so on a trip above $100 an hour several of the middle digit's bits can be set.
  A test against the summary's totals found it. Only the last edge is now a comparison, with a true product, and the blocks are equalities.
- The first test of the windows' edges passed while it moved another city's guess.

## Hops that we left

| Idea | Gain, calculated | Why not |
| --- | --- | --- |
| tickets fetched an attempt ahead | one hop an attempt, so 3 of about 90 in a hit | Members already answer the first coordinator unasked. The rest needs plans that wait for inputs |
| a masked opening before the proof | 2 hops a go | It would be safe, since the sum is uniform whatever is under it, but "nothing is opened before its proof" would have an exception |
| the last two digits in one round, with no guess | a round | 135,000 elements from each partition |

## Beside it

- **A regression waited 0.16 s for five masks,** which were too few to be worth a shelf of the stock. A shelf of 16 now serves those. In the same runs it took 1.77 to 1.87 s, for 2.04 and 2.11.
- **A home is chosen among partitions that are in no handoff.** One committee cannot show what that gains, and it has not been timed.
