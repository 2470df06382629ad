# K30. Hostile drivers can stop others from saving

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** Eight drivers could fill the pool for short uploads, and two that for long ones. One could keep long uploads waiting by sending slowly, or run their drivers' quotas out.

**Cause.** An offer that found no room in 10 s lost its place, so whoever asked most often got the room. And those of [H9](H9-room-for-long-uploads.md).

**Fix.** H9's line: an upload waits only for those that came before it, and each of those goes 70 s after it is whole.

**Test.** `intake/pool.rs`: `drivers_who_keep_the_short_room_full_keep_an_upload_waiting_only_while_they_are_ahead_of_it` and `drivers_who_fill_the_long_room_by_turns_keep_an_upload_waiting_for_one_turn`.
Uploads that only t+1 honest members hold already had theirs, in `network/hostile.rs`.

**Cost.** Each eight such drivers still add 70 s to the wait.

**Planted.** Both tests fail if the last in line is served first, or may take the room of those before it. The first also fails if an upload is offered again while others wait.
