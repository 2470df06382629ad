# AR3. Owners that died without a seat were missed only within an hour

**Status:** fixed. That owners can be destroyed faster than links carry their fragments has no fix

**Found by.** [A review](../review-of-overload-and-slots.md), and [a check that replaced nodes one at a time](../checking-the-archive.md).

**How it showed.** Only fellows on a committee raised the alarm. An owner without a seat kept its slots until the hourly registration, and nothing can be repaired into a dead node's slot.
On a roster of 20 with one committee of 4, the other 16 could be replaced within the hour, which leaves 205 fragments of the 256 needed.

**Cause.** Nobody watched such owners.

**Fix.** Each councillor probes 32 owners in each grace period, in turn, and those that were silent in the last. Once the owners of 64 slots have been silent twice running, it raises a joint alarm.

| Option | Why, or why not |
| --- | --- |
| A census raises the alarm | [Turned down before](../archive-off-by-default.md), since liars could have members spend their rationed alarms. It also comes only each half hour |
| A registration every few minutes | an entry from every node each time, for ever |
| **The council probes, and raises only joint alarms** | Chosen. Those have no ration to spend, and come only six grace periods after the last registration. A liar with a seat can already bring one that often |

**Test.** `the_fragments_of_an_owner_that_dies_without_a_seat_are_made_again_without_waiting_for_the_hour`, in `network/fragments.rs`.

**Cost.** With an archive, each councillor makes 32 probes in a grace period, and in time dials every owner. Without one it makes none.

## What is left

**Pace.** On a small roster an object had a fifth of the link, and gave way to jobs, until it was down to 640. It now has three fifths and a rescue's class [from 64 below its threshold](AR2-lying-slots-on-40-nodes.md), so from the first dead node of up to sixteen.
Beyond that nothing can be done. A new fragment takes 256 old ones, so whoever destroys 769 slots before the archive has once crossed the members' links has destroyed some object, whatever the order. `node leave` has no such race, since a leaver hands its fragments on.

**Owners of under 64 slots** are still missed only within the hour. But the council adds up all who are silent, so at most 63 slots are ever unnoticed for that long, and the threshold allows for 128 that are absent.
