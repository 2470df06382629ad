# PG34 and PG35. The page asked too much, and forgot the answers

**Status:** fixed

**Found by.** A test of the driver's page. Plain notes took 4 to 10 answers among 23 drop-downs. One new kind of cell in next week's file lost them all.

**Cause.** The page kept a whole recipe, with the guesses and the answers mixed. A recipe is safe only for a file that gives the same guesses, so those were hashed into its key.
And each guess had a drop-down in plain view, since nothing else showed how the file was read.

**Fix.** Only the answers are kept, by the headings, and they are laid over each file's own guesses. Open questions are in view, and the guesses are folded away under three rows as they were read.
A column that is made a field's own leaves the card of unknown columns, where ignoring it used to clear the pay.

| Next week's file has | Answers before | Now |
| --- | --- | --- |
| a first cash tip, which the totals bear out | all | none |
| 1 hr 5 min among minutes | all | none |
| no cash tip at all | all | none |
| a first cash tip, and no totals | all | two, both about it |
| a kind of ride with an unknown name | all | one, about that name |

**A wrong guess.** That the answers alone would do. A column of ride types is guessed only while all its names are known, and dates show their order only after the 12th.
So what was guessed is kept too, and used only where the new file leaves it open.

**Still asked each time.** AM or PM, and the like. They are facts about one week's rows, and a wrong one moves trips with no sign of it.

**Earlier releases' answers** are under a digest that cannot be made again. One is taken for a file that has every column that it names, and no other that matters.

**Test.** `web/test/remembering.test.ts`, and `web/test/browser/notes.ts`.
