# D14. Editions break the letter of P33, P35, P37 and P39

**Status:** no fix is possible that keeps P9 and P3

**Found by.** Not on record.

**How it shows.** Under the default rules an approved question cannot be asked again of its version (P33). A city of many drivers is withheld if under ten of them are new (P35). An approved job waits for an edition, and
so does one about rates, for up to an hour and a half (P37, P39). One about sums that fails its test is refused, where it went to review (P39). No answer is wrong.

**Cause.** The fix of [D1](D1-editions.md). Those words describe the very rules by which an analyst read trips, and that bug was worse.

**Why both cannot hold.** P9 keeps a driver's trips from an analyst, and P3 has a job count all that was acknowledged before its admission. Let one driver upload, and nobody else.

- If rates are admitted at once, or an approved job at its last signature, then by P3 one job before that upload and one after it differ by just that upload.
- If a city of ten old drivers is always shown, two editions differ there by its one new driver.
- If any question may name any version, a standard total less an approved answer on the same version is a cell that was withheld, which can be one trip.
- If a question that fails the sums test stays held, it must later be admitted on a version that has all that came meanwhile (P3), and tested anew. Its verdict then turns at one upload. It could go to review without another test,
  but that only saves its analyst from asking again, in words that need review.

The first three were each done on a real network, as D2 and D3, and the last as D6. So the charter chooses: with `--version-gap 0` the four hold and P9 does not.
[The list](../../docs/reference/promise-list.md#what-fixes-have-cost) has the words, and what holds in their place.

**Tests.** `open_bugs` in `rules/holds.rs` and in `lab/tests/jobs/editions.rs`, which are expected to fail.

**Cost.** This is D1's cost.
