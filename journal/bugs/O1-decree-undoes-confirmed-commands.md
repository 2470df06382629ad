# O1. A decree undid what commands had confirmed

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** With the committee down, `cancel`, `group revoke`, `exclude` and `expel` all said that they were done. The council's disks were then lost, and the groups made a decree with every pledge.
The cancelled job was answered (P16), the revoked analyst asked questions (P47), the excluded driver's trips counted, and the expelled group vouched again. The folder that had seen the expulsion refused the new log for ever.

**Cause.** That of [Q2](Q2-decree-drops-admitted-jobs.md), whose fix covered only admissions: the commands returned on the council's word, and a decree keeps only what the committees have.
And a reader refused any decree that lacked an admission or expulsion which it knew of, though no committee had ever had it.

**Fix.**
- `cancel`, in Python too, and every `group` command that writes to the log go through `Client::submit_for_good`. It waits until 2t+1 members of some committee have the entry's block, and submits again if a decree drops it.
  It waits for an entry that was there already, too. An exclusion's signatures are of one era, so that command says that the groups must sign again.
- The entry is in force as soon as the council has it, so the groups can act while committees are down. If time runs out, the command ends with code 4 and says that a decree could still undo it. It can be given again,
  which `add-cities`, `raise-bound` and `exclude --lost` used to refuse. Before the first draw nothing is waited for, since no decree starts from there.
- `query` and `result` tell of a cancellation or a refusal by the log only with the same word. `jobs` waits two seconds for it, and says whether it came. Python's `submit` waits for it.
  A client that refuses a job whose trips are out of reach says so if its cancellation is not confirmed.
- A page takes it only from 2t+1 members that a job is held or refused, and they say so only of what they have on disk.
- A reader lets a decree that starts from before its own state drop admissions and expulsions, if most of the committees that it knows have pledged, or a majority of the groups that it knows has signed.
  Without either, the decree is just what expelled groups could forge, and is still refused.

**Tests.** `undoing::what_a_command_has_confirmed_holds_after_a_decree`, the ledger's `a_reader_lets_a_decree_drop_an_expulsion_only_on_the_word_of_the_committees_or_of_the_groups_that_it_knows`, and `web/test/following.test.ts`.
One test in `poison.rs` had `cancel` succeed with two of four members dead, which is the bug. It now sees the log take the cancellation while they are dead, and the command succeed once they are back.

**What a second tester found in the fix.** These are fixed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `exclude --lost` with the petition of an earlier outage said "It is carried out", and gave up nothing. The fix had brought this in. | It let through any petition whose batches were given up, so that the command could be given again. | That is refused if the partition has lost other batches. A petition that changes nothing says so. | `exclusions::the_petition_of_an_earlier_loss_is_refused_in_a_later_one` |
| With the committee down, `cancel` of an answered job said "it is in the log, and in force". A cancellation that was given again, as advised, ended with "has already ended". | The log calls a cancellation repeated however the job has ended. | The client reads how it ended. An answered job is refused at once, and the analyst's own cancellation succeeds once a committee has it. | `undoing::a_cancellation_that_is_given_again_goes_by_how_the_job_ended` |
| Once an admission had raised the majority, a command that was given again said "Pass the file on" with code 0, or ended with code 2. | Signatures were counted against today's majority first. | The log says that a petition is in force before it looks at signatures. The command asks that first, and then waits for a committee. | `undoing::a_petition_that_was_carried_out_is_confirmed_though_the_majority_has_risen_since` |
| A folder that had seen a dropped expulsion, and was next used after a second decree, refused the log for ever. | Any state of an earlier era counted as kept by the last decree. | Such a reader takes the decree on the same word as one that starts from before its state. | The ledger's `a_reader_that_missed_the_decree_which_dropped_an_expulsion_takes_the_next_on_the_same_word` |
| With two partitions, one of them short of a quorum, a page never told that a job was held or refused. The fix had brought this in. It was found by reading. | It wanted 2t+1 of both the committees that it asks. | It takes 2t+1 of one, drawn anew at each try, and t+1 of the other. | "a quorum of one committee is enough" in `web/test/testimony.test.ts` |
| An empty `jobs --open` did not say that a decree could open a job again. It was found by reading. | An empty list was never checked. | That one is. | The test of a cancellation that is given again |

`scheduling.rs` had a second `cancel` of the same job fail. It now has that succeed, and has `cancel` of an answered job fail instead.

**Cost.** A round trip for each such command. While no committee at all has a quorum they wait out their time, `jobs` takes two seconds longer, and `result` does not tell of a job that ended without an answer.
