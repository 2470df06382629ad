# AV3, AW3 and RC2. Figures outlive their rows, and hold each handoff for two minutes

**Status:** fixed

**Found by.** Three tests on real nodes, each by itself: of the archive, of jobs' answers, and of the core.

**How it showed.** Once rows with figures had been retired, packed or given up, the next handoff took some 125 s where it had taken 4. The sound figures that travelled in the same load were lost too.

**Cause.** Three places dropped a row group's derived batches by asking `Derived::row_group`, which was a `matches!` over two kinds. Figures came later, and were not added. The log went on listing them, nobody could send them, and Seat and Release each waited a minute.
The simulator's check of retired shares asked the same function, so it could not see that.

**Fix.** One exhaustive match decides which events end which kinds: see [the decision](../what-ends-a-derived-batch.md). The switch to rules 5 drops the figures of row groups that are empty or packed.
The simulator's check now takes every kind for spent unless it is known to outlast the rows, and looks in the state as well as on the disks.

**Test.** `rules::derived::figures`.

**Cost.** None.
