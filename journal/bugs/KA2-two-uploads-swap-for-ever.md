# KA2. Two halves of a committee swapped two large uploads for ever

**Status:** fixed

**Found by.** A test of the core on capped lines.

**How it showed.** Two drivers each sent 100,000 trips to four members, whose pools have room for one such upload. Two members restarted once, and so saw the second first.
Neither was saved in 423 s, nor in 347 s, at over 2 GB a member. A third run got out after 242 s. Without the restart both took 141 s.

**Cause.** A pool serves uploads in the order of their arrival there. Each half held another one whole, and neither had 2t+1. Both went idle together and were evicted for each other, so the halves swapped.

**Fix.** Members still line uploads up by arrival. But an idle upload that is whole, is still asked after, and has a lesser manifest digest than all that wait, *stays* once when its room is wanted (`intake/src/pool.rs`).
The other members evict theirs, come to this one in their own lines, and all hold it. It stays for a turn for each that waits, up to three. A turn is 90 s and twice the time that it took to arrive,
since it reached t+1 members or more and may have to reach 2t.

| Weighed | Why not |
| --- | --- |
| Order the whole line by digest | A driver can grind a digest, and keep the others out for good |
| Order it by a lot that changes with the log's time | The lot must outlast an upload, which takes seconds on one line and hours on another |
| Order it by the position that the driver says it has seen | The driver can say any |
| Count the stay from when it goes idle | A slow rival comes back only once it has sent all to the other half, and the stay is over by then |
| Drivers back off at random | The page and the command would both need it, and any other client could bring the stall back |

**Tests.** `intake/src/pool/tests/committee.rs` plays drivers against a whole committee's pools, in virtual time. Without the fix the two halves took 4,140 s where 390 are allowed, and the first random case did not end in a day.
With it, 1,000 random cases of two to six uploads, on lines that differ forty times in speed, all ended within three turns an upload. The test keeps 60, with lines that differ ten times.
For three or more uploads that is evidence, and no proof. On real nodes the case that showed it then ended in 267 s, at 1.4 GB a member. That was one run, of a development build on a crowded machine.

**Cost.** Members that disagree still lose one turn of 70 s. A driver who has an upload held that no batch takes, with a low digest, keeps the room longer: by up to 270 s and six times as long as it took to send.
