# PG51 to PG59. Operators were told that lost data was safe

**Status:** fixed, but for the words of PG58 after a decree

**Found by.** A test of the pages, in Chromium, on real nodes.

The first three have one cause. All that `status` and the pages knew of disks came through the log, or from work that waited for the log. So when the log stopped, which is when disks are being lost, they showed the last good news as today's.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| PG51 | With the log stopped, 186 fragments were left and `status` said 743 | a census waited for a recent block, and a tally had no age | Members count, and repair, on the state that they have, and every few seconds while the log stands still. A tally has an age wherever it is shown |
| PG52 | Wiped members came back, the alarm went, and they "held every share" | a member that answered was taken to hold what the log last knew | While the log stands still the holders are asked whether they have any share. Those that have none are named, and the rest are "unknown" or "at most". The alarm, the page and the doctor say how to recover |
| PG53 | Missing owners of fragments had "Its shares: none" | only seats were listed | They are listed with their fragments, and any alarm about loss asks for their disks |
| PG54 | A node near its limit said "standing aside" while it could not leave, and one with a full disk never said that it had left | one sentence was chosen from one list | The page gives the cause, and then how far the node has come |
| PG55 | The archive's warning went when the last member restarted, and before that said "being repaired" | no tally meant no alarm, and the words were fixed | No tally is an alarm of its own. The warning claims no repair |
| PG56 | The network's page had nothing on the archive | it was never added | It has the sentence of `status` |
| PG57 | A node that waited for its data had no page or metrics, its doctor blamed the router, and a page's port that was taken stopped the node | the page was one of the node's parts, which need `data` | A waiting node serves a page of its own, with `ledgerline_healthy 0`. The doctor stops at the disk. A port that is taken is tried again |
| PG58 | With the gateways gone, "Check your connection" took the alarms' place. With them hung the page stayed green for 33 s | the page hid what it knew, and went only by failed calls | It keeps the last news, under the time at which it came, from 15 s after that |
| PG59 | Only its volunteer was told of a councillor that could not leave | it was no alarm | `status` and the page have a notice |
| GT3 | After `exclude --unreadable`, `archive copy` failed for good, and the alarm stayed and hid any later loss | both went by the whole catalogue | They pass over objects that are given up |

**A wrong guess.** We meant to tell an empty disk by the probe's `keeps_shares`. But a wiped member opens a new store for its seat as soon as it has any state, so that is true. It takes a look into the store.
An old disk is not told from a current one. That would need the partition's records, which may be gone too, so it is among the "unknown".

**Not chosen.** `status` could take a census itself. That is a call to each of 800 owners for every look, and the members' counts already have a median that t liars cannot move.

**Tests.** `web/test/status.test.ts`: "nothing that is lost while the log stands still is called safe" reads the page, `status`, its JSON, a node's page and metrics, and the doctor. Two others have PG54 and PG59. `returning.test.ts` has GT3, and `network/volunteering.rs` PG57.

**Cost.** While the log stands still, `status --json` calls every node, as the plain command did, and may take up to six seconds. A node's page calls the log late after 10 s, and not 3.
