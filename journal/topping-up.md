# Topping up

A batch is acknowledged on 2t+1 signatures. With t members down, a job needs 2t+1 *live* members who hold one sharing of
every batch, so the members who missed a batch, or lost it, must get it. Figures are from a debug build at `opt-level = 2`,
on a 32-core machine that others kept at a load of 100 to 190.

## When the log may replace a sharing

The design said "only if the new one has more holders". That is wrong both ways. At n = 13:

- Nine sign a batch, and four of them go down. The nine who are up can never be more than nine, so jobs wait for ever.
- Nine honest members hold a batch. A lying conductor picks six of them and four liars. Ten is more than nine, and the
  honest holders have gone from nine to six.

| Option | Why not, or why |
| --- | --- |
| the signers include every old holder | one dead or silent holder blocks it |
| repair a member's share of the *old* sharing, and replace nothing | only ever adds holders, but needs 2t+1 honest holders. A rescue finds the secret, not the polynomial, since liars' errors may cancel at zero alone. So the first case above still needs a rule |
| keep both sharings until one has all n | the only option that is safe under any delays. It doubles the disk for as long as one member is down, and jobs must choose among sharings |
| **every old holder signs or is passed over, and each batch gains a holder** | chosen |

`passed_over` is part of what 2t+1 members sign, so t+1 honest ones vouch for it. A member passes over a holder only if

1. it does not answer this member's probe, or
2. it answers, but did not sign for the last errand that *this member itself* led.

The second is for a liar that answers probes and takes no part. Seen from outside, that cannot be told from an honest
member whom a lying leader left out. So a member that is asked to pass over a live holder refuses, and leads the same
errand itself. If the holder signs, nobody is dropped. If not, this member has seen it for itself.

So on a timely network no honest holder that answers is ever dropped. Under arbitrary delays an honest holder can be taken
for silent, and then the floor is that of a fresh receipt: t+1 honest disks. A holder that is down when a batch is
re-shared has to be topped up when it returns.

## Who starts the work

Deriving the task from the log, as saving and jobs do, would need agreement on who is alive. Instead the member that lacks
batches *leads an errand*: it names the batches, the source and the method, has the others take their places, and is the
only conductor. Nothing is then done for a member that is not there, and all work can be charged to somebody.

Nobody can check a claim to lack a batch. Each member may have every batch re-shared once at full speed; asking for one
again must follow a pause that doubles, up to 55 minutes. In the unit test a member that always asks is served between 24
and 48 times in a day. Errands that *fail* are not charged: a liar can keep one attempt of 2 MB going at each fellow.

An attempt carries about 2^18 elements: up to 128 small batches, or a slice of the rows of a large one. Each slice takes
the batch's seal key along, so that it can be rescued alone. [Convoys](convoys.md) have since changed this.

## Leaders who get nowhere

A member that never conducts never gets what it lacks. That harms only itself, until fewer than 2t+1 hold everything; then jobs stop,
though it would take part in another's errand. So then a holder leads, after 35 s in which no part has arrived.

| Option | Why not, or why |
| --- | --- |
| holders always lead for those who lack | liars could spend the holders' allowances, which those need when their own disks fail |
| any member may conduct an errand's parts | the leader would learn nothing of who takes part, and passing over rests on that |
| **holders lead only while jobs cannot run, 35 s apart, and each then rests a minute** | chosen. A minute's quiet forgives a pass, and 35 s outlast a first part, so a crowded committee gets about one more errand |

Reading that code showed a worse thing. Members wait up to 180 s for a fellow's convoy, and any call counted as a sign of life, so one
liar could have allowed a handoff one load in three minutes. A leader that is waited for in vain is now marked like a conductor that
wastes its turn. Ignoring every such leader was not chosen: in a storm all are slow, and all would then lead at once. Marks single
out at most t.

## Finding out

A member scrubs its whole store at the start, when a read fails, and otherwise for a thousandth of the time (at most every
20 s). Ten runs at n = 4 with 12,000 trips: from a wiped member's finding its loss to `status` listing it as a holder took
1.8 to 3.2 s, of which 2.5 s is a deliberate wait for batches that are merely late.

**What went wrong.** In three of those ten runs the member was listed too early, and a job then took 20 s. The scrub at
the start runs when the state is less than 3 s old, and the member had signed batches in those 3 s, just before it was
wiped. It found them only at its next scrub. The tests passed all the same; one of them was oddly slow. Now a seat checks
its disk against every record that bears its own signature.
