# Stallers

**The problem.** A staller answers every roll call and then says nothing, which proves nothing. The target is that t of them
slow a job by at most 3 times. With strikes alone, a median at n = 13 that took 6 s was three rounds of four along after 386 s,
when we stopped it. Every conductor had to lose an attempt to every staller, and nothing ever took a staller's own turns away.

**Not tried:** sharing strikes, or putting them in the log. A liar could then bench the honest everywhere, and the argument
that crews become honest rests on each member trusting only its own attempts.

**Chosen:** a second, weaker opinion, formed in anybody's attempts, that breaks ties among equal strikes and decides who gets
a turn ([protocol.md](../docs/design/protocol.md), "Laggards"). Liars can skew it, which costs time and leaves that argument whole.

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

## Attacking those rules

`attacks/laggards.rs` runs six jobs of twelve short tasks in the simulator, with four of 13 wasting time and the honest keeping
their opinions. An honest job takes four timeouts, so this is the hard case: a longer one loses no more time. One seed, and
times as multiples of the honest job's.

| Four of 13 | First job, before | Later jobs, before | First job, now | Later jobs, now |
| --- | --- | --- | --- | --- |
| stall at once | 3.7 | 1.1 | 2.7 | 1.1 |
| stall in one step of 20 | 3.6 | 1.0 to 3.5 | 4.2 | 1.0 |
| are a fifth of a timeout late | 4.2 | **4.0 to 4.2** | 3.3 | 1.1 |
| are 0.9 of a timeout late | 4.1 | 1.1 to 1.5 | 5.6 | 1.1 |
| let their turns go by | 5.7 | **2.7 to 5.8** | 2.8 | 1.0 to 1.6 |
| withhold from some | 19.6 | 1.1 to 6.0 | 7.6 | 1.1 |
| withhold until a witness asks | 15.1 | 1.0 to 3.1 | 8.6 | 1.1 to 2.6 |
| hand witnesses rubbish | 12.9 | 1.1 | 17.0 | 1.1 |

Two attacks worked for ever. What changed:

- **Marks are time,** and no longer whole quarters of a timeout, so no delay is too small to add up. A witness charges the
  dealers that owe it a parcel, and not their victims.
- **A turn that goes by** counts against its owner. That tally now costs only turns, where it used to bench a member
  altogether and had to be forgiven in transfers.
- **A conductor gives up after one timeout,** not four, on laggards who have no excuse. At first it did so in any step. That
  threw away attempts that a witness was about to save, and the test of that went red.

Ordering crews by the size of their marks, with no threshold, took the rubbish from 17.0 to 7.0 and the grudgers from 8.6 to
15.1, and was dropped. Timeouts that follow the measured latency would shrink every figure above. They were not tried: members
must agree on them roughly, and a busy machine would have the honest struck.

On real processes we had only a machine at a load of 700 to 1,000, where the honest job took 5 to 9 s and hid most of this.
Side by side there, the old rules and the new gave medians of 8.0 and 7.9 s without liars, and first jobs of 7.4 s against 4.8,
and 8.8 s against 5.2, with four stallers. In another run the first job took 4.6 s honestly, 14.8 s with stallers, 20.2 s with
withholders and 55.9 s with dawdlers, while the load was rising. These want repeating on a quiet machine.

Each of the 32 kinds of liar of that day was also run as two of seven real nodes through a handoff, and all passed:
`cargo test --workspace --test network through_handoffs -- --ignored`.

## On a quiet machine

`ledgerline-lab bench --nodes 15 --rows 150000 --runs 7 --pause 2 --only median --contributions 3600 --seed 1 --liars KIND`, a
release build of `20bfc9b`, on an idle AMD EPYC of 32 virtual cores. One network of each kind, one after another. Every answer
was right.

| Four of 13 are | The seven jobs in order, seconds | First, against none | Median | Slowest, against the honest median |
| --- | --- | --- | --- | --- |
| honest | 1.37, 1.26, 1.30, 1.28, 1.29, 1.31, 1.33 | | | 1.1 |
| `staller` | 1.84, 1.31, 1.49, 1.58, 1.50, 1.51, **19.08** | 1.3 | 1.2 | **14.7** |
| `dawdler` | **4.85**, 1.58, **4.54**, 2.36, 2.45, 2.27, 2.19 | **3.5** | 1.8 | **3.7** |

The typical job meets the target, and three of the fourteen miss it. The stallers' seventh job is a surprise, since it came
after six that had gone well. Its logs were not kept. The cause was found later.

