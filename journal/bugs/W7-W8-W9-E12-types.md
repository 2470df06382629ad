# W7, W8, W9, E12. Each reader guessed what a value was

**Status:** fixed

**Found by.** The review of answers (W7, W8, W9) and the review of gateways, importers and pages (E12), at db05a7c.

- **How it showed.** The command printed 391283252385876103015 with wrong digits, and small coefficients as zero. The page showed a correlation of
  0.62 as $0.01. The label '24/7' became a number in Python and on the page. An older browser rounded a sum beyond 2^53.
- **Cause.** Values had no type or unit, so readers went by a pattern or the column's name, and all printed through a float to two decimals.
- **Fix.** The plan gives `types`, `key_types` and `units`. A unit comes from the dimensions of the expression (`unit.rs`), and is there only if it
  is sure. All three readers print a short number exactly, and any other to six digits. The page puts large whole numbers in quotes before it parses
  them.
- **Test.** `web/test/answer.test.ts`; the last tests of `crates/query/tests/answers.rs` and of `python/tests/test_client.py`.
- **Cost.** Three more fields in an answer. Printed columns no longer have two decimals throughout.
- **Second reader.** Read the change and its tests.
