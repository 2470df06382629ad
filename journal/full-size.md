# The third run at full size

**All 90 answers were right, and nothing was lost in a storm that took a committee's quorum. Of the targets for speed, only the
median without short trips and the length of the stall were met.**

## The set-up

One run, by somebody who wrote none of the code, set up [as before](separate-machines.md): 800 nodes in 55 committees of 13, on 100
virtual machines with 2 cores, 8 GB and 8 nodes each. The clients had another. Links are tunnels that run on those same cores, and
speeds differ between machines by up to a factor of 2. Nothing was tuned on this network, and no step was repeated.

Commit `f308bde` loaded 40,000,015 new trips of 2,004,122 drivers in 512 cities, in 740 s, with 8 more machines for the loaders.
All nodes were then restarted once, on `f308bde` with mended transfers and rescues, the system's allocator and more lanes for repairs.
That build has the protocols of `c968909`, but an earlier planner, regression and ledger. All figures are of it: **later commits were not measured.** From there on 50,000 drivers
an hour contributed. Nodes were killed, wiped and replaced at random moments, at 5% an hour, which came to 23 in 51 minutes, where 34 were to be expected. No epoch ended.

Five kinds of job took turns, 3 s apart and with new filter values each time. The
first median came 40 s after the restart. Last time medians were 20 s apart. Of ten samples, the p95 is the worst.

| | Samples | Seen | Last run | Target | |
| --- | --- | --- | --- | --- | --- |
| median by city | 10 | median 25 s, 22.5 to 34.2 | 42 to 51 s | p95 20 s | **missed** |
| on one platform and between two dates | 10 | median 47 s, 40.7 to 63.2 | | p95 40 s | **missed** |
| without trips under some minutes | 10 | median 33 s, 28.9 to 36.8 | | p95 40 s | met |
| regression of ten terms | 10 | median 3.2 s, 2.6 to 5.4 | 2.9 s, worst 4.7 | p95 3 s | **missed** |
| the same, from a date | 10 | median 19.6 s, 15.5 to 21.7 | | p95 12 s | **missed** |
| the median driver, from a date | 1 | in its third round of four after 405 s, when the burst began; answered after 1,087 s | | p95 120 s | **missed** |
| a receipt under those jobs | 26,244 | median 0.9 s, p99 3.7 s, worst 8.0 | 0.5 s, p99 3.01 | p99 3 s | **missed** |
| a node's peak memory under the first 50 jobs | 811 | median 493 MB; 328 over 500; worst 729 | 375; 7; 519 | 500 MB | **missed** |
| the same, by the median driver's second round | 805 | median 725 MB; 705 over 500; worst 1,337 | | 500 MB | **missed** |
| the storm: jobs stalled | 1 | answers resumed 263 s after the kill | no quorum was lost | 5 minutes | met |
| the storm: all 60 jobs done | 1 | 37 in 20 minutes, 38 when we stopped 30 s later | 37 in 20 | 20 minutes | **missed** |
| the storm: every partition whole | 1 | 22 of 55 still moving after 15 minutes, and about 30 short of holders; 16 moving after 20 | 43 short after 15 | 15 minutes | **missed** |
| the storm: nothing is lost | 1 | a regression after 20 minutes counted all 40,868,214 trips with a receipt | the same | | met |
| a receipt in the storm | 17,074 | median 0.7 s, p99 4.0 s, worst 20 | 1.4 s, 6.4, 19 | p99 3 s | **missed** |
| a node's peak memory by the storm's end | 806 | median 725 MB; 668 over 500; worst 2,067; none killed | 547; 502; 955 | 500 MB | **missed** |

## Where a wait goes

Means of the ten, in seconds, summed over a job's rounds. A partition or the home counts as done when its ninth member has logged it.

