# K79. The log stops if most of the council change their addresses within a term

This was written on a branch that was never released, and its commits and tests are that branch's.

**Status:** fixed, [with LG3](LG3-OP4-OP5-OP8-new-addresses.md)

**Found by.** The checker's new faults `moves`, on f77fde72.

**How it showed.** In a council of four, two members came back on new addresses, and work went on. When a third did, 20 s later, the log stood still until the run gave up six minutes on.
It was the same when all four had to learn their new addresses from others. Members of committees moved freely, t+1 of each at once.

**Cause.** A term's members reach each other at the addresses that they gave before it began. One that has moved can still dial those that have not, but two that have moved have no link.
New addresses reach the roster only through the log, and the council only with the next term. That is by reading; why three do not make do with the fourth as a hub was not traced.

**What was tried.** Giving one of the three its old address back started the log again. With all four moved, and they the committee too, `local recover` was refused, since too few pledged.
No fix was tried. Members would have to learn each other's signed contacts outside the log, from nodes that have not moved.

**Test.** `checks/tests/open_bugs/test_k79.py`, and `make check-moves`.

**Cost.** It is unlikely among homes, since a term lasts 5 to 30 minutes. It matters for founders who share one router.
