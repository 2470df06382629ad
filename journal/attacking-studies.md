# Attacking studies and small cities

[The audit as built](studies.md#where-it-departs-from-the-first-design) takes questions in turn, on merged atoms. The model that was searched had one grid. So somebody who wrote none of it went over the argument, and then attacked the programs. No trip was read.

## On paper

**Turns.** Every cell that has passed is a union of a later turn's atoms. A new cell passes only if it adds no row that a thin atom leads. So the combinations that weigh no fat atom are just those of the earlier cells,
and by induction each of those weighs alike all trips of some coarser fat atom. A driver's two trips agree in all the study's keys, so they lie in one atom of every turn. That is all that the guarantee needs.

**Small cities.** privacy.md said that no earlier answer includes the new trips of the latest edition. That is false of a weekly one: a lone job in midweek has most of a small city's block.
The guarantee still holds, since that job's ten are in other cities. Their blocks end at the job, and a city cannot become small with a week that began before it. The text now says so.

**What is new.** A study opens more tests of overlapping sets than a lone job does. If a set is known to have nine drivers, a test of it with another says whether that has any. A lone job allows this once a group, and a study once a turn.
It takes a driver with two trips there, and gives no amount. This was not tried, and is now under "what remains".

## On real nodes

`checks/prying/mixtures.py` has 14 attacks. Each reads its trip on a network with no rules, and none does under the default ones, though reviewers sign everything.

| Within one study | Between jobs | Around the list of small cities |
| --- | --- | --- |
| a total less its part; two margins with no thin cell; three questions, of which any two are harmless; a regression less a table; the covered side of a mark | two studies; a study after an edition; a study after a lone job, and the reverse | a city is listed just after it was shown, or amid another's week, or is struck off; a large city in a weekly edition; a lone job just before one |

A summary holds most of a week's rows, and only the tests for ten drivers read those again. With one, a weekly edition showed the small city whose ten drivers were all summarised, and withheld a large one that had twelve there and none since the last edition.

Withdrawals, splits and decrees were not mixed in.

## The rehearsal's check of progress

It held every round's progress against what the *last* round's recalls. It now does so within each question of a study. Any other job is one such stretch, numbered from 1, so its check is the same.
In a study every round is still checked, against the last progress that a node may recall it from.
