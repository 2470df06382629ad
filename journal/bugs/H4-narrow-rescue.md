# H4. On slow links a rescue stops

**Status:** open

**How it showed.** Three of a committee of seven died, and the others had 5 Mbit/s. Five batches never came, and a waiting job was cancelled with a false reason.

**Cause.** That of H3. Parts are 2 MB on any link, and one late part throws away a whole load.

**Fix.** A timeout of 60 s made the case pass, and is no fix. Run a part's patience from its last progress, and keep the parts that have arrived.

**Test.** `lab/tests/world.rs`, in `open_bugs`.
