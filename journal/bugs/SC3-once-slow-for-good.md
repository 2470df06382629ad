# SC3. A member whose line was once slow stayed out of every crew

**Status:** fixed

**Found by** a test of jobs beside slow members, on home links.

**How it showed.** Three of ten lines had 10 Mbit/s for two jobs, and then 50 again. Those members were in no crew of the next five jobs. On a busy machine, healthy members were left out too, with estimates of 27 to 30 Mbit/s.

**Cause.** The estimate of a line grows only while there is more to send than it lets out, and a member that has announced a low one is given little to send.
It falls whenever most peers report a queue, and that may be their own: a job's windows keep 25 ms at each downlink, and a busy receiver reads late.
A member may also be struck or marked in the seconds before it knows that its line is narrow, and those lapse only after some twenty jobs.

**Fix.** A member *sounds* its line (`net/src/sounding.rs`). It sends filler to its fellows, in the lowest class, for a second at a time and for as long as the estimate grows by a tenth.
It does so before it first announces a narrow line, and then every 15 s while a job runs, and otherwise every five minutes (`tasks/src/line.rs`). Those gaps [grow](TS2-sounding-for-ever.md) while it stays narrow.
Its word that the line has recovered counts as a first term of probation served. Each term is four times the last, so a liar that says the same gets its first chance sooner, and no more of them.

| Option | Why not, or why |
| --- | --- |
| Let a low estimate lapse | Jobs are minutes apart, so a line that is really slow would hold up each: 27 to 40 s for 11 in the simulator |
| Give the member one chunk now and then | That chunk takes five times as long, and the round waits for it |
| Time one unpaced burst | After a rest TCP lets only 14 kB out on each link, so it would time round trips |
| Filler as background work | Its window gives way to any queue of 4 ms, so it measures nothing beside a job |
| Filler in short frames, which have no window | Nor does the link's flight bound those, and they would jam a line far narrower than its estimate |
| Filler in a class of its own, and the usual estimator | Enough in the simulator. On real TCP one of three members came back in the second job, one in the third, and one not in five |
| **The same, and only a queue of over 60 ms counts meanwhile** | Beside a job's queues the estimate had gone from 15 to 34 Mbit/s in 3 s, and the sounding had ended there. It now goes from 10 to over 45 in 1.2 to 2.7 s |

With that, one member of three still stayed out in one run of two. The other run was traced, and all three had announced their recovery. So we put it down to marks, which was not seen.
With the remission all three came back. In the traced run two healthy lines also fell to 28 and 32 Mbit/s, were sounded, and were not announced.

Only the last two options were built. A liar's acknowledgements count for what they always did, and filler waits for nobody.

**Tests.** `on_shared_lines::a_member_whose_line_has_recovered_is_in_crews_again` in `lab/tests/world.rs` fails without the sounding. The test after it holds that a line which stays narrow stays out.
`a_sounding_finds_a_recovered_line_in_three_seconds_though_all_peers_report_a_short_queue` is in `net/src/rate/tests.rs`, and the remission's tests are in `probation.rs` and `suspect_list.rs`.
No test holds that a healthy line is sounded before it is announced.

**Cost.** A member whose line is really narrow fills it for a second or two at each sounding, with a queue of about 60 ms. It announces a narrow line a second later.
A line within a quarter of the bar of 33 Mbit/s may be judged either way.
