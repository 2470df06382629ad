# M6. t liars steer the choice of inputs into a dead end

**Status:** fixed for committees of up to 16

**How it showed.** Liars had one chunk summed again without one honest member, and then offered that sharing and nothing else.
All honest members held a whole set, and yet no attempt was ever made.

**Cause.** `one_of_each` took the most held sharing of each slot, and never went back.

**Fix.** It searches (`committee/src/choice.rs`). A sharing that all remaining offers have is taken at once. Any other leaves an offer
behind, so the search goes at most t deep, and a set of offers that led nowhere is not tried again.

The search stops after 8,192 dead ends for each number of trusted offers. With up to 16 seats there are not that many sets, so it is
complete. With more seats it can run out: at 31, if liars keep three thin sharings open in each of ten slots. That is the matter of K29,
and is not fixed here.

**Tests.** `attacks/dead_end.rs`, `network/dead_end.rs`, and in `choice.rs` a comparison with trying every quorum.

**Cost.** None unless the first choice fails.

**Second reader.** They attacked a copy of the search with a bait in each of 8 to 21 slots. It found a choice at 13, 22 and 31 seats.
