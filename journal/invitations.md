# Invitations

**The problem.** A driver needs the cooperative's signature on a pseudonym. The pages are static, and gateways are not trusted,
so neither can hold the enrolment key.

| Option | Why not |
| --- | --- |
| the invitation holds a ready-made key and its enrolment | Whoever printed it can decrypt the driver's tags and test guesses at trips, and so can whoever saw the link. |
| the invitation is a key that may enrol a pseudonym | Pseudonyms fall in different partitions, so no committee can tell that it was used before. One invitation would make ten drivers, and so defeat the rule of ten. |
| the same, spent in the log | An entry and some state for each of two million drivers. |
| **a desk** | |

The desk is one HTTP call that the cooperative serves. Spending an invitation is one `rename`, from the hash of its code to the
pseudonym, so it happens once without a lock or a database. A pseudonym that is already there gets its enrolment again, which
covers a lost answer and a restored phone, and lets the 24 words hold the key alone.

The cost is that joining and restoring need the desk to be up, and that a desk which kept notes could tie a pseudonym to an
invitation. A blind signature would end that, and needs another scheme than Ed25519 in the charter.
