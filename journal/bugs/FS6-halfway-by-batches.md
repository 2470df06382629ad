# FS6. A storm undid most handoffs under way

**Status:** the measure of halfway is fixed. That a storm undoes about half of the handoffs is as it should be.

**Found by** the second run at full size.

**How it showed.** 10 of 13 incoming committees were drawn again, some after a quarter of an hour's work.

**Cause.** One that loses members carries on only past halfway, which was counted in batches. Their sizes differed two hundredfold. With small ones coming all the time, a handoff could move nearly all its bytes and never be past halfway.
And one that began with many small ones was past halfway at once, so that its partition was moved twice. Which of the 13 was which is not known.

**Fix.** From rules 5 the state keeps rough sizes, and halfway goes by those. Carrying on sooner was modelled, and [makes partitions whole later](../keeping-what-has-moved.md).

**Tests.** `ledger/tests/rules/redraws.rs`.

**Cost.** 512 bytes of state for each partition.
