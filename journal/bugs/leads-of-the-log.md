# The last leads on the log

**Found by.** Tests of the log, which saw each once or found it by reading.

| Lead | What came of it |
| --- | --- |
| `status` raises no alarm soon after the log has stopped | Fixed. It went by who is absent, which a stopped log cannot say, and its alarm was for exactly f. It now dials the council too. A test of that fix found that it missed machines that are off. Silence for 3 s now counts too, once a block is overdue |
| A held job keeps the council from resting, for up to a month | Fixed: under rules 3 the log is idle all the same. A job that waits for an edition, or is postponed, still keeps it awake |
| A member that can be dialled but cannot dial keeps its seat | Run once each, with eight nodes and a committee of four. With one such member, an upload and a count took under a second. With two, which is over t, an upload had no receipt in 200 s, and one of them, a councillor, stayed present. Once they could dial, an upload took under a second |
| f dead, and one that cannot be dialled, spoil every resharing | [Fixed](LG11-dead-and-undiallable.md). With seven nodes, one of four councillors dead and another dropping all calls, no term turned in 240 s, and an upload then took under a second. With the death alone a term turned in 34 s. One run |
| A councillor that can only dial out is turned away, and one that has moved answers musters with its old address | [Fixed](LG3-OP4-OP5-OP8-new-addresses.md) |
| V3 and V4 | Fixed, [each](V3-slow-log-carries-dead-entries.md) by [reading](V4-posts-hold-up-links.md), with unit tests. Neither was run by itself on a network |
| Slow disks | [A bug](LG9-late-proposals-and-replies.md) |
| One liar with long entries | Held, at [four seats and at 31](../blocks-on-home-lines.md) |

**Tests.** `status_raises_an_alarm_when_too_many_of_the_council_have_stopped` in `cli/tests/network/log.rs`, and `it_is_while_a_job_waits_for_review_and_no_longer` in `ledger/tests/rules/idle.rs`.

**Cost.** Without `--json`, `status` makes a call to each councillor, and waits up to half a second for them.

## Two messages

| How it showed | Fix | Test |
| --- | --- | --- |
| Under earlier rules, `status` sent groups that had signed to `group upgrade` | It gives the switch's time if the log has that. The log knows nothing of the volunteers' file, so the message allows for one | `groups_that_have_signed_for_a_later_switch_are_told_its_time_and_not_to_sign` |
| When every node had moved, neither `node doctor` nor `status` spoke of hints | Both name the file, and what to put there | `once_every_node_has_moved_the_doctor_and_status_say_where_a_hint_is_needed` |
