# C20. A council that is lost while its clocks are ahead cannot be replaced until that date

**Status:** open

**How it shows.** It was found by reading. If the last block has tomorrow's date, `recover` says until then that the council made a block 0 s ago, and so is not lost.

**Cause.** A block's age is this machine's clock less its date, and never under zero. `recover` wants ten seconds of it, and a node three before it pledges.

**Fix.** None has been tried.

**Test.** In `network/decrees.rs`: `open_bugs::a_council_that_is_lost_while_its_clocks_are_ahead_can_be_replaced`.
