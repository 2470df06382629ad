# Keeping what a handoff has moved

**Carrying on never makes a partition whole sooner, so the rule stays at halfway. What changed is that halfway now goes by bytes.** All figures are from a model (m) or the forecast (f). No storm was run at full size.

## The problem

[At full size](full-size-second-run.md#the-storm) a storm undid 10 of 13 handoffs, some after a quarter of an hour's work. A review proposed that an incoming committee with 2t+1 and a margin should finish first, and be repaired afterwards.
We set out to build that. It is the wrong way round.

A new member needs [all dealt afresh](moving-less.md). Say a handoff takes T, and has moved a part p when its committee loses two members.

| | The sitting committee is relieved after | The partition is whole after | The batches with fewest holders move within |
| --- | --- | --- | --- |
| draw again | T | **T** | (1-p)T, since those go first |
| carry on, and then repair | **(1-p)T** | (2-p)T | (1-p)T |

So what has been moved is lost either way, as far as wholeness goes. For safety it is kept either way: a committee that is passed over keeps its shares, and sends them. Carrying on only spares jobs a sitting committee that is thin, or has no quorum.

## The rules, compared

[The model](keeping-what-has-moved.rs) has 32 committees of 22, churn of 5% an hour, and a storm that takes an eighth. Each rule meets the same 20,000 storms. Times are in minutes.
*Scans wait* while any committee sits without its batches. *Thin* adds up the time in which sitting committees have 16 members or fewer. A handoff of 18 minutes has half of each line, beside jobs.

| A handoff of 18 minutes carries on | Undone, of 6.9 | The last partition is whole: mean; p90 | Handoffs' worth moved | Scans wait | Thin | The same mean, if one takes 10 | And if the storm has six waves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| always, as proposed | 0.0 | 38.1; 50.4 | 32.4 | 6.3 | 64 | 18.4 | 46.9 |
| almost at once: by batches, if the small ones have gone first | 0.4 | 37.5; 48.6 | 32.0 | 5.7 | 61 | 18.0 | 46.7 |
| **past half** | 3.1 | 32.4; 38.7 | 29.9 | 6.5 | 61 | 14.6 | 42.4 |
| past 3/4 | 4.3 | 30.4; 36.0 | 29.3 | 7.1 | 64 | 13.2 | 42.0 |
| past 3/4, or 1/4 if the sitting committee has no quorum | 4.3 | 30.4; 36.0 | 29.3 | 6.3 | 65 | 13.2 | 42.0 |
| past 3/4, with two more redraws under 1/8 | 4.4 | 30.2; 36.0 | 29.3 | 7.1 | 64 | 13.2 | 40.6 |
| past 3/4, with three redraws | 4.4 | 29.3; 36.0 | 29.2 | 7.3 | 65 | 13.1 | 36.9 |
| at no point: by batches, if small ones keep coming | 5.3 | 29.8; 36.0 | 29.2 | 7.7 | 68 | 12.8 | 42.1 |
| never, however often it is drawn | 5.5 | 28.2; 36.0 | 29.0 | 8.3 | 70 | 12.5 | 35.6 |

But for the rows that say otherwise, a handoff that has been drawn again once carries on while it has a quorum, or [one group could keep it from ending](bugs/K36-obstruction.md).
The share of storms that leave some batch with 12 holders or fewer differs by a tenth of a point at most between the rules.

## Why not three quarters

It was built, with the two early redraws, and is kept as [a patch](keeping-what-has-moved.patch). It gains two minutes of 32. The forecast was redone for it, with `ledgerline plan --committee 22` (f):

| | Half | The patch |
| --- | --- | --- |
| a partition is lost, a year | 0.0108% | 0.0117% |
| storms that stall scans | 47% | 49% |
| stalls a year from churn alone | 1.7 | 8.2 |
| a committee is captured, a year | 0.051% | 0.051% |

So it is riskier, since a thin committee sits for longer. The patch's forecast also overstated its own simulations by a fifth and a quarter, and two of their tests fail with it. So do three that allow a group only one redraw.
**The forecast stands as it was.** It had always taken halfway to be half of the time, which is now true.

## Halfway by bytes

The state had no batch's size, and counted batches. After a bulk load a partition has some 200 of 6 MB, and then 25 a minute of 30 kB, and the newest go first. So a handoff was past halfway either at once, or not until its end.
Those are the second and the eighth rows above. The one costs five minutes until all are whole, and the other has scans wait a fifth longer.

| Option | Why, or why not |
| --- | --- |
| signers say how many rows a resharing has | that statement is in the histories, and can never change |
| go by the time that has passed | the log does not know a handoff's pace, and liars could set it |
| every batch's size in the state | it grows without bound |
| **32 stretches of batches, each with its size** | chosen. The lightest neighbours are merged, so no merged stretch is over a sixteenth. It takes 512 bytes a partition |

The same measure says when a sitting committee can catch up, when a handoff crawls, and when the incoming committee makes its masks. What was saved before rules 5 is one stretch, and so still goes by batches.

## Not built

Refilling the incoming committee's seats in place, so that it keeps its sharings. It could sit after (1-p)T and be whole after T, which is the best of both rows. But a sharing's name, its store and its erasure all go by the tenure.
It would spare scans about two minutes a storm (the 5.7 and 8.3 above), and make nothing whole sooner.

## What still stands in the way

**No rule gets the last partition whole in much under 1.6 handoffs** if one takes 18 minutes, or 1.25 if it takes 10: the last row. Among 30 that move at once, some committee nearly always loses two more members meanwhile.
So 40 minutes needs a handoff of 18 or less, and only the handoff's pace can give that.
