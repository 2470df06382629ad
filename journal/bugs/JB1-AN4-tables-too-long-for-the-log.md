# JB1, AN4. A table within the limits was too long for the log

- **Status.** Fixed.
- **Found by.** Tests of answers and of a job's life in the log.
- **How it showed.** A count and three quartiles in 12,288 cells ran to the end, and were refused as too long. A ratio's median with three other figures could not be cancelled, and held the heavy lane once its analyst was revoked.
- **Cause.** The limit counts aggregates, but each test took 16 bytes too. A job that begins again keeps a second copy of every cell. The home went on when the log refused a milestone, so the job was being opened until it ended.
- **Fix.** In cells of over 256 kB a 0 or a 1 takes one byte (`query/src/cell_bytes.rs`), so the largest table fits once. Quotients are clamped only where it fits twice.
  A home whose milestone is too long all the same refuses the job there and then.
- **What was not done.** Refusing such tables when they are planned would have refused those that work today because most of their cells are withheld.
- **Test.** `the_largest_tables_fit_in_the_log_at_every_round_and_at_their_end`, in `engine/src/tests.rs`.
- **Cost.** Long answers have a second encoding. Earlier ones read as before. A ratio's quantile in a table of over about 25,000 figures divides in full from its first round.
