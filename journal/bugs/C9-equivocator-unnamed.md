# C9. A council member that is caught signing twice is never named

**Status:** open

**How it showed.** An honest member's engine logged that it had caught the lab's `equivocator`. Two epochs later there was no verdict, and the liar still sat.

**Cause.** The engine's reports of conflicting votes are dropped, and the ledger has no offence for them.

**Fix.** None has been tried. Let f+1 members swear to it. First no old disk may make an honest member vote twice (C5), or that member would be named.

**Test.** `network/traitors.rs`, in `open_bugs`.
