# C6, H5. One group could make the state too large to fetch, and then could not be expelled

**Status:** fixed

**Found by.** The review of the council (C6) and the review of crashes and hangs (H5), at db05a7c.

**How it showed.** Its analysts' held questions of 16 kB took the state past 64 MB. No client could then start, not even the one that expels a group.
Withdrawn vouches, cancelled jobs and an expelled group's nodes also stayed in the state for good.

**Cause.** Nothing bounded what a group adds, and a snapshot travelled as one frame.

**Fix.** Each group has room (`ledger/src/room.rs`) for 4,096 keys, of nodes, analysts and withdrawn vouches, and for 4 MB of jobs, open or still remembered. No analyst takes more of
that than it leaves. A listed key's vouch can always be withdrawn. A revoked node that holds nothing can answer no muster, and is forgotten like any absent one.
Where there are no editions, versions with new batches are made at one a minute, after a first 1,440; the jobs that wait share the next.
That still let cancelled jobs add 70 kB a day for good, at no charge. So a version of which nothing was opened is now forgotten, edition or not, once there is a later one and no open or remembered job has it or names it. One that
has given an answer stays, since it must give that again (P33): 49 bytes for a job that the committees have run and its analyst has paid for.

A snapshot of over 1 MB travels in pieces. The council's signature covers their hashes, so a follower checks it before it fetches any. The sender keeps the snapshot, and the blocks after it,
while somebody is fetching it.

**Tests.** In `rules/jobs.rs` and `rules/resolutions.rs`, the three that were expected to fail, and four on room and pace. The fourth, `what_one_analyst_puts_in_the_state_for_good_is_bounded_by_its_budget`, was for a while
replaced by the looser test of the pace. It is back as it was, and `a_version_is_forgotten_only_if_nothing_of_it_was_opened_and_no_job_is_left_that_has_it` guards the other side.
For the pieces: `network/log.rs`, `a_state_that_one_group_has_swollen_travels_in_pieces_and_the_group_is_expelled`, and one in `node/src/log/tail.rs`.

**Cost.** The formats of the state, of an update and of an exported answer change. A group that has used 4,096 keys must be admitted anew, under another key. An analyst can have 125 questions of the
greatest length open, or ask about 16,000 jobs in an hour. A node may keep 128 MB of snapshots and 32 MB of blocks for slow followers.

A node that is named, and then absent until it is forgotten, cannot join again under that key.

Finished jobs were at first counted by the log's clock, and remembered by the date. So once the council's clocks [had been ahead](C12-clocks-ahead.md) for over an hour they took up no room, for good.
Both now go by the date: `and_so_they_do_after_the_councils_clocks_have_been_a_day_ahead`.

**Second reading.** A liar could have kept a follower listening to it for ever, by claiming pieces in each answer. Pieces now need a snapshot, and earn their sender one minute, once:
`an_upstream_that_drips_old_blocks_cannot_hold_a_follower_by_claiming_pieces`, in `client/tests/terms.rs`.

**Planted.** Without the rooms, the three tests of room fail, and without the pace, its test. With snapshots sent whole, both tests of pieces fail, and the one in `tail.rs` also if a lent snapshot's blocks are let go.
The tests of forgotten versions and of the dripping upstream fail without their rules too.

**The first case again.** On four nodes, 17 analysts of one group offered 4,352 held questions of 16 kB. The log took 238, the state stayed under 4 MB, and `status` and an upload then worked.
