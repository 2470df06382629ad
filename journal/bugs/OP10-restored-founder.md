# OP10. A founder that was restored from its key in the first term never voted again

**Status:** fixed

**Found by.** Two tests of the operator's tools on 49f3c0c.

**How it showed.** The node logged `NotAMember`, and `node doctor` found nothing wrong. A second such restore stopped the log.

**Cause.** The first term's members were read from the file `founders`, which a restored node lacks. It still answered musters, so nothing ended the term.

**Fix.** Without the file it takes the charter's founders, listens on its own first council port, and tries the others on the port after their own. One link between two members will do,
so that guess matters only between two restored founders. `node doctor` reports a seat that does not vote.
It also dials the node where that listens, and no longer finds fault with one whose public address has changed by itself.

**Test.** `a_founder_that_is_restored_from_its_key_votes_again_in_the_first_term` in `crates/cli/tests/network/addresses.rs`.

**Cost.** None.
