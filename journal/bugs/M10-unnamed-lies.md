# M10. Six lies that honest members detect name nobody

**Status:** open

**How it showed.** In the simulator: a share outside the field; a king that spoils a product, or a transfer, and falls silent once the gap is open; one that hides its lie in a piece
and will not show it; one that spoils a rescue; and a dealer that signs for a ciphertext with no parcel in it.

**Cause.** Accounts are dealt only after the gap is opened, and by the whole crew. A rescue through kings has no gap. A misshapen note counts as silence, and a member cannot show what it decrypted.

**Fix.** Rough fixes named the liar in four of the six: take the signed note as evidence, deal the accounts before the gap, and give a rescue the same inquest.
They were not finished or measured. The hidden piece and the ciphertext were not tried.

**Test.** `lab/tests/attacks/unnamed.rs` and `kings.rs`, in `open_bugs`.
