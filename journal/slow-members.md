# Slow members

## The problem

Every step of an attempt waits for the whole crew. Three of ten members who kept pausing made a scan take 41 to 50 s, where the same three made it 20 by stopping for good, and calm took 13 ([SC2](bugs/SC2-pausing-members.md)).
At full size the typical committee had a member that lost 23 to 41% of its time. The aim was that t slow members cost no more than t dead ones, and that two among 22 cost a job half its calm wait at most.

`world --scenario slow-members` was written first. Its cells below are virtual seconds among ten, with three slow, 6,000 trips and lines of 50 Mbit/s. Each is one seed, and every answer was checked.
In calm a median, a regression and a scan take 3.8, 2.5 and 14.6 s. *Onset* is the scan in whose second round the slowness begins.

| The three | Onset, before | After | Later jobs, before | After |
| --- | --- | --- | --- | --- |
| stop for good | 23.6 | 22.3 | 3.4, 2.5, 14.3 | 3.4, 2.4, 14.3 |
| pause 2.2 s, and run 0.5 | **65.9** | 20.7 | **20.9**, 5.9, 17.7 | 3.9, 2.5, 15.1 |
| lose a third, and pause for 1 to 5 s | 30.4 | 19.5 | 6.6, 5.5, **39.6** | 4.2, 2.5, 15.6 |
| pause 0.7 s, and run 1.3 | 21.1 | 20.1 | **14.5**, 8.1, 26.9 | 3.8, 2.5, 15.5 |
| pause 3 s, and run 9 | 23.9 | 20.4 | 7.2, 2.5, 24.9 | 6.6, 2.5, 15.1 |
| lose a third, in slices of 50 ms | 15.9 | 15.7 | 4.6, 3.0, 16.7 | 4.6, 3.1, 17.7 |
| compute 40 times as long | 26.4 | 23.4 | 5.2, 3.8, 26.4 | 4.0, 2.7, 20.1 |
| have 10 Mbit/s | 33.9 | 27.2 | 3.5, 2.4, 15.3 | 3.5, 2.4, 15.2 |
| have lines that are down for 2.2 s in 4.2 | not run | 22.7 | not run | 4.2, 2.5, 15.6 |

"After" includes the fallback for one chunk, and its rows are from three builds along the way. With nobody slow, no job's time moved by more than 0.3 s, nor its bytes by 1%.

## Why the old rules failed

We had expected a missing rule. A trace of every coordinator's opinions showed that the rules were there, and hardly ever applied.

- **Marks are counted in timeouts, and bulk stretches those 4 to 8 times,** for some 15 s, in calm too. A member that doubled a scan's time stood at 1 or 2, and the bar is 3.
- **The detector took a pause for a long round trip.** After one of 2.2 s it gave that member 6.6 s. So each pause bought the next one more patience.
- **A member never thinks itself a laggard,** so it keeps its turns, and is first in the crews of those.

## The choice: a member's own word

| Who judges | For | Against |
| --- | --- | --- |
| each fellow, by marks, with a lower bar | no new message | they differ, the member does not know, and it must be in crews to be judged or to recover |
| each fellow, by probes | no liar has a say | misses pauses under 0.8 s, and nearly all in an idle network. Not built |
| **the member itself** | sees every pause, before any job. All agree, itself included. It lapses with the cause | a liar can keep quiet, so marks and strikes must stay |

A line's rate was already told so. A node now keeps two moving averages over 30 s: how late a timer of 200 ms wakes it, and for how long the messages of over t members wait for one of its jobs' workers.
A job's 1.2 s without a byte from any fellow counts as a pause. It is *slow* if it has twice the pauses of half its committee and 3.2% at least, or three times the backlog and 10%, and is among the t worst.
On real processes in calm the backlog stood at 3 to 5%. Liars can make only themselves slow, or push an honest slow member out of the t worst, which is no more than staying away does.

## Each change by itself

Among ten, with three who pause for 2.2 s and run for 0.5. Each row leaves one change out of the same build.

