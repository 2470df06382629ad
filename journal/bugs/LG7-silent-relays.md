# LG7. Among silent relays, a follower took minutes to find one that answers

**Status:** fixed

**Found by.** Who found it, and how, is not on record. It was on the list of known issues.

**Cause.** A follower tried two relays at a time. Its patience doubled with each late answer, for the sake of slow lines, so each silent relay soon cost 32 s.

**Fix.** After one silence it probes another node every quarter of a second, by the groups' turns, and follows the first that answers (`client/src/follower/search.rs`).
Probes outlast the search, so a liar who answers quickly and then stalls cannot keep a slower node from its turn.

**Test.** `twenty_silent_relays_do_not_hide_the_next_for_long` in `client/tests/terms.rs`.

**Cost.** A follower that hears nobody makes up to eight short calls a second. Records are still asked of one keeper after another, at two seconds for each silent one.
