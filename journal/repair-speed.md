# Filling the links in a repair

## The problem

On links of 50 Mbit/s and 60 ms, a committee of 22 used 17% of them to replace one member: 288 s for 100,000 trips, on real TCP. That makes about 50 minutes for 1.25 million,
and such a committee loses a member every 55. Three things kept one part under way at a time:

- An errand's parts went one after another.
- A convoy began with one lane, and took on no errand after 10 s. Its first took 11 to 15, so 21 convoys of 22 had one errand.
- All links stood idle while a convoy was signed and logged, and the next leader took over.

## The roofline

With t = 7, for each element stored, 8 senders each send one to the kings. Then each of the crew of 15 deals an eighth of one to 14 members. That is 34.25 elements, or 1.56 a member, each way.
Notes add about 4%, and headers and acknowledgements 6%.

| For a seat of 2.25 GB (1.25 million trips), calculated | Work | Floor |
| --- | --- | --- |
| a link, each way | 3.9 GB | 10.3 minutes |
| one core | about 0.16 s for each of 1,070 parts | 3 minutes |
| the disk | read once, written once, read back | under a minute |
| one part alone | two bulk steps and five round trips | 2 s, of which the mean link is busy for 0.57 |

So it takes at least four parts at once, and more in practice, since each step waits for the fullest of 15 queues.

## What was changed

1. **A window.** An errand's parts run four at a time, in four lanes. The leader keeps as many under way as arrive in 8 s. It has loads signed every 10 s while the next ones travel,
   and leads until its 64 loads are done. A member's dock takes new loads beside those that it has signed for.
2. **The leader is not always a king.** A conductor put itself first in every plan. Its link then had 4.4 MB to send for each part, where the mean is 3.3, which capped the rest at 74% (calculated).
3. **Seeds go to the members outside the crew.** A dealer gives t members a seed in place of shares, and chose the t seats after its own. So every member received 1.25 times its seat, even one
   that was kept out of every crew: 39 minutes at 10 Mbit/s. Now all dealers choose the last t of the plan. The bytes are the same, and so is secrecy, since any t may have seeds.
4. **Papers are asked of one fellow at a time.** A new member asked one more every 150 ms, and on full links an answer takes seconds. This was found by reading, and not measured alone.

In the simulator, with 40,000 trips (27 parts), from the draw until all hold everything. Its links have no headers or loss, and its processors are nearly free. Each is one run of `world --scenario repair` or `uneven-repair`.

| Seconds; MB in all | Before | With 1 and 2 | With 3 too |
| --- | --- | --- | --- |
| 22 members | 37.7; 1,974 | | 23.9; 1,976 |
| 13 members | 35.0; 1,068 | | 22.1; 1,061 |
| 13, of whom one has 10 Mbit/s | 76.4; 1,360 | **105.4; 2,121** | 22.4; 1,063 |

Runs this short spend a quarter of their time opening the window and draining it.

On real TCP, with 22 members on a core each, 60,000 trips and an upload every 2 s. This is `bench home --measure busy-repair`, from the draw to Release, three runs of each:

| | Seconds | Share of the link | Receipts: median; p99 | A member's CPU; memory |
| --- | --- | --- | --- | --- |
| before, scaled from 100,000 trips with no uploads | 173 | 17% | | |
| with these changes | 63 to 67 | 43 to 45% | 4.6 to 6.2 s; 21 to 23 | 11 s; 290 MB |
| and with early forms of the uplink's pacing by class, and of one failure detector | 52 to 54 | 53 to 56% | 2.6 to 3.4 s; 12 to 13 | 12 s; 310 MB |

**That misses both aims,** which were 70% of the link and a p99 of 3 s. How much of the first is the run's shortness is not known, since no longer one was made with 22.
Among 7, with pacing and no uploads, 30,000 trips took 23.8 s (46%) and 150,000 took 81.4 s (66%), once each on a busy machine. That is 9 s, and then 75% of the link.
Fitted to these, `plan` gives 15 minutes for 1.25 million trips among 22, or 19 if jobs run for a quarter of the time.