| | Rounds | Admission | The typical partition | Then the slowest | The tree | The home | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median | 3 | 0.4 | 19.2 | 3.9 | 0.5 | 2.2 | 26.2 |
| on a platform, between dates | 3 | 0.4 | 39.7 | 5.9 | 1.4 | 1.1 | 48.5 |
| without short trips | 3 | 0.4 | 24.6 | 4.4 | 1.8 | 1.4 | 32.6 |
| regression | 1 | 0.3 | 1.6 | 0.9 | 0.3 | 0.2 | 3.4 |
| regression from a date | 1 | 0.3 | 17.1 | 1.9 | 0.1 | 0.2 | 19.5 |

## The misses

- **The wait is the typical partition's work, not the tail.** That alone is 19 of a median's 20 s, all of the 40 s between dates, and
  more than the dated regression's 12 s. The worst samples did have one: 8.9 s in one round of the home in the 34 s median, 10 s in the tree in the 63 s
  one, and one partition 3.2 s late in the 5.4 s regression. We did not trace those.
- **A bound on a date costs about 15 s,** in the first round. During the first dated regression a machine read 151 MB/s from its disk and sent
  49 MB/s. Its 9 GB of shares do not fit in its memory, and over the 50 jobs it read 101 MB/s. Over those, pauses included, the cores
  were 33% in programs, 29% in the kernel, 5% stolen and 34% idle; the nodes' own processes had 42%. We took no profile.
- **The median driver's first round took 281 s:** 205 s in the typical partition, 27 s more in the slowest, and 52 s between that
  and the home's having the totals. The second took 57 s, though only 13 s in the typical partition. In the third the typical
  partition took 12 s, and the slowest had not finished when the storm came. One or two handoffs for churn ran meanwhile. There was no
  time for the second such job. Its client gave up after 10 minutes, so the report counts it as unanswered; the answer was fetched
  with `result`, and checked as a phase of its own.
- **Memory is worst in two committees.** All 13 members of one and 9 of another passed 1.4 GB, and the worst 2.07 GB, nearly all of it
  anonymous. Both were among the slowest in the median driver's second round, and some members were there before the kill. So the storm's peaks
  are not the storm's alone. The cause was not found.

## The storm

The burst had 12 each of median, regression, the two without one platform, and the dated median. The median driver was still open,
as a 61st job. 100 nodes were killed and wiped 24 s in (30 was meant), and 100 new ones had joined 3 s later. We were to draw
until some committee lost five members, and the first draw on the committees of that moment did. With the vacancies from churn,
it left one committee with 7 members and four with 9.

- **The rescue worked.** Handoffs began 30 s after the kill. The rescue's 18 convoys took about 12 s each, one after another, and
  the last was across at 262 s. Two jobs were answered during the stall, at 24 and 79 s, and none from then until 263 s. The machines
  were 41% idle meanwhile.
- **The burst is more work than 20 minutes hold beside the repairs.** All 24 regressions and the 12 plain medians were answered, the
  medians about 40 s apart, but only 2 of the 24 filtered or dated medians. None was refused. The other 22 were still open when
  their clients gave up, so they are not checked. The median driver took its share until 11 minutes in.
- **Repairs differ sevenfold or more in speed.** 49 partitions moved at once, each in about 185 errands. The three quickest were across in
  170 to 193 s; the slowest had done 108 errands in 20 minutes. Machines were a third idle on average, and the busiest 6%. We did not find what
  held the slow ones. At the end 8 more partitions had 12 holders and were not moving. No disk had less than 7 GB free.
- **A partition has no full holder for a moment.** After the rescue the log showed one with none three times, for up to 15 s, probably as
  a new committee took its seat. One such moment came as the 22 clients gave up, so each blamed that partition for a wait that was mostly the queue's.
  Eight holders were seen in eight looks after the rescue, and in one before the burst.
- No node was accused, and no answer excluded anybody.

## Not measured

An epoch's handoff; slow links; committees of 22; a job of 30 minutes; added machines; the comparison and the ratio; the median
driver alone from start to end; a storm without that job in it; nodes that lie.
