# X3c. One lost record of an old volume left the others unprovable

**Status:** partly fixed

**Found by.** The design of [amendments](../lost-records.md), which left it out.

**How it showed.** With one record destroyed at every keeper of an old volume, no node that had restarted could prove any of its 512.

**Cause.** A path needs every other leaf, and only recent volumes could be amended.

**Fix.** Under rules 3 the first of an old volume's committees may amend it too.

Just allowing that would lose data. Every node has a recent volume, but a new committee must fetch an old one, and would blank all of it if its last keepers were away for a grace period.
So for an old volume a member is stalled only if each of its gaps begins at damage in its own file.

**What failed.** At first the test lost the whole volume. A search that had begun before the amendment went on by the old roots, and so set the amended book aside at every keeper. Each look now reads the state afresh.

**Test.** `a_record_that_all_keepers_of_an_old_volume_have_lost_costs_no_other_and_one_that_is_away_is_waited_for` in `network/volumes.rs`.

**Cost.** A member looks at the gaps of its old volumes every two seconds, in memory.

## A committee that never had the record

That left two cases: a committee that is replaced before it has amended, and copies that are all cut between two records. Each looks like an unfinished fetch. Clients read the history from its end, so such a hole hid every earlier job too.

| Option | Outcome |
| --- | --- |
| Take records on the word of t+1 former keepers | Not built. The state does not know who those were, and any t+1 liars could forge an answer |
| Have the handoff wait for the amendment | Not built. A lost volume would then cost a partition its trips |
| Keep a finished volume's leaves in a second file | **Chosen.** They fit the root whatever else is lost, and prove each record that is left |

Whoever shows the leaves has had the whole volume, or lies. So a record is lost if 2t+1 such nodes say that they lack it, and nobody hands it over for 30 s and a grace period (`amending/gleaning.rs`).
A node whose book is gone deletes the leaves too, or a second fetch that is cut off would look like a loss.

**Test.** `a_committee_amends_old_volumes_that_are_cut_short_or_that_only_its_predecessors_have_with_a_hole`, which failed without the fix.

**Cost.** 16 kB for each volume, and a new call, which a stalled member makes of every node each 15 s. If every honest keeper of all three committees is away for that long, 2t+1 liars can have a record blanked.

**What is left.** With fewer such nodes, the committee sees just what it would if the keepers were away. A blank cannot be undone, so it waits. The expected failure is in `network/volumes.rs`.

## The rest of X3

**A batch with neither record nor shares stops its partition** until the groups give it up. A build was tried that blanks the record as soon as the log knows of no holder.
Three batches of six trips were saved, and the second's record and files taken away. New trips were sent, and then the files were put back.

| | New trips | Once the files were back |
| --- | --- | --- |
| as it is | no receipt in 90 s | all 18 trips were counted |
| with the early blank | saved | the job was refused 20 s later, since the batch still had no holder |

So that trades a wait for acknowledged trips, and was left out. The expected failure is in `network/lost_records.rs`.

**A decree can cost public records that only damaged nodes had.** A build was tried in which a member does not go to the decree's start without them. The council was wiped, three members had old logs, one of those was down, and the fourth had lost its volume.
As it is, the decree came into force, and the log no longer had the job. With the change, two tries got too few pledges, so there was no log at all. No disk had the record in either run, so waiting could not bring it back. That was left out too. The expected failure is in `network/bystanders.rs`.

## Read once more

No fix was found. These were thought through, and none was built.

| Case | Idea | Why it fails |
| --- | --- | --- |
| a batch with neither record nor shares | Save new batches behind the hole, and leave only the jobs waiting | The record has its drivers' sequence numbers. Uploads that are sent again would be saved again, and count twice if the files came back. |
| | Keep each record's hash in the state, so that its neighbours stay provable | The state would grow with every batch ([C6](C6-H5-state-without-bound.md)), and the numbers would still be unknown. |
| an old volume that is gone | Clients pass over it, and say so | A job's later records may be in it, so a list could show an answered job as waiting, and "no such job" would be a guess. It could serve `result` for a job whose answer is found in an older volume. That loses nothing and gives no wrong answer today, so it was left. |
| | The groups give the volume up, as they do a batch | It is sound, but takes a new resolution and a command, and ends a wait only by destroying what may come back. |
| public records that only damaged nodes had | Carry them in the state until a committee confirms them | An answer may be a megabyte, and no disk has the record by the time that it matters. |

## Clients pass over a volume that is gone

Of the two ideas for an old volume, the first was built. The objection was that a job's end may be in the volume. But the state says which jobs are open, so one that is not open and has no end is simply left out, and a blank stands for nobody's end once a volume is missed.

A reader passes over an old volume after 15 s without a reply. `result` and `export` are done as soon as they have found both records. Otherwise the walk begins again with twice the patience, so "no such job" is never a guess,
and a slow link gets there in the end. When its time is up, `jobs` prints all that it has read, names the volumes that it lacks, and exits with 4. A reviewer's brief still waits, since a precedent that is missing would change it.

That makes the groups' resolution needless. It would only turn that exit code into 0, at the price of whatever a returning keeper still has.

**Test.** `an_old_volume_of_which_nothing_is_left_hides_no_other`, which was the expected failure. That wanted exit code 0 of an incomplete list. It now wants 4, every listed job in its true state, and the oldest job's answer and exhibit.

**Cost.** An old job takes 15 s more for each lost volume after it. A list that waits reads the history again at each doubling.

The liars of "A committee that never had the record" are [UL2](UL2-strangers-blank-a-record.md). The other two cases of X3 stay as above.
