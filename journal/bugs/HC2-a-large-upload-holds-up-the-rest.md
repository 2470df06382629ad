# One large upload held up every other driver of its partition

**Status:** fixed

**Found by.** A test on home links with members that pause.

**How it showed.** Among ten seats, five trips waited 68 s behind an upload of 100,000, with no fault. While one member at a time paused for 15 s in 30, they were not saved in 220 s, and nor was the large one in seven minutes.

**Cause.** A partition makes one batch at a time, and the large upload was tested in one attempt of a hundred slices. A silent member of the crew ended that, nothing of it was kept, and the next try chose the same upload as the oldest.

**Fix.** It is [tested in stretches](../testing-large-uploads.md), beside the batches, and its batch only seals it. If that fails, it takes turns with the small ones.

**Tests.** `a_large_upload_keeps_no_other_waiting_and_is_saved_though_members_pause_by_turns` in the simulator, and the unit tests of `intake`'s `trial.rs` and `choice.rs`.

**Cost.** Members have a new message, `Passed`. Nothing that is stored or logged has changed. The times are in the entry above.
