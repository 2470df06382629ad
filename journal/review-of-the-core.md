# A hostile review of the protocol core

Somebody who had not written `crates/sharing` or `crates/committee` read them to break the five promises. This is a reading
and some mounted attacks, not a proof.

**Not found:** a wrong result, a leak to t members, a way to frame an honest node, a panic from a peer's message, or an
inexact gadget. The forgeries that were tried are in `crates/lab/tests/attacks/verdicts.rs`.

**Found:** liveness was much weaker than `docs/protocol.md` said. Its argument is that on a timely network only liars get
strikes. The simulator's liars misbehave at random and never tested it: a liar that *aims* could have its victim struck in its
place, stay in the crew, and do the same in the next attempt, for good. Each test mounts one round of that, and
[goes red](attacks.md) on the code as it was. That it can be repeated is argued, not run.

## Fixed

| | The attack | The fix |
| --- | --- | --- |
| 1 | A dealer hands its victim rubbish unasked. The victim's one rejection reaches the witnesses before they have a case, so a later rubbish handover counts as paid. | Every unusable handover is rejected, to whoever brought it. |
| 2 | Ed25519 lets a signer make many signatures on one message. The victim gets the note under one, with no parcel, and then ignores the parcel that comes under another. It is no second version, so nobody is named. | Notes are told apart by their headers. |
| 3 | The victim is a witness. Each empty complaint about an old step restarts its clock, so it never makes its own. | Only the conductor's clock restarts. |
| 4 | A speaker sends its note to the conductor alone, after the others' third and last complaint. Nothing passed it on. | A witness serves those waiting when the note comes. |
| 5 | The liars feed the followers each note just in time, while the crew races on to an opening, where the liars give no shares. The followers never complain, are struck with the liars, and the crew stays as it was. | A member reports progress once a timeout. |
| 6 | A liar proves itself two-faced to one member only, which stops and is struck. This ends when all have seen it, so it cost attempts, not the task. | The member passes the verdict to the conductor. |
| 7 | A dealer let go of an attempt 13 timeouts after its own part. Liars can drag an attempt out for longer, and then complain of that dealer. The test holds the fix; the dragging is not mounted. | Each further attempt is kept twice as long. |
| 8 | Liars claim a sharing that only t+1 honest members hold, then give wrong shares. No 2t+1 agree, nobody can be blamed, and the conductor chose the same sharing for ever, even after a good one had been made. | The inputs take the blame, and their rivals get a turn. |
| 9 | A note of any length was kept, one for each opening, and passed on to whoever asked. So was a handover passed on. A parcel as long as a link allows made a verdict too long to send, so its victim stopped and nobody knew why. | What is longer than its step calls for counts as never sent. |
| 10 | A false verdict of 2 kB could make its judge expand a seed to 128 MB, again and again. | One false verdict for each peer and task. |
| 11 | Each demand, of about 100 bytes, cost its dealer a whole dealing: up to n(t+1) of them a step. No test, since only time shows it. | It deals again once. |
| 12 | The epoch key was documented as wiped, and was not: `hpke` leaves off the feature of `x25519-dalek` that does it. Shares and the PRG's round keys were not wiped either. | All three are, and a test reads the process's memory. |

For 8 we also thought of striking everybody in the failed attempt, and of shuffling the order of trust. With the first the
thin sharing can still reach its quorum first; with the second the odds can be as low as 1 in 715 at n = 13.

After these fixes, seeds from 1,000 on passed: 3,000 at n = 4, 1,500 at n = 7, 400 at n = 13 and 20 at n = 31.

## Still open

Long evidence, and the log's defence against 10, have since been [dealt with](verdicts.md), and [slowness](stallers.md) in part.

- **A liar can multiply the work.** It can conduct without end, and one `YourTurn` to all makes every member conduct once.
  Early messages are bounded at 48 MB for each sender *and task*, so the node must bound their sum.
- **Thin sharings in several slots** can alternate so that no choice is good in all. Then only making the inputs again helps,
  and a liar that can conduct a new thin sharing each time may keep that up.
- **A signed note of the wrong shape** is treated as silence: its signer is struck, not named.
- **Large committees.** A dealing is sound to 2^(n+1)/p² for each set of hashes tried, which is 2^-96 at n = 31 and no bound at
  all at the 127 seats that the code accepts.
- **Wiping is partial.** Parcels, the folded vectors of a proof, plain `Vec<Fp>` temporaries and copies left by moves are not
  wiped. What wiping shares costs in time was not measured.

## Can the random trials fail?

Bugs were planted one at a time in a scratch copy, and the sweeps of `crates/lab/tests/trials.rs` were run: 400 seeds at n = 4
and 200 at n = 7.

| Planted | Seeds that failed, n = 4 and 7 | The first said |
| --- | --- | --- |
| no proof is made | 10, 7 | wrong result |
| the last products are not proved | 1, 1 | wrong result |
| every proof passes | 30, 27 | got away |
| a transfer stands though a dealer is off | 27, 20 | wrong result |
| a rescue takes the first subset † | 23, 14 | wrong result |
| the view leaves out the bodies † | 6, 9 | named wrongly |
| no verdict on a wrong opening | 18, 17 | got away |
| … on a failed proof or transfer † | 76, 62 | got away |
| … on a late wrong opening | 1, 0 | got away |
| … on a bad parcel | 9, 11 | got away |
| … on a false complaint | 10, 5 | got away |
| … on two versions † | 1, 4 | got away |
| … on a wrong fingerprint † | 21, 18 | got away |
| … on any but the first who fails a check | 0, 2 | got away |
| nobody is ever struck † | 8, 16 | did not finish |
| **no witness hears a complaint** † | 0, 0 | |
| **nothing is endorsed** † | 0, 0 | |

† With the deadline cut from an hour to a minute of virtual time, under which the sound code passes too.

So the trials do hold exactness and naming, thinly in places. They hold liveness only against liars that do not aim, and
privacy not at all: the last two bugs are caught by the attack tests. And a bug that leaves a liar unnamed makes attempts spin
for the whole hour, so the sweep seems to hang: dropping the verdict on failed checks, or on two versions, had not ended after
400 seconds on a busy machine.

## The two-faced test that was changed

`each_provable_attack_is_named_for_what_it_is_and_no_other_is_named` expected a two-faced liar to be named only as two-faced,
failed, and was changed to expect a wrong opening as well. The test was wrong, not the system: a follower speaks only in
openings, where its second version is a signed wrong share, and only members who hold both versions could prove more.

The replacement was a little looser: it would pass if a member of the *crew* were named for a wrong opening too.
`a_two_faced_liar_is_named_for_a_wrong_opening_only_from_outside_the_crew` now holds that, for every verdict of the same runs.
