# RG1. Nodes missed a registration after the log's clock had leapt

**Status:** fixed.

**Found by** CI, where the set-up of `test_archive.py` failed once in four runs, and by reading the logs that it left.

**How it showed.** A day passed, a new council sat, and no committee was drawn. The four nodes were all up. In that network a committee takes all four, so one absent node uses the epoch's draw up.

**Cause.** A node's answer to a registration counts only with two others' word that they have reached it, which is good for ten minutes of the log's clock. The node renewed that word by its own timer, every two minutes, and at a registration
unless it had done so for another in the last 30 s. A leap of the clocks, or a machine's sleep, ages the word and not the timer. So the log refused the answers until then.
Usually all four were refused together, the registration had no turnout, and the next one succeeded. If three had just renewed theirs, it had its turnout without the fourth.

**Wrong guess.** That the mend for [FS11](FS11-newcomers-absent.md) had brought it in. That changed when a node answers, and not what it answers with.

**Fix.** The renewal goes by the log's clock, and the timer is gone.

**Test.** `nodes_answer_a_registration_that_opens_as_the_logs_clock_leaps` in `lab/tests/world.rs`. With the timer, all three seeds hold living nodes absent. That this was the fault in CI is inferred: nodes do not log a refused answer.

**Cost.** None: the word is renewed as often as before.
