# Values that only the crew holds

## The problem

At 22 seats a product through kings sends 40.25 elements: 14 in pieces, and 26.25 when 15 members each deal an eighth to the 14 who have no seed. Half of those 14 are followers, who
never multiply. They read every column and fold every product, only to have a share of the proof's check and of the chunk's sums. At full size a product a row costs 3.3 s of each
link, and chunks are over two thirds of a median's bytes.

## What was built

A conductor's first attempt at a chunk is *crew-only*: [the protocol](../docs/design/protocol.md#crew-only-attempts) has the steps and the argument. In the simulator a product takes 217 bytes for 322, which a test pins, and a step
210 messages for 315. Seven of 22 members read nothing and compute nothing.

## Why it was off at first

Real nodes on home links: 22 seats, 500,000 trips, 32 idle cores, before links were paced. These are single runs, in this order on one network, and every answer was right.

| Seconds; MB that a member sends | Off | On |
| --- | --- | --- |
| median | 24.9; 54 | 27.0; 53 |
| the same again | 30.1; 66 | 28.4; 56 |
| windowed median | 43.6; 117 | **53.6; 153** |
| dated regression | 30.2; 100 | **23.9; 64** |
| median, with a member paused after 4 s | 27.3; 55 | 28.8; 57 |

The run's time limit came before the jobs with seven stallers, so those are not timed.

We expected a third off every line, and got that only for the job that keeps nothing between rounds. So kept columns are the suspects, but the run did not log its plans, and the cause is not known.
In the whole-node simulator, which loses no packets, every later chunk of three jobs at 13 seats kept its crew and went on from its columns. On congested links honest members earn marks and miss roll calls.
One such member is in two thirds of all crews, and each of those chunks then repeats all earlier rounds. So does every chunk after a fallback.

## Why it is now the default

Logging each chunk's roll and whether it resumed showed two ways in which a crew was lost with nobody at fault. On a busy machine, honest members became laggards between rounds, and were then given an eighth of a timeout to answer.
A windowed median of 250,000 trips sent 105 MB for 55. And at the reference, ten of 15 chunks lost their crews at once while all 22 answered. That is the crews of one member, so we take it that its [measured rate had dipped](filling-links-in-jobs.md).

So a crew is now kept unless one of it is struck, named, absent or under half of the usual rate, and the roll call waits half a timeout for it. Followers need no memory, so half as many chunks again fit in the window.

These are single runs at the reference, on 32 idle cores, with one program and one kept committee. They have the first cure and not the second, so the median repeated 6 of its 30 later chunks, and the trimmed one 10.

| Seconds; MB that a member sends | Ordinary | Crew-only |
| --- | --- | --- |
| median | 36.9; 118 | **31.7; 94** |
| windowed median | 58.6; 256 | **44.8; 178** |
| trimmed median | | 35.9; 110 |
| median, with a member paused a second into the last round | 40.8; 119 | 41.4; 117 |
| median, with one member at 10 Mbit/s: the job that finds that out; the next | | 42.4; 118, and 30.9; 86 |

The last round is the worst time to lose a member, and the two modes then tie. Stallers were timed only in the simulator: `uneven-jobs --committee 7 --trips 30000 --kbit 50000 --liar staller`.
Four medians took 5.4, 4.1, 4.5 and 4.5 s, against 4.4, 4.2, 4.0 and 4.5 in ordinary attempts, and both sent 69 MB. With no stallers they sent 46 MB against 58. Those jobs have one chunk, and the stallers had already been met while loading.
So the mode wins by 14 to 24% in calm, and at worst gives that back. The switch is gone; ordinary attempts remain as the fallback.

Not built: having the rest of a crew deal its kept columns afresh when one is lost. That costs a product for each kept column, which for a median is about what making them again does.

## Options

| Option | Why not |
| --- | --- |
| Followers run the program on blank columns, and hear every note without its parcel. This was the prototype: chunks' bytes fell by 27 to 32%, CPU by 12%, and a dated regression's wait by 28%. | Every operator of the engine needs a blank path, and every proof a copy that only counts steps. Followers still check a third of all signatures. And their empty parcels counted as faulty, so that one who demanded its own could frame the dealer. |
| No followers at all, and one crew for all of a partition's chunks. | 217 bytes over 15 links is what 322 is over 22. Crews must rotate, so every member needs every chunk's sums. |
| The crew repairs the followers' shares of the sums. | 8 masked elements for each of 7 followers is 56 an output. Dealing the last product to them is 13 more, and a further product by one is 40. |
| Followers complain and demand, as they do elsewhere. | One silent member could then put honest dealers in debt. A follower that lacks anything has the chunk done again instead. |
| Followers hear the check, which saves the confirmations' hop. | They cannot tell which dealings its view covers without hearing every step. |
| Drop commitments and signatures, and prove one sum for the whole crew, since a failure only falls back. | It would save perhaps a third of the crew's CPU (not measured), but no wrong product would be named in the attempt that it spoilt. |
| A field in the plan for the mode. | Logged verdicts quote plans, and must decode for ever. A last input in a reserved slot marks it. |

## Traps that were met

- **Followers hear nothing for seconds,** would take the attempt for stalled, and would conduct. Hearing the conductor alone is not enough: a liar could feign progress for ever, and keep t honest members from
  every other roll call. So all the crew report, and the step that t+1 have reached counts.
- **A follower's result has the crew's name, without the kept columns.** It must not offer it to the next round, and must abstain if a lying conductor names it.
- **Who learns of a failure.** The first rule had whoever saw the attempt fail fall back. But if a dealer slights only followers, the conductors never see that. So the rule is that a member falls back when it joins a second attempt.
- **A lost member** should not cost the job its mode. But a liar could break a link and then spoil the check, in every chunk, and be excused each time. So a loss excuses only an attempt that ended before its check.
- **A lying conductor never falls back.** An independent review found this. It could spoil its own check, or slight the followers, in every chunk that it led. No verdict came of that, and no mark, since only a stalled attempt earned one.
  Now it is marked if the member had fallen back before joining. Marking every failure would hit the honest conductors whose chunks a liar spoilt, and refusing such plans would earn strikes from one that has not heard of the fallback.
- **Seeds.** Kings take in 14 pieces, and maskers none. With seeds for the next seven seats kings would receive 21 slices, and maskers 7. So seeds go to kings, and each of the crew gets about 14.

## The floor

27.125 elements is near the least that we can find for this degree. A masker that chose its sum could seed one more share, which is 3%. Making all 15 kings, with masks from a Vandermonde matrix, comes to the same 27.125,
and public kings as in Damgård and Nielsen to 34. Pseudorandom secret sharing needs 3,432 seeds a member, and so over 4 µs of AES a product, where the link takes 1.6.
