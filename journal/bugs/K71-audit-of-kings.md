# K71. The trials ask less of a lie through kings than of a dealt one

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By reading. The audit demanded a name only if an inquest had ended and nobody else had lied, so silence in an inquest passed. No liar was made for kings' steps alone, and
the lab's liar kept away from most of a sender's dealing.

**Cause.** An inquest named one liar, and needed them all to speak ([M10](M10-unnamed-lies.md)).

**Fix.** Once a check is open, in a timely attempt with 2t+1 honest members that no other verdict ends, every liar to or as a king must be named. The old rule is left only for a sum that
may end in padding. The `deserter` lies in those steps alone and falls silent after the check. The trials from `Trial::DESERTERS` on have it in products, transfers and rescues. Accounts are
now uttered apart from fingerprints, so the liar needs no exception.

**Test.** `trials::deserters_and_scribblers_are_named_in_products_transfers_and_rescues`.

**Cost.** None to the system. The other seeds draw the same liars as before.
