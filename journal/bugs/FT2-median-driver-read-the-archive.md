# FT2. The median driver read the archive more often than its test allowed

**Status:** fixed

**Found by.** `make check-slow`: in `world --scenario history --seed 5`, seven jobs of nine fetched archived rows.

**Cause,** traced on the fourth release's program. A member came back with an old disk, and a handoff began. At 190 s its repair of derived batches came to nothing, with "too few senders hold the batches, or agree", and no page of the summary was made until after the next draw, a minute later.
No page is made in a handoff. So the two withdrawals at 196 s stayed in the summary, and each job of that minute read those drivers' rows. The jobs did right, and the handoff was the fault.

**Fix.** It came with this release's other work on repairs: the same handoff now ends 2 s after its Seat, and only the two jobs that follow the withdrawals at once read anything. We did not find which change did it.
[Running figures that nobody could send](AV3-AW3-RC2-figures-outlive-their-rows.md) had the same message and the same minute.

**Tests.** Two demands that had been taken out of `lab/tests/history.rs` are back. No partition fetches for a job unless its summary has yet to subtract a withdrawal, or it has none. And where nothing splits, the median driver is answered after every fragment has been destroyed.

**What the restored step found.** It first waits until all that is due has been retired, and with seed 7 that never came. The archive had caught up exactly with the working generation, which was older than the lasting one. The log lets no generation succeed a later one,
and members made a lasting one only from a working one that was further ahead. So nothing more was counted or retired until another row group came. Members now copy such a generation, in `seat/src/updating.rs`.

A half of a split still scans until its summary is made again, which is [AR10](AR7-AR10-left-open.md).
