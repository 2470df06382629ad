# M13. An inquest stops if its plan cannot do without the liars

**Status:** fixed

**Found by.** Whoever was fixing M10.

**How it showed.** While fixing [M10](M10-unnamed-lies.md). A lying conductor lists only 2t+1 members, lies as a king, gives its share of the gap, and says no more. It can do the same
by sending some members its next plan early. Honest members have seen that somebody lied, and name nobody. The work goes on under another conductor.

**Cause.** An inquest is made of openings, which need 2t+1 shares that agree. Fewer could be t liars' and t honest members'.

**Fix.** There is no inquest any more. It was needed because the two ends of a piece could differ on it in secret. Now the sender states its account of each piece in public, under a pad
that is hashed from the piece, and the receiver checks that before it endorses. A false one is evidence by itself, since the view commits to all that a judge needs to draw the fold again. Then each member has one
balance, and those are opened in place of the gap. So one honest member that sees anything amiss can name the liar alone. Hearings, summonses and findings are gone, and with them a lie that could not be named: a piece that neither end showed.

Going on in a slower form after a stalled inquest would have left the first lie unnamed. Members outside the plan could not have finished one, since they were dealt nothing.

**Tests.** In `attacks/unnamed.rs`, the former expected failure, and `one_honest_member_that_sees_a_check_fail_names_the_liar_alone`. The random trials now demand a name whenever any honest member has
finished a check, whatever the plan, the conductor and the weather. Against framing, `showing_another_piece_…` in `kings.rs` and `transfers.rs`. Against leaks, `tests/privacy`, with `accounts_without_pads_are_a_leak`.

The tests of inquests keep their names, and tell the nearest lie that can still be told. Two went with their mechanism: who may summon a piece, and passing a shown piece on.
That of two ends who keep a piece back expected no name, and now expects the receiver's.

**Cost.** One more step in each proof after kings, and in each transfer through them. The senders of a transfer hear one more step. The wire has a new kind of evidence, and has lost two words and two purposes.
The random trials took as long as before.

**Planted.** Tests fail if a receiver does not check its accounts, if the pads' weight is fixed, and if a judge overlooks the view, the step or the speaker.

**Second reader.** Held the judge's weights against the senders' for 1,500 random lists of products, tried degenerate outlines, and read for framing and leaks. Nothing was found.
They checked the rewritten tests. A judge at first held all the weights at once, 100 MB on the word of a seed, and now draws them a block at a time.
