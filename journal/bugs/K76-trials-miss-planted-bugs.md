# K76. The random trials miss planted bugs

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** With no witness hearing a complaint, or nothing endorsed, no seed failed. With the last proof skipped, one in 400 did.

**Cause.** The trials judged only results and names. Those rules guard against what no random liar does, or cost only time.

**Fix.** The audit watches the rules themselves. An honest member opens nothing unless an endorsement followed the last dealing, and endorses no product that is unproved. In a timely attempt, an honest conductor
makes a demand for each parcel that an honest member lacks.

**Test.** `tests/trials.rs`. With each of the three planted again, 30, 400 and 175 of the 400 seeds at n = 4 fail.

The log's entries, the council's links and the calls that nodes answer were not fuzzed at all. Now each is, and each fuzzer has been shown planted bugs.

| Fuzzer | Planted | Caught |
| --- | --- | --- |
| calls: `heckled` in `world.rs` | a panic at a recall beyond a driver's uploads, at an offer of a far piece, at an overflowing range of records, and at an errand in no lane | all; the last two by 5 and 2 of the 6 seeds |
| entries: `rules/walk.rs` | a panic at a load of several batches for a committee that does not sit, and at the Release of a tenure that is not outgoing | both |
| links: `council/src/hostile.rs` | a panic at a ballot that does not decode, and at a vote too short for its seal | both |
| verdicts from one liar's keys: `hostile/decoders.rs` | a judge that overlooks a note's view, a header's step, its speaker, its warrant, or a waybill's signature | all |

At first the calls were changed a byte at a time, which missed two of the four, and verdicts were made of one note, which missed the step.

**Cost.** None to the system.
