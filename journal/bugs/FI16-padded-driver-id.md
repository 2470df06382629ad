# FI16. `load` made two drivers of an id with a space beside it

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** A file was loaded with a space after each comma, and then without. Its trips counted twice, and half stayed after a withdrawal.

**Cause.** Every cell but the id was trimmed.

**Fix.** Such an id refuses the file. Trimming it would give another key to a driver who was loaded with the space, and their trips would count twice at the next load. The message says to withdraw that id first.

**Test.** `crates/trips/tests/files.rs`.

**Cost.** Such a file must be corrected.
