# Spending a pool by mistake

A study gets one go, and four things wasted it or hid why.

## A study that can count nobody

One took two signatures, showed nothing, and exited with 0. The log tells how many uploads are new, and on which days they were saved. So the client refuses a study if none is, or none within its bounds on `saved_at`, and `approve` refuses to sign for one.
The second catches the page, and a study whose pool another job has used up while it waited. No rule of the log changes.

Under ten new uploads are as hopeless as none. At first those were let through, since more may come before the last signature. But then the analyst may as well ask later, so they are refused too.
The bound is never too low: all uploads that are not used up, or all logbooks of the study's days. 
I first wrote that the log does not know how many are one driver's. Mostly it does. It counts the drivers since the last study, for the lone job that may follow, and those since the last edition, by name up to twenty.
The second will do if that edition was the last approved job's, or there has been none. Otherwise a common edition has been made since, which took ten drivers unless it was the pool's first. So two uploads from each of nine drivers are refused too, with no new state.
A sample's drivers are counted only over all time, so one with too few on its own days still passes.

## What dooms a question

The guess behind `--explain` gave each side of a condition half of the trips. So `log(distance_m)` after a table of all trips was "shown whole", though it sets apart the trips with no distance, and in those no driver *can* count.
The guess now gives nothing to trips with no pay or distance, or under five minutes.

To name the cause, the audit is played again with a key taken to thin nothing: all those with a rare side, and then each other key. The first try that saves the question is named.
I first spared rare sides one at a time. With two logarithms that named only one, since its side then had drivers enough to hide the other's, and the advice did not work. For a rare side the advice is the condition that leaves it out, and a test pastes that in
and asks again. Rules about wordings, such as "warn of each log()", would have been simpler. They would warn of `log(tip_cents)`, whose zeros are common and do no harm, and of a log that the `WHERE` has already seen to.

A table was thin if under half of its cells would show, and those that its own `WHERE` leaves out were counted. So the advice to choose some cities could never help. It now goes by the cells that would show if all had drivers.

It is still a guess. It spreads the drivers over all the charter's cities, so it calls the tutorial's study of two cities thin, and says why it may be wrong. It knows nothing of which cities the new drivers are in, so it cannot foresee [TC1](bugs/TC1-thin-cell-changes-a-term.md).

"Put it before them" was said even of a first question. The audit's first half already tests each claim alone, so now that is said only if some claim passed there.

## The month beside `date_trunc`

One is a condition on the month, and the other on the clock, so they were two keys: 144 combinations for a year, of which 132 can have no trip. I took that for a cost alone. But an empty atom looks like a thin one, so the second table also differed from the first by atoms with no
drivers (by reading; I did not run it). A study's grid now folds the month into the clock, where that at least halves their combinations. A year has 12.

Folding always would make a lone `month(x)` compare the clock with 32 ranges for each level. And a lone question's grid is left alone, since its stored outputs are read by the order of its atoms.

## Amount A to Amount Z

Reviewers are shown what the lowered plan computes, so that no alias can mislead. Each amount had a letter and a sentence at the end, and reading one question meant chasing a chain of them. They now stand where they are used, in brackets.
Only one of over 300 characters still gets a letter, since shared parts could otherwise double the text at each level.
