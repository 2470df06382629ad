# FS2, UL13. A repair beside jobs left most of each line idle

**Status:** fixed on the links. Whether a storm now ends in time at full size has not been measured.

**Found by** [the second run at full size](../full-size-second-run.md), and a review of the design.

**How it showed.** No handoff ended in 20 minutes of unbroken jobs. Among 7 on real links, a repair of 100,000 trips took 226 s beside medians that used under a tenth of the lines.
In a committee with over three members gone, top-ups stalled behind the handoff, and its jobs were the last of the network's.

**Cause.** Any frame of a job, even a repeated roll call, held repairs to a tenth or a third of a line for 1.5 s. That delay also counted as lag, and stretched the repair's timeouts.
With over three members gone the whole handoff went as a rescue, ahead of jobs and in one class with the small top-ups.

**Fix.** The throttle and the promotion are gone, and small top-ups have a class of their own. [Lines that never idle](../lines-that-never-idle.md) has the options and the numbers. The same repair takes 63 to 65 s.

**Tests.** In `lab/tests/world.rs`, `on_shared_lines::a_handoff_gets_what_medians_leave_and_neither_they_nor_receipts_take_twice_as_long`: with the throttle its lines are 24% full, where it asks for 55.
`top_ups_go_ahead_of_the_handoff_of_a_committee_that_has_lost_four` fails with both in one class.

**Cost.** A job beside a handoff takes 1.15 to 1.45 times as long as under the throttle, and the typical receipt 1.15 to 1.25 times. The worst receipts were no slower.
The handoff of a committee that lacks over three members gets a third of a line that jobs would fill, where it got two thirds. The classes' numbers on the wire have changed.
