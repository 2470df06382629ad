# Mending a storm

**The problem.** At [full size](full-size-second-run.md) no handoff ended in 20 minutes of jobs, a rescue moved four batches a minute, and top-ups stopped. The aim is a storm mended within twice what its bytes need on the lines.
A review proposed a fixed window of parts, and, if the leaders' consent could not be mended, one queue that follows from the log.

The figures are from `ledgerline-lab world --scenario mending --trips 60000`, on lines of 50 Mbit/s and 60 ms. They are virtual seconds from the draw until every new member holds all that was saved before the storm, with every answer checked.
Two survivors lose a third of their time, in pauses of 0.1 to 4 s. An upload comes every 2.4 s, and three scans are always open. **Each cell is one run,** since one among 22 takes 8 to 15 minutes of a core.

## Where the time went

Among 10, before any change. The bytes need 19.4 s.

| Beside | Seconds | Share of the lines, % | Parts under way, mean | A part's mean seconds: joining; attempt; adoption | Half; 90% of the parts had come |
| --- | --- | --- | --- | --- | --- |
| nothing | 26 | 74 | 12.3 | 0.2; 7.4; 0.1 | 17; 25 |
| pauses | 76 | 26 | 10.5 | 0.7; 17.9; 0.3 | 39; 72 |
| pauses, uploads and jobs | 207 | 9 | 2.7 | 0.8; 12.1; 0.6 | 152; 198 |
| the same, as a rescue | 164 | 12 | 4.9 | 1.0; 11.1; 0.5 | 45; 141 |

- **The window** was sized so that a part took 8 s. Pauses and the throttle made parts take longer while the lines stood idle, and it closed.
- **A member that missed one call** had whole loads carried again: the rescue brought 67 parts for 46.
- **Members that pause were in crews,** and every step waited for them.
- **Joining, adoption and signing** are a tenth of a part's time, and go on beside other parts. The floor cost 1 to 3 s after the draw, once. One member led all the bulk, and that was no limit: it sends calls and no more shares than another.

## What each change gains

Each column adds to the one before it.

| Among 10 | Before | A window by memory | Pauses waited out, and tracks | [Slow members out of crews](slow-members.md), and no places for senders | [No throttle](lines-that-never-idle.md) |
| --- | --- | --- | --- | --- | --- |
| pauses | 76 | 45 | 47 | 35 | |
| pauses, uploads and jobs | 207 | **228** | **431** | | 49 |
| the same, as a rescue | 164 | 59 | 41 | | |

So a wide window does harm under the throttle: parts took 100 s, and every timeout stretched with them. The 431 s were the stale places below.

| Among 22 | Before | After | The repair's bytes need | With the jobs' and uploads' |
| --- | --- | --- | --- | --- |
| eight dead, pauses | 56 | 40 | 23.6 | |
| three dead, pauses, uploads and jobs | not run | 62 | about 22 | 36 |
| five dead, the same | not run | 77 | about 22 | 42 |

That is 1.7 times the limit for a rescue, and 1.7 to 1.8 times for a handoff and its jobs together. **Against the handoff's bytes alone it is 2.8 to 3.5 times.** Receipts took 1.2 s meanwhile, and 1.8 at worst. With three dead, scans took 8 to 21 s, for 6 to 12 before the draw.
"After" has the other two entries' changes too. It is of builds from before the last changes to giving up, and for eight and three dead to the window's opening.

## What was chosen

1. **The window is as wide as memory allows:** 24 whole parts, or 7 that are dealt. It narrows as the links' lag passes 6 s, and [with the lines' rate](bugs/K82-repairs-slow-jobs.md#on-narrow-lines). A pause changes neither. A leader has nine lanes for it, where it had six.
2. **A receiver's pause is waited out,** for up to 16 s, or 8 in a rescue, and less for a small load. To go on without it costs all that is under way and all that comes meanwhile. To wait costs only what the other parts cannot fill.
   This replaced the wait for dropouts, and the rule that ended a pipeline when one load in eight missed a member.
3. **Small repairs have a track of their own,** with three lanes and a floor. A member that lacks the bulk still leads for what it has just missed, and those with different batches do not wait for each other.
   This replaced the exception by which a top-up passed a leader that lacked more.
4. **Each load is chosen and trimmed as it sets out,** so what standard questions wait for goes first even if that changes in the middle.
5. **A sender keeps no place in the line for memory.** See [FS4](bugs/FS3-FS4-FS7-repairs-that-crawled.md).
6. **A broken link costs one timeout an attempt.** See [RP2](bugs/RP2-holders-that-lose-their-link.md).
7. **Whoever stands in tries one load first.** A holder that takes no part still costs t+1 carries, but of one load. That gain was not measured.

**The queue was not built.** In these runs no time went on the floor, and one leader kept all lines busy, so it had nothing to gain. Loads logged with whichever 2t+1 have them would also [let a liar thin a batch for ever](calm-repairs.md#who-may-pass-a-holder-over).

## Wrong guesses

| Guess | What happened |
| --- | --- |
| that the window could open evenly, in 6 s | two members whose lines had just narrowed were in all its first crews. A calm top-up among 22 sent 430 to 545 MB. Opening with the square of the time made it 313 |
| that the rates which members announce could narrow it | at 1 Mbit/s nine parts had set out before any was announced, and a question waited 133 s for them |
| that the lag alone could | a lag is known only as it grows, so again nine set out. The time that it accounts for now does not open the window |
| that everybody who joined a part is worth a wait at its roll call | a liar who joins and says no more cost 8 s for every four parts, and a test of 95 s took 212. Only those who have missed no part of the load are waited for |
| that giving a part up for a laggard is cheap | the load then became a rescue, and its other parts were lost. That trebled the bytes beside a broken link |
| that a stretched timeout only makes a lost message late | at 150 kbit/s a link broke with a parcel on it, and nobody had asked for that 500 s later. Its dealer now says its notes again, and the member asks at once |
| that any note without its parcel could be the sign for that | a review showed that a liar could pass every note on early, and have all parcels go through the leader. Only the dealer's own counts |

## What it costs

- A member that dies amid a large repair holds up the parts that call it for up to 18 s, or 10 in a rescue. That was so only for top-ups of safe batches. Liars can do the same at every stage of every part, by turns.
- A sender or king that answers probes and stalls is given up after four timeouts, where one could do. It is then struck.
- A fault meets more parts under way. With a holder paused for 45 s a top-up sent 2.4 times its bytes, for 2.1.
- A leader can have its fellows keep 48 parts, for 24. Beyond 96 MB those wait on disk.
- A claim to lead has a track and its batches, so the wire has changed. No entry of the log has.

## What stands in the way

- **Runs this short are a third ramp.** Of the rescue's 40 s, half of the parts had come after 27, and the rest in 12. No run here was long enough to show the steady rate, and none was on real links.
- **Beside unbroken scans a handoff has its weight's share,** and its parts end in bunches: the first 24 of 42 took 20 to 25 s each, and the rest 6 to 8.
- **A line's first 2 s tell nothing.** On lines of 1 Mbit/s a question still waits for the two parts that are under way.
- **A batch whose load has set out comes with that load,** even if a withdrawal then has questions wait for it: 148 s on such lines.
- **A leader that brings no part for 35 s is joined by another.** It cannot be told from a liar that keeps the floor. That did not happen in any run here, even with three deaths and two members lacking.
