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

**Cost.** A round trip for each such command. While no committee at all has a quorum they wait out their time, `jobs` takes two seconds longer, and `result` does not tell of a job that ended without an answer.