About 2% of the bytes were dropped, with or without pacing. Our guess is that they meet at the downlinks, where 8 senders write to one king, and that a lost segment holds up the uploads' messages behind it.
If so, receivers must grant what is sent to them.

## Wrong guesses

- **That the window alone could do no harm.** With one slow member it made a repair slower than before, and doubled its bytes: that member missed loads, and all were dealt again for it.
- **That fellows need only hear that a convoy goes on.** As its last loads were signed they stopped waiting, and one began two parts in vain. A request to sign now counts as leading the next entry.
- **That short runs show the steady rate.** With 100,000 simulated trips among 22 it took 81 s, or 57% of the links, and changed leader three times. On full links some honest member looks like a laggard.
  The roll call gave it a 64th of a timeout, it missed a part, and that ended the convoy. A receiver now gets half a timeout, and a convoy goes on past one such load in eight. That run was not repeated.
- **That parts could be put in place as they come.** Each part of a rescue has another sharing of the batch's key, and members must keep the same one. This was caught before it ran, and has a test.

## Not chosen

| Option | Why not |
| --- | --- |
| four lanes from the start, and nothing else | 1.7 times as fast on real TCP, at 30% of the link |
| sixteen lanes of one part | each lane holds a whole load, or one batch of up to 180 MB, and one large batch would still go a part at a time |
| convoys of 100 s, with one entry | the links drain at each end, one missed load wastes more, and loads go stale on narrow links |
| no window, leaving it to the links' queues | at 1 Mbit/s sixteen parts take seven minutes, and a failure wastes them all |
| recover only the lost seat, on the same polynomials | 9 elements in place of 34. But the one who left and t-1 fellows, with the newcomer, would have t+1 shares of one sharing. Adding a fresh sharing of zero costs 26 more |
| all 22 in the crew, with 15 kings | 28.5 elements, or 17% less. Every part would wait for the slowest of all, and no member could live on seeds |

## From 64% to 81%

The 54% above was mostly the run's shortness: with 100,000 trips and no uploads the same code used 64%. The rest was put down to three things, by reading:

1. **Crews fell by chance.** For each part a king takes in 22 slices, a masker 14 and a follower none. Among 16 parts the fullest link then has about a third more than the mean (calculated). Each crew now begins where the last ended.
2. **A lane stands idle** while its slowest part ends and its load is written, so four lanes kept well under 16 parts going. There are now six.
3. **A convoy ended after 64 loads,** which is four times in a seat of the reference. It now has up to 1,024. No run below is long enough to show that.

All are `bench home --committee 22 --measure repair --seed 1`, from the draw to Release, once each.

| Trips | Program | Seconds | MB a member | Share of the link | CPU, s | Memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000, on a shared machine | `bc11aa1` | 265.8 | 293 | 18% | 23 | 200 |
| | before these changes | 74.9 | 300 | 64% | 15 | 291 |
| 150,000, side by side on 32 otherwise idle cores | with these three switched off | 113.3 | 451 | 64% | 25 | 306 |
| | with them | **89.0** | 450 | **81%** | 23 | 369 |

The last two rows both have the [new floor](two-leaders-in-one-handoff.md) and the [budget](memory-of-errands.md), so those cost no speed. Runs of 1 and 2 alone were begun, but the machine's load passed 300 and the first took 195 s, so their gains are not known apart.

**On a shared machine the gain did not show.** At a load of 40 to 100, with a second benchmark on four of the same cores, 100,000 trips took 77.6 s (61%). Beside uploads and one median they took 75.2 s (66%),
with receipts at 3.2 s, and 6.8 at worst. Among 7, 30,000 and 150,000 trips took 24.7 and 82.5 s, as before. Starved processors are our guess. `plan` is held to these runs too.

In proportion to the idle run, 1.25 million trips take 12.4 minutes with nothing else going on. **That was not run.** It sends 3.75 GB, and 15 minutes at 81% carry 4.55. So it meets 15 minutes only while jobs and uploads
take under 800 MB, which is about six medians at 118 MB. [Sending less](moving-less.md) is not to be had.
