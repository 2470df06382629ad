# K53. Soundness falls with the committee's size

**Status:** open

A dealing is sound to 2^(n+1)/p² for each set of hashes tried. That is 2^-96 at 31 seats, 2^-63 at the 64 that a charter may have, and no bound at the lab's 127. An exhaustive rescue at 31 has 2^-37.
No fix has been tried. `ledger/tests/rules/membership.rs` shows it, in `open_bugs`.
