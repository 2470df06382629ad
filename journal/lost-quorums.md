# Redrawing a committee that has lost its quorum

## The problem

A committee with fewer than 2t+1 members saves nothing and holds up every job. On real processes its successor was drawn 31 to 33 s after a storm. Members took up to 12 s to raise the alarm,
and the muster then waited out its grace period of 20 s for nodes that were gone. Each end of that wait is counted by f+1 leaders, at a block a second.

## Options

| Option | Why not, or why |
| --- | --- |
| a shorter grace period | every node that restarts slowly would cost its partition a repair |
| t+1 members name the absent | t liars and one honest member behind a bad link could unseat anybody. Only a node's own silence should |
| close any muster after 2 s, if some committee has under 2t+1 answers | built first. It failed the test that a node which is back within the grace period costs no handoff, and rightly: a muster that anybody had opened would have unseated members who were only slow to answer |
| **the same, once t+1 of that committee have raised the alarm** | chosen. Then an honest member has missed its fellows, and the log sees their silence too |

A short muster is easier to steer, so it decides as little as it can. It draws only for such committees, begins no epoch, and needs four in five of the other nodes. Those who had not yet answered
are still waited for by the next muster, for a whole grace period. Councillors ask for blocks meanwhile, as they do for the beacon.

## Measured

In the simulator, from the loss to the draw, one run each. Its council has no timeouts for leaders who are gone, so a real one is slower.

| | Seconds |
| --- | --- |
| a whole muster, for 13 seats; for 22 | 35; 43 |
| cut short, with alarms raised as before, for 13 | 13.7, of which 9.3 passed before the first alarm |
| cut short, with all raising the alarm at once, and a failure detector that probes a silent fellow by itself, for 22 | 9.7 |

## What it costs

- If over t members are away for between 5 and 30 s, the partition is now moved, and jobs wait for that. It used to be left alone.
- Whoever can silence t+1 members gets their seats drawn again sooner.
- The other partitions that a storm has touched wait for a second muster, which is about 10 s more.
