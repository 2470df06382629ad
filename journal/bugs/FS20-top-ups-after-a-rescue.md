# FS20. A rescued committee was short of full holders for 18 minutes

**Status:** open. No fix was tried.

**Found by** the third run at full size. [The run](../full-size-third-run.md#what-was-found) has the figures.

**How it showed.** It had 11 to 14 of 17. One member's top-ups took 30 to 130 s a part, and most came to nothing.

**Cause.** Not known. It has the look of [KA1](KA1-pauses-that-go-round.md): several fellows answered probes seconds late.

**Test.** None. It has not been repeated on one machine. We would first try `roaming-pauses` with five members gone.
