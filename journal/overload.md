# Overload slows work, and does not undo it

## The problem

After a storm among 256 nodes on ten saturated cores, 3 of 17 partitions were whole at 640 s. Blocks were 6 to 22 s old, and 1,232 of 1,778 requests for a handoff's step lacked a quorum.
With a third of the jobs all were whole in 178 s. So the network did not merely slow down: past some load it spent its time on work that then expired.

## What expired

| Where | Before | Now |
| --- | --- | --- |
| a node's state | it began no batch, repair, alarm or answer to a registration unless its last block was under 3 s old | 30 s |
| a member that was asked to join or to sign | it refused after 5 s, as one must that is 6 s behind the caller | it has 30 s |
| the caller | it gave up after 5 s, and after a `Countersign` carried its loads again | it waits on for members that it needs and that answer probes, up to 30 s |
| signatures | 15 s, or 30 for a batch, from the date of the signer's last block | 55 s |
| an upstream | left after every late block, for any node of the network, at a handshake each | kept for a time that doubles up to 30 s, and taken from the usual relays while blocks keep coming |
| an entry that waits for the log | its poster checked all its signatures again at every block | a node remembers the last 8,192 that were genuine |
| a missed probe | it raised the alarm 5 s later, even if the node had learnt meanwhile that the link lags by more | it must still be overdue then |

The three times fit together. A signature is dated by a state that is under 30 s old, and has 25 s more to reach the log. A node that is further behind begins nothing, which sheds load until it has caught up.
Workers already took messages on a state of up to a minute, and liars could already pass a minute off as a clock's error. So no older state is acted on than could be before.

A re-sharing that passes over a member who is not absent keeps its 15 s. That one drops a holder, and a liar could keep it until the holder was back.

| Not chosen | Why |
| --- | --- |
| a life that the leader chooses, and doubles | a new field in a statement that old blocks and records have |
| a life that the log stretches when entries come late | liars can make entries late, so it is as safe as its bound. And a member must know when its signature has run out |
| a life counted in blocks | it helps when the council is slow, but not when its followers are |
| two minutes | a step of the log's clock of over a minute must outlast every signature |

It costs a leader whose entry has failed 55 s before it can lead again, where it was 15, since its fellows keep what they have signed for. Others can lead meanwhile.

**Wrong guess:** that the signatures' life was why requests lacked a quorum. Those requests never reached the log. Members had refused them after 5 s.