| | Onset; its MB | Later jobs; their MB |
| --- | --- | --- |
| all | 20.7; 429 | 3.9, 2.5, 15.1; 346 |
| none, but for the fallback by chunk | 87.1; 763 | 11.4, 3.5, 26.2; 398 |
| without: a known pauser's silence of 0.8 s ends an attempt, and no chunk's roll call waits for it | 25.8; 445 | 5.5, 3.1, 16.1; 350 |
| without: all t slow members are excused | 21.7; 502 | 3.8, 2.5, 17.1; 467 |
| without: a roll call waits less for a pauser or a spare sender | 21.6; 429 | 4.9, 2.5, 15.0; 347 |

The backlog's word took the later jobs beside slow processors from 5.0, 3.5 and 26.8 s to 4.0, 2.7 and 20.1. Counting outages took the onset beside dropping lines from 45.3 s to 20.5, among seven, together with all else.
Giving a very slow member up in any step took one long attempt from 9.7 timeouts to under 3. A slow coordinator that ends its own attempt saves the healthy one attempt, and was not timed.

## Earning the way back

A word lapses by itself, in a minute or two. A backlog's ages only slowly between jobs, since nothing else shows it.

Strikes and marks never lapsed. Now a member is forgiven once its shares have come promptly in the last openings of 128 attempts. Nobody waits for a follower there, so the trial is free, and one that says nothing never serves it.
Each term is four times the last. With a first term of 32, liars who stall in one step of 20 came back within the six jobs of `attacks/laggards.rs`, and made the last two 2.6 and 5.0 times as long, for 1.0.
**That cost is still there, only rarer:** a liar that serves its terms gets a new first job after 128 attempts, 512 more, 2,048 more and so on.

## What was tried, and dropped

| Idea | What happened |
| --- | --- |
| Throw away kept columns for a member that loses a fifth of its time | a third round beside such members takes 1.5 times as long, and repeating it twice that. The onset went from 21.1 s to 26.9. The bar is now 45% |
| Give up once half an attempt is lost to slow members | it threw away chunks that were nearly done: 27.1 s for 20.1 |
| Put those with three times the others' marks, however few, last for a crew | nothing beside slow processors (26.8 s for 26.4), since they keep their turns and the marks are noisy. Liars who are always a little late lasted longer |
| Answer a caller that has been passed over half a timeout late, against rival plans | liars get the honest passed over. With this on, a first job beside grudgers took 13.8 times the honest one, for 5.6. A passed-over member's own successes soon clear its marks anyway |
| Take two thirds of the fellows being given up on for an outage | the detector is too patient beside bulk, and the word came after 20 s |

**One change was wrong, and a test on real processes found it** ([TS1](bugs/TS1-a-needed-pauser.md)). A pauser's silence ended an attempt whenever 2t+1 others seemed reliable, though they might lack the shares.

## On real processes

`bench home --hard --committee 10 --rows 40000 --cities 128 --seed 11 --measure slow`, on a busy machine, had two members lose a third of their time and pause for 1 to 4 s.
A median, a windowed one, the median driver and a regression took 0.95, 0.99, 1.15 and 1.41 times their calm waits. Receipts took 1.1 s either way. [The hard benchmark](hard-bench.md) has 22.
In the simulator, among 22 with two such members, the onset took 1.4 times the calm scan, and the later jobs 1.8, 1.0 and 1.03 times.

## What still stands in the way

- **A first pause is a surprise.** A job bears it for up to 3 s, which doubles a median of 3.8 s. That is the 6.6 and the 1.8 above. A word is forgotten after about a minute, so rarer pauses are all first ones.
- **A member that turns slow in a later round costs what a dead one does,** 1.4 to 1.5 times the scan, since only its crews hold the earlier rounds. A line that turns narrow costs 1.9 times, since its rate is told only after some seconds.
- **A slow processor is tried again** whenever its backlog has been forgotten, and then keeps its chunks to the end of the job: 20.1 s for 14.9.
- **Timeouts stay stretched after bulk,** so each wait of half a timeout at a roll call is then 2 to 4 s.
- **Stallers tell nobody.** See [K74](bugs/K74-stallers-slow-a-first-job.md).
