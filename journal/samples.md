# Samples: studying the past

## The problem

The pool was tried as a union's researcher would use it, under the default rules. Some 350 figures equalled DuckDB's, and the work that such people publish still could not be done.
Each approved job uses up all uploads before it, so the past could be asked about once, by whoever came first. A before-and-after study needs drivers who count on both sides of its date,
and after one other job nobody counts on the earlier side. An archive of years would have served one question.

Two things had to stay. Standard questions and lone approved jobs are exact on every trip of their version. And line 5 of [the guarantee](../docs/design/privacy.md#the-guarantee) holds of all answers together.
Some limit on studies of the past must exist, since enough exact sums of the same trips give each trip. The question was how to ration them.

## The options

Each was put to a model that draws small histories of uploads, withdrawals and jobs, and looks by exact elimination for a combination of sums that weighs too few drivers.

| Option | What came of it |
| --- | --- |
| Every approved job leaves a quarter of the trips unread, for later | Sound, but a lone job is then not exact on its version |
| Three studies of the same uploads, audited apart, which hold out three, two and one sixteenths | Two can differ by a driver who is alone in a cell. An earlier model got that driver's average within 5%. A withdrawal between two stands out as well |
| Each study holds out its own set | An earlier question can tell the two trips apart. It leaked |
| Lone jobs count only held-out trips, and nobody is reserved | It leaked |
| Standard answers for each period of saving | Newcomers' lifetime exports blur them, and cutting those off by date breaks line 1 |
| **A quarter of the drivers are read by every job, and counted only by samples** | None of 80,000 histories leaked with a threshold of two, nor of 25,000 with three |

The last works because reading and counting are separate. What protects an answer is ten drivers whom no other answer can cancel, and it does no harm that the answer has other trips too.

These are calculated, for 2 million drivers in 512 cities whose sizes follow Zipf's law:

| Job | Cities shown |
| --- | --- |
| a lone job after 25,000 drivers' uploads | 300, and 383 where none is reserved |
| a week on 8 ranges | 511 |
| six weeks on each side of a date, on 4 ranges | 511 |
| the same on 1 | 250 |

Beside one series, a year has room for 26 studies of twelve weeks on four ranges, or 104 on one. The sums test needs about a third more trips. A pool of 300 drivers pays that and gets nothing, since no sample of it has 100.

## What changed in the building

**The log holds positions, and not days.** The design had it keep the days that each range's samples had held. But a batch's day depends on the version: clocks that were wrong are corrected afterwards.
A sample of "day 42" under fast clocks, and a later one of day 2, would read and count the same upload. So the days are turned into positions at admission, the job reads only those, and those are what is used up.
The search below finds the leak when days are kept instead.

**The hash is the archive's.** An object lists its drivers in that order, so a sample is one run of it. It is independent of the hash that picks a partition, so every committee has its share of the work.

**Counting to 100.** The state may not grow with the drivers.

| Tried | Outcome |
| --- | --- |
| the first 100 drivers of each range, three bytes each | Bounded at 10 kB, but it grows until then, and the test of the state's size failed |
| count only once drivers are reserved | Not built. A pool that reserves later could not sample its past until 100 had uploaded again |
| 512 bits a range, each driver setting one | 2 kB, always. It is never too high. One range needs about 111 drivers to show 100, and sixteen about 101 |

The test of the state's size now subtracts those bits, and is otherwise as it was. The count is over all time, so a sample of one quiet day can have far fewer. The ten of each figure still hold there.

**Telling a futile sample.** At first a sample was futile if no position of its days was free. A day's positions go on after its last batch, so those after an earlier sample's admission always looked free.
A day now counts as held if its first batch is. What a job read before the resolution is taken off by rows, since that can end within a day.

**A lone job waits for ten drivers who are not reserved.** Otherwise a quarter of its ten would not count, and two signatures would buy an empty table. At first common editions did not wait for that, and each made it count afresh: where editions are made at ten drivers, all ten are unreserved once in 18 times.
It now keeps its turn, which delays the next common edition by about three drivers. After 30 it goes ahead whoever they are, so reserved drivers cannot hold editions up for good.

**The frame is in the question.** It could have gone in the request's declaration, which the log reads already. But listings, briefs, exhibits and pages all carry the question, and each would have needed the frame passed beside it.
The log reads the frame without planning anything, so a false declaration gains nothing.

## How it was attacked

`ledger/tests/rules/samples/histories.rs` plays 120 random histories into the real state, with resolutions, standing studies, wrong clocks and decrees that drop answers. The state says what each job reads and counts.
For each history the analyst draws 200 sets of sums, of any trips that it likes. None rests on one driver. The same search finds a leak without each of eight rules.

It first found none without "the sums test counts no reserved driver". I had given every upload a held-out trip, and that leak needs uploads without one, between a lone job and a sample. It has that opening now.

`checks/prying/samples.py` sets a sample against the day before's, a study, a lone job and a standard total, on real nodes. Each reads one driver's pay exactly where every driver counts, and is withheld or refused under the default rules.
My first version paid the held-out trips nothing, to spare itself a subtraction, and all was withheld for the wrong reason: a driver counts towards a sum of base pay only if both trips have some.

All of that was by the rules' author, and drivers were reserved only if that was asked for.

## A second attack

Somebody who had written none of it then tried to read a trip, where samples meet the other rules. Nothing stood, so `charter draft` now reserves drivers. A trial still does not, since it has too few for a sample.

| Aimed at | The try | What stopped it | How |
| --- | --- | --- | --- |
| withdrawals and resends | 40 drivers of a sample withdraw, and 39 send the same trips on a fresh day. The two samples differ by the last | A driver who has withdrawn never counts, on any day | run |
| revisions | A later sample has one upload more, and is withheld. Its revision might count afresh | It has its study's version, and so the same earlier samples | run |
| the archive | The same, with all trips retired in between. Retired rows might count by their driver, or a revision read other rows | Each restored upload keeps its position | run |
| splits | The same, with the partition split in between | Ranges are of another hash, and positions are the whole log's | run |
| editions | A reprint, or a named edition, from before the resolution counts reserved drivers | It is a standard answer, and a sample's held-out trip covers those | read |
| lone jobs | One is signed before the resolution, and gets its edition after | What counts goes by its version | read |
| lone jobs | One whose figures cancel on all drivers but the reserved | No condition can name a range, so a combination that is left weighs a fat atom of the others | read |
| summaries and running figures | They hold every day and driver, and a sample might be answered from them | A summary is used only by a job that reads all. A figure is used only if all of its driver's earlier uploads are read | read |
| decrees | One drops a sample's answer, or the resolution itself | All that it keeps is spent, for samples and for the pool | read |
| standing studies | Two runs overlap by three days of saving | They take different trips, and the later counts only its own uploads | read |

Each that was run reads its secret where every driver counts. They are in `checks/prying/samples.py`. Quantiles and regressions beside samples are still only reasoned about.
What I could not rule out is the fourth of [what remains](../docs/design/privacy.md#what-remains): later samples read a driver's upload again beside ten fresh drivers each, and enough of them average that noise away. Each takes two signatures. That was not measured.

## What remains

A sample's pseudonyms are public, so its counts by city help to place them. Whoever tries keys can pick a range. Neither was measured.
