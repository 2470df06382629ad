# Stallers

**The problem.** A staller answers every roll call and then says nothing, which proves nothing. The target is that t of them
slow a job by at most 3 times. With strikes alone, a median at n = 13 that took 6 s was three rounds of four along after 386 s,
when we stopped it. Every conductor had to lose an attempt to every staller, and nothing ever took a staller's own turns away.

**Not tried:** sharing strikes, or putting them in the log. A liar could then bench the honest everywhere, and the argument
that crews become honest rests on each member trusting only its own attempts.

**Chosen:** a second, weaker opinion, formed in anybody's attempts, that breaks ties among equal strikes and decides who gets
a turn ([protocol.md](../docs/protocol.md), "Laggards"). Liars can skew it, which costs time and leaves that argument whole.

The first form dealt with plain stallers. Soaks at n = 13 then broke it, each time with a job that took over 180 s. The causes
are our reading of the logs and the code; what was measured is that the same soak passed after the change.

| Liar | Why | Change |
| --- | --- | --- |
| `grudging` | Its victims are late in the next step, and were marked as much as it was. | The first step, where nobody has an excuse, counts thrice. Later ones count up to a point. |
| `garbler` | Liars made up the quorum while honest members were busy, and then sat on a result that too few others held. | A roll call waits longer until 2t+1 reliable members are there. |
| `withholder` | Members held back for 2t+1 ever longer attempts of each lying conductor, and a ceiling on marks made all look alike. | They hold back for two. All marks are halved in place of a ceiling. |
| `babbler` | As conductor it spoils its own roll call, so that the honest look late and it does not. | Stalled attempts are counted against their conductor, apart from lateness. |

## Figures

`ledgerline-lab bench --nodes 13 --rows 20000 --cities 16 --runs 15 --only median --pause 1 --contributions 3600 --seed 1
--liars KIND`, in the dev profile. The four networks ran side by side on a shared machine, at a load of 70 to 250.

| Four of 13 are | First job | Median of 15 | Slowest after the first | Median, against none |
| --- | --- | --- | --- | --- |
| honest | 1.5 s | 0.80 s | 2.0 s | |
| `staller` | 7.1 s | 0.89 s | 1.8 s | 1.1 |
| `withholder` | 17.8 s | 0.72 s | 1.0 s | 0.9 |
| `dawdler`, 0.9 s late with everything | 8.6 s | 2.41 s | 19.5 s | 3.0 |

One change earlier, at a load of 250, the medians were 4.7, 5.5, 4.8 and 6.0 s.

## Where the target is missed

- The first job after liars begin pays 5 to 18 s while members learn, and a dawdler takes several jobs. A node forgets at a
  restart, and learns nothing of a new fellow beforehand.
- Not mounted, and by our reading not bounded by 3: a liar that is always just under a quarter of a timeout late, one that
  stalls seldom enough to work its marks off, and one that never calls the roll in its turn, which costs 2 s each time.
