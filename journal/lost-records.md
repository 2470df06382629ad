# A lost record costs one batch at most

## The problem

Four ways to lose a partition were open, three of them as expected failures in `bystanders.rs`. See [X3](bugs/X3-decree-beyond-the-records.md) and
[X3b](bugs/X3b-pledges-without-records.md).

1. Every copy of one batch's record is destroyed. No seat reads past it, and after a grace period all members say that they hold nothing.
2. A decree without pledges hears only t members, and starts from a state whose records nobody has.
3. Liars show those records to the groups, and to nobody else.
4. A damaged member and one that missed a decree are ahead, and the others refuse to follow them, so no start gets its pledges.

They have two causes. A state could count a record that nobody had. And a Merkle path needs every other leaf of its tree.
Three earlier fixes had each added a rule about who may go to such a state, and a tester got round each.

## No state is ahead of its records

A record now stays in the state until its committee's next signed entry, and members sync their books before they sign. That removed the check of
records in a pledge, the draft's own fetching of records, and the wait for partitions' records before a jump.

It also makes every node's copy of every partition's recent records needless, which is 160 MB a node at two million uploads an epoch. I first deleted those books, and the tests of all
four cases passed their trips' checks without them. They are back as spare copies that nothing waits for. Their code must stay for rules 1 anyway, and a true copy is better than a stand-in, which costs a salvage.
To drop them, keep in `Title::common` only what `State::has_uncarried` says. While they stay, an amendment must move `drawn_after`, from which they begin.

- **Does the next batch confirm re-sharings too?** No. Its signers may have read the log long before, when their round began. So a re-sharing is confirmed by
  the next one, or by a handover, and only if it is older than their `made_ms`. Two blocks can have one time, so the comparison is strict.
- **A new entry that confirms** would empty the state of an idle partition sooner. It would take 2t+1 more signatures for each batch, to save 150 bytes and 81 an upload. Not built.
- **The sync is at the start of a round,** and not beside the write of the shares. An idle committee has then done it before the upload comes. Beside the write it would also
  have let a member with a hole stage a rival batch every five seconds, for as long as it could not sign.
- **Records from before the switch** are in no state, and the switch cannot put them there, since it has only their hashes. So nodes still fetch a history before they jump,
  until its committee has signed once under rules 2. That is within an epoch.

The plan was also to delete the fetch before a jump, and the draft's ceiling. That was wrong: both also guard the public records, which no state can carry, since an answer
may be a megabyte and no committee signs for having it. Without the ceiling one liar could show a later state, keep its answers back, and have them lost. Both stay.

## Amending a history

The plan was to take a record on the word of t+1 wherever no path can be made. Paths are checked in five places: by members, drivers, gateways, exhibits, and by the log itself, in a
withdrawal. Each would have needed a second way, for ever, since the hole never closes. Instead the committee gives its word once, to the log, which takes new roots. Nothing that checks a path has changed.

While looking for what a blank would break, I found that most lost records need none. A batch's file in the store has its position and its uploads' papers, which is all that
a seat or a driver reads of the record but the name of the first sharing. So the record is made again, and the sharing is salvaged, as after a decree. That also covers a committee that loses all its books.

Options that were thought through, and dropped:

| Option | Why not |
| --- | --- |
| Check later batches by their chain of `previous` hashes | It covers neither positions nor anything before the hole. |
| Each member skips a lost re-sharing by itself | Members would differ on which sharing is current, and the log would count holders that no job could use. |
| Stand-ins for the whole history, so that all agree without talking | One lost record would put every batch of the tenure in doubt, and the groups might give them all up. So the proposer asks what each lacks. |
| Take the lost sharing's name from the store | A store may have several. With the wrong one as the first, the next re-sharing's record would mark the current one as spent. |
| t+1 signers | One honest signer does make it true. But t liars and one member with an empty disk could then have sound batches salvaged. It takes 2t+1 while so many serve. |
| Blank a batch on the committee's word | A timeout would then decide that trips are lost. The groups decide that, as for shares. The price is that the partition waits for them. |

Traps, all found by reading:

- A driver's later uploads skip the sequence number that was in the blank. The index fills such gaps, and the driver must then believe that an upload is lost with no record to show it.
  On one member's word, a liar could say so of any upload, and its trips would count twice. It takes t+1.
- After a split, the upper half's book is copied from the lower's. A stand-in that the lower half made lists only its own drivers. So each says which range it is for.
- A book that does not fit the log is set aside. Copying it again from before the split would have done that at every block.
- A member used to say that it held nothing when it could not get a record. That is what turned one record into a partition for the groups to give up. It now disclaims only batches of which it has neither record nor shares.
- A read that fails is not a gap. Otherwise a bad package could have sound answers blanked.
- With public records unguarded, the fourth case came back: a hole in the open volume made every later answer unprovable. So recent volumes are amended too, and a node that
  is bound to a decree goes to its start without them. A blank destroys an answer, so there a member signs only for exactly its own gaps.

## A batch that awaits its salvage is not lost

A stand-in names no sharing, so after an amendment each member's audit says that it lacks the batch. At first the manual only warned of that. In `rules/salvaging.rs` the log then took
a plain petition for such a batch, and by the code a job's refusal would have advised one after 10 s. A salvage of a whole partition on narrow links takes far longer.

The state now lists the batches that had t+1 holders when an amendment bore on them, until each is shared anew or given up. Both halves of a split inherit the list. The command and the log ask one function what is lost.
For that the amendment itself now says which records it replaces, which only the call between members did.

| Option | Why not |
| --- | --- |
| Set `decreed_after`, as for heirs | I expected to reuse it. But it guards only a job's refusal, and not the petition. It also stops splits, and keeps the search for heirs open. Only the job's patience is shared. |
| Ask the members in the command | They answer only fellows, t liars and one holder could block a true loss, and the log would still take the petition. |
| Refuse every petition until the next handoff | A batch that is gone stops that handoff. |
| Let the list lapse after a time | One batch can take an hour, and a timeout would decide that trips are lost. `--unrescued` already is the groups' word that rescues keep failing. |
| List every batch at any amendment | A later, true loss would need `--unrescued` for no reason. It is so only for a lost re-sharing, whose batches nobody knows. |

After a decree, a plain petition can still give up batches that heirs might yet bring. No refusal advises it ([C26](bugs/C26-lost-too-soon.md)).

## What it costs

Each batch and each re-sharing takes a sync of one book and of its folder at every member. I did not measure that by itself, since the machine was overloaded throughout.
The state gains a record for each partition, of about 150 bytes and 81 an upload.

On four nodes with a grace period of 4 s, and one answer destroyed in every copy, the log took the amendment 43 s after the restart.

One mistake got as far as a test. A driver took the word of t+1 members that a lost batch had its sequence number. But when a partition has lost everything it forgets its numbers, and members
that lag by a block still say so. The driver then waited for ever for an upload that nobody listed (`exclusions::trips_that_too_few_members_hold_get_no_receipt_until_they_are_saved_anew`).

## Tests

`rules/records.rs` and `network/lost_records.rs` are new, and `network/bystanders.rs` has cases 2 to 4. Its older tests expected a decree to drop the last batch when only a damaged
node had its state, or to get no pledges. With the same faults they now expect every trip.
