# C26. After a decree, an analyst whose time ran out was told that trips could be given up

**Status:** partly fixed

**Found by.** Somebody who attacked the later fixes to decrees, with lying leaders.

**How it showed.** Lying leaders slowed a salvage from two heirs, and a question's 180 s ran out with 4 of 40 batches to come. The command refused the job, and spoke of the groups excluding those trips as lost.
They were on their way. Groups that took the hint would have given up acknowledged trips.

**Cause.** At `--timeout` the client counted the holders that the log knows. After a decree the log may not know them yet. The refusal that comes before a timeout allowed for that, and this one did not.

**Fix.** Both ask first whether the log knows a partition's holders. If it may not, a timeout is only a timeout, with exit code 4, and the job is refused once no part has arrived for two minutes.

That later refusal at first had the same words, also while heirs waited for [`accept-term`](K46-old-councils-forge.md) or a rescue could still succeed. So had that of a client which had not heard of the decree.
Now a refusal speaks of giving trips up only if it was counted by a log that moves, that knows every holder, and that has t of them or fewer. Otherwise it says which of those is not so,
and after a decree it points to the line in the nodes' logs. A count during which a decree arrives is thrown away.

The reason that a partition "is being rescued" named neither members, council nor disk, so the checker would have failed a run that met it with too many down. It now says whose members lack the trips. The checker is unchanged.

**Test.** `heirs::trips_whose_deeds_cannot_show_their_descent_…` now asks while the heirs wait. Without the fix it is told that none of them is left. The run with the lying leaders was not repeated.
It also reads the words of the later refusal. So do `liars::with_four_honest_members_and_two_liars_…`, for a rescue that could yet succeed, and `jobs::an_analyst_who_cannot_hear_the_log_…`. Those two failed on the old words, and a command that was asked while the heirs waited gave the old words before the fix and the new ones after.
No test has a decree arrive during a count.

**Cost.** Trips that are really lost before their partition's first handoff after a decree take two minutes to be called so, whatever the timeout.
A client that follows an old council which is still running knows of no decree, and speaks for that log alone.

**Second reading.** By reading, it found no test or promise that needs the old refusal. It found that a client which had not yet heard of the decree could still give it, which led to the second fix.

## The log itself still called them lost

The words were mended, but `group exclude --lost` went on listing such batches, and the log took the petition. The test showed more than the reading had: that was so even after an heir had been taken back,
since the log counts no holder of an heir's sharings until they are salvaged.

| Option | Outcome |
| --- | --- |
| Refuse for as long as heirs are sought | The search ends with a handoff, which needs those very batches. The partition would be stuck for good |
| Refuse for a day | An heir may be away for two, and a true loss would stop every job for that day |
| Have the command ask the nodes whether they hold dropped shares | Liars could say yes for ever, and a node that is off says nothing |
| Treat them as batches that await a salvage | **Chosen.** They take `--unrescued`, and the refusal says what to try first |

A petition with `--unrescued` is void for those batches if an heir has shown its deed since it was begun. Both rules hold from rules 3 on.

**What is left.** Groups that insist can give up batches whose heirs are switched off, or wait for `accept-term`. To the log that is the same as there being no heir, in which case it must let them. So no fix is possible.

Nor can the log take such an heir back afterwards. By then versions have been answered without those batches, and drivers have been told to send the trips again, which would count twice. The heir's members have also erased their shares once the search ended.

**Tests.** `rules/heirs.rs` has `batches_that_heirs_may_bring_are_not_lost_while_later_ones_are`, which failed without each of the two rules, and an expected failure for what is left.

## Read once more

No fix was found. These were thought through, and none was built.

| Idea | Why it fails |
| --- | --- |
| Take `--unrescued` only once all but t of the roster have registered since the decree, so that no heir can be away whole | An heir may be made of nodes that joined in the dropped blocks. And the decree usually follows the loss of many nodes, who never register, so the partition would be stuck for good. |
| Count the silent nodes in the refusal | It is a warning, and groups that insist have had one. |
| Heirs keep their shares after the batches are given up, and the log takes back the trips whose tags are new | Shares that nobody erases add up to a quorum over the years, withdrawn trips among them. And the answers in between would stay as they were. |

## The third idea, built

The log was changed to take an heir's deed after the give-up, and to count the kept batches again. The expected failure then passed. It was tried on a batch of nine drivers and 72 rows, who send their trips again as they are told to, before the heir returns.

| The partition had | Rows that count afterwards | Right | Records of the batch |
| --- | --- | --- | --- |
| a later batch of 8 rows too | 152 | 80 | kept |
| nothing else | 144 | 72 | forgotten at the give-up, so no member can prove whose rows they are |

So it turned a loss that every answer declares into a wrong answer, and was taken out. Leaving out the old uploads of whoever has uploaded since would mend the first row, but not the second. It would also hand an analyst two versions that differ by just the drivers who did not return, which may be one.
And the old council's key would have to count for ever ([K46](K46-old-councils-forge.md)), with nothing left to say that a partition has too few holders.

**So no fix is possible within the promises.** Until the heir shows its deed, the log's blocks are the same whether it is switched off or destroyed. If it is destroyed the groups must be able to give up, so they can in both cases. What follows must then be the same too: trips are sent again, and versions answered.