After the fix below, at `5bb9f3e`, the same command with `--runs 8` on the same kind of machine gave these. Every answer was right.

| Four of 13 are | The eight jobs in order, seconds | First, against none | Median | Slowest, against the honest median |
| --- | --- | --- | --- | --- |
| honest | 1.37, 1.25, 1.30, 1.38, 1.29, 1.28, 1.31, 1.30 | | | 1.1 |
| `staller` | 1.76, 1.77, 3.77, 2.76, 1.26, 1.40, 1.31, 2.70 | 1.3 | 1.4 | 2.9 |
| `dawdler` | **10.21**, 2.05, 1.90, 1.96, 1.86, 1.96, 1.90, 1.87 | **7.5** | 1.5 | **7.9** |

The stallers meet the target with little to spare: its limit here is 3.9 s. The dawdlers' first job misses it, and took twice as long
as at `20bfc9b`, which we did not trace. With dawdlers a receipt took 1.91 s at the median, against 0.11.

## The slow job that came late

On a busy machine the same command had 13 slow jobs in 30, which made it easy. We had guessed that the stallers' marks were wearing
off. With each conductor printing its plans and opinions, they stood at 30 to 120, against 11 at most for the honest. What happened:

1. A staller called the roll for a home's conclusion at the same moment as an honest member. Two honest members said nothing in the
   honest attempt. By the code, they had got the staller's plan first and given it their lot of masks, and so abstained.
2. Five seconds later that conductor struck them. It had never struck a staller, having never put one in a crew.
3. A strike outweighed any marks, so each of its next crews had stallers. It gave up on those after a timeout, and struck nobody, so it
   learnt nothing. That cost about ten seconds more, in this task and in later ones that it conducted.

So a member that abstains now says so, and in a conductor's first two attempts laggards come last, whatever the strikes. After that
strikes decide, so crews still become honest when liars have had the honest marked. In the simulator, with four stallers and one
honest abstention in every fourth task, the second to sixth jobs take:

| Rules | Times the honest job |
| --- | --- |
| before | 7.9 to 38 |
| abstainers say so | 6.4 to 43 |
| laggards come last at first | 5.4 to 7.9 |
| both | 1.2 to 1.7 |

On real processes, with the command above and `--runs 20` or 30, one network after another on a shared machine of 32 cores. Its load
moved the honest job fourfold, so only lines of like load compare. Every answer was right.

| Four of 13 are | Code | Load | Jobs | First | Least | Median | Slowest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `staller` | before, `2c3ad8b` | 110 to 230 | 30 | 4.3 s | 2.6 s | 5.6 s | **38.1 s** |
| `staller` | `bce0559` | about 140 | 30 | 4.1 s | 1.9 s | 2.9 s | 4.1 s |
| `dawdler` | `bce0559` | about 140 | 20 | 6.5 s | 2.1 s | 2.9 s | 6.5 s |
| honest | `bce0559` | about 140 | 10 | 2.4 s | 1.5 s | 2.0 s | 3.6 s |
| `staller` | `26296a5` | 130 to 200 | 20 | 3.8 s | 3.2 s | 3.6 s | 4.6 s |
| honest | `26296a5` | 90 to 145 | 20 | 3.6 s | 1.5 s | 2.3 s | 3.6 s |
| `staller` | `26296a5` | 255 to 345 | 20 | 4.7 s | 2.5 s | 3.8 s | 5.0 s |
| honest | `26296a5` | 275 to 355 | 20 | 5.6 s | 2.7 s | 3.6 s | 7.1 s |
| `dawdler` | `26296a5` | 40 to 60 | 20 | **11.3 s** | 0.9 s | 1.3 s | **11.3 s**; then 1.8 s |

None of the 70 jobs with stallers took over 2.1 times the honest median beside it. None was on a [quiet machine](#on-a-quiet-machine), where a lost second
counts for more. The dawdlers' first job still misses the target: it took 3.3 times the honest median in one run, and 8 times
its own network's in the other.

## Where the target is missed

- The first job after liars begin loses 7 to 64 timeouts while members learn, which is over three times a short job for all but
  plain stallers and shirkers. A node forgets at a restart, and learns nothing of a new fellow beforehand.
- A liar that races the honest conductor can still spend each lot of masks. The job then makes its own.
- Not mounted, and by our reading never learnt: a liar that answers each roll call just under half a timeout late (three
  timeouts, for a large batch) and is prompt otherwise, and one that calls the roll in its turn and never sends a plan. They
  cost up to half a timeout a task, and two timeouts a turn. Only the conductor sees the first, and benching for it would
  leave busy honest members without their shares.
