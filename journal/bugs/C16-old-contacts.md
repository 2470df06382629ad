# C16. A stranger could make a node absent with its old contacts

**Status:** fixed

**Found by.** The review of the council at db05a7c.

**How it showed.** A node was forgotten and came back. Its old contact, copied from the log, was taken, and it was no longer a candidate.

**Cause.** It counts its serials from 1 again, and the roster compared only serials.

**Fix.** The roster refuses a contact for an earlier muster than the listed one.

**Test.** `nobody_can_bring_back_a_contact_from_before_a_node_was_forgotten`, in the ledger's `rules`.

**Cost.** None.

**Second reading.** It found nothing to mend.
