# M13. An inquest stops if its plan cannot do without the liars

**Status:** open

**How it showed.** While fixing [M10](M10-unnamed-lies.md). A lying conductor lists only 2t+1 members, lies as a king, gives its share of the gap, and says no more. It can do the same
by sending some members its next plan early. Honest members have seen that somebody lied, and name nobody. The work goes on under another conductor.

**Cause.** An inquest is made of openings, which need 2t+1 shares that agree. Fewer could be t liars' and t honest members'.

**What was tried.** Dealing the accounts first, which cured every plan with 2t+1 honest members. Opening the discrepancies with the gap would catch only a liar that does not hide its lie in a piece.
A finding by t+1 would let liars frame a member with one key more than they may hold.

**A plan.** Let one opening be the whole evidence. Each sender also deals a pad that is hashed from the piece, and members open *sent* plus a challenge times the pad. Either end can
then prove the other wrong with the piece alone, if the view commits to the fold in a form that a judge can expand. That makes each check about ten times as long.

**Test.** `attacks/unnamed.rs`, in `open_bugs`.
