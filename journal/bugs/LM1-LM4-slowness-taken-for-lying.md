# LM1 to LM4, HC1. Repairs took slowness for lying, and answered it with more load

**Status:** fixed

**Found by** tests of repairs on home links, with each node behind a line of its own, and a test of broken links. Nobody lied in any.

| | How it showed | Cause |
| --- | --- | --- |
| LM1 | After one restart, each part of a rescue took 20 MB a member for 4.3 | A failed attempt was reported as `Lacking` if any sender lacked the batches. The leader took that for a disagreement, and had every sender deal for the rest of its seat's life |
| LM2 | One pause of 15 s had all ten members lead one top-up: 94 MB a member for 12 | The holder was back before the signing, so all refused to pass it over. Each then stood in a second after the last, by a rescue, and without asking for the floor |
| LM3 | Behind such a top-up two more bad disks lost 4,000 acknowledged trips | A new sharing on seven disks was thrown away so as not to drop one of five holders. Its leader had signed a first statement, and so led nothing for 55 s |
| LM4 | Among 22, with three deaths, 12,000 trips were not topped up after 322 s and 410 MB a member | Both of those at once |
| HC1 | A holder that two members could not reach held every job up for over 240 s | They were refused at every try, since all others could reach it |

**Fix.** [Calm repairs](../calm-repairs.md) has the options and the numbers.

- The method is chosen for each load. It gets dearer only for wrong shares or too few senders. The lasting doubt and the spell of rescues have gone.
- Members sign past a holder that they have found silent since the load set out, or if the batches are short of holders, or once they or t+1 other leaders have failed with it.
- Those who stand in wait for the floor, and transfer. Members that the log has as absent ask each other for it too. Of two leaders the junior gives way.
- Every load that has arrived goes to the log, with whoever has it. A leader's own signature holds up only those batches, and no rest lasts while a batch is short.
- A load that would gain no holder waits for one that drops out, and begins again at once if that one is back.

The first cases were run again on processes, once each, on a very busy machine:

| | Before | After |
| --- | --- | --- |
| LM1, MB a member for a part, before and after the restart | 4.3 and 20 | 4.0 and 6.0 |
| LM2, with the pause | 121 s, 94 MB a member, 9 leaders | 34 s, 13 MB, one leader. With no pause it was 18 s and 9 MB |
| LM3 | 4,000 trips lost | all counted. The batches had their holders back 33 s after the first loss |
| LM4 | not ended after 322 s and 410 MB, 20 leaders | 81 s, 45 MB, one leader |
| HC1 | no count in 240 s | 37 s |

**Tests.** `a_disturbed_repair::*` in `lab/tests/world.rs`, with 22 seats. Without the fix the bytes are 7 to 21 times those in calm, and the last test loses its trips.
`misleading::a_liar_cannot_have_a_holder_that_answers_passed_over` and the test after it hold what pleas are for. `each_load_of_a_partition_may_be_tried_by_each_method_once` is in `rate_limit.rs`.

**Cost.** A member that dies amid a top-up of batches that are not short delays it by up to 18 s more. A whole part has 90 s before it is given up, where it had 30.
Beside a sender with wrong shares, each load first tries the cheap way. A holder that answers and takes no part has the first loads carried t+1 times, one after another, and that again every five minutes.
Receivers probe the holders at each part, which adds about 3% to a repair's messages. No entry of the log and no message has changed.
