# FS19. A rescue's window stayed narrow for ten minutes

**Status:** open. No fix was tried.

**Found by** the third run at full size. [The run](../full-size-third-run.md#what-was-found) has the figures.

**How it showed.** It had two to five parts for about 19, after its leader had misjudged its own line for 144 s.

**Cause.** Inferred: a long lag is forgotten slowly, and the window narrows with it.

**Test.** None. It has not been repeated on one machine. We would first try `mending`, with the leader's line narrowed for two minutes.
