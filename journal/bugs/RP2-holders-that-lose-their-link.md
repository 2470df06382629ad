# RP2. A top-up stood still while two holders had no link

**Status:** fixed

**Found by** a test of repairs.

**How it showed.** Three of ten lose their shares, and amid the top-up two holders lose their link to each other. It took 72 s for 33, and after a pause it had not ended in 140 s. Nothing was lost, but the batches stayed at just 2t+1 holders meanwhile.

**Cause.** The long patience for a part was blamed, but it only let the wait show. Each of the two got the other's notes through a witness, and asked for each only after a timeout of 6 s. A part has about eight steps, so a member outside the crew adopted it 50 s after the rest.
Both also came to look like laggards. Parts were then given up for them, and since a transfer had no other senders, each load began again as a rescue.

**Fix.** A member that has complained of a speaker, and has had nothing from it directly since, complains at once when only such speakers are missing. A part is given up early only for a member that is silent, or slow with no excuse.
A sender that has only been late still counts, and a load that has begun as a transfer is not made a rescue because of laggards.

| | Before | After |
| --- | --- | --- |
| the simulator, 12,000 trips, where calm takes 13 to 15 s and 245 MB | 88 s, 459 MB | 22 s, 274 MB; with another seed 25 s, 302 MB |
| processes, 19,200 trips: no fault; the link; the link and a pause | 33; 72 s; not ended in 140 | 31; 45; 55 s |

The processes ran once, on a build without the last two changes. The third round's "before" had the link break after a round with a pause.

**Test.** `a_disturbed_repair::takes_at_most_thrice_as_long_if_two_of_just_enough_holders_lose_their_link` in `lab/tests/world.rs`.

**Cost.** Each end still loses one timeout in each attempt, since a member that has only paused would else have all its parcels relayed. A staller that answers probes holds a part up for four timeouts, once, where it could be one.
