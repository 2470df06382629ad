# L17. A petition to give up lost batches could be kept, and used in a later outage

**Status:** fixed

**Found by.** The review of keeping at db05a7c, by reading.

**How it showed.** By reading. The last signer could hold the petition until the next time that fewer than 2t+1 holders were present, and so
destroy batches that had come back, or could be rescued.

**Cause.** It did not say whether `--unrescued` was meant, and only a finished handoff made it void.

**Fix.** It names its threshold, and the position and the muster at which it was begun. The log counts as a holder any member that has been
heard from, or has lost anything, since then. So it needs no deadline, and a slow round of signing outlasts departures and handoffs. A decree voids it.

**Test.** The tests whose names begin with `a_petition_`, in `crates/ledger/tests/rules/exclusions.rs`.

**Cost.** Eight bytes a seat in the state. A petition must be begun again if its holders come back and are lost anew.

**Second reader.** Read it against recoveries, handoffs, dates ahead and true losses. Found that the command did not tell the groups to begin again, which it now does.
