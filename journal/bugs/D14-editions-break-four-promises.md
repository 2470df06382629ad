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
[The list](#what-fixes-have-cost) has the words, and what holds in their place.

**Tests.** `open_bugs` in `rules/holds.rs` and in `lab/tests/jobs/editions.rs`, which are expected to fail.

**Cost.** This is D1's cost.

## What fixes have cost

P9 and P3 are the brief's. Some words of P33, P35, P37 and P39 come from the documents, and describe the very rules by which an analyst [read trips](D1-editions.md).
No system keeps both, so the charter chooses. With reviewers and a version gap, as by default, jobs run on [editions](../../docs/reference/jobs.md#editions): P9 is kept, but for the known issues, and the words below are not.
That is [D14](D14-editions-break-four-promises.md). The entries stand as they were written, and all their other words hold under every charter.

| Promise | The words that editions break | Why they cannot be kept with P9 | With editions | They hold with |
| --- | --- | --- | --- | --- |
| P33 | any question may be asked again with `--version` | A standard total less an approved answer on one version is a withheld cell, which can be one trip (D3). | A standard question gets its old answer on any common edition. An approved job's answer is kept for good, and `result` gives it, but nothing else runs on its edition. | `--version-gap 0`, or `--reviewers 0` |
| P35 | "nothing else is" withheld | A city of ten old drivers that gains one upload would be shown before and after it, and the two figures differ by that upload (D2). | Withholding is as exact, by the count of *new* drivers. | `--version-gap 0`, or `--reviewers 0` |
| P35 | "nothing else is" withheld, and a refusal "names" a thin level | A city's total less its total on one platform can be one trip, and the names of thin levels can be all of a trip's place and time. | A reviewed question is [audited](../../docs/reference/queries.md#the-audit), which withholds more, and its refusal names the cells that pass. | `--reviewers 0` |
| P35 | "nothing else is" withheld | Drivers who add nothing to a sum hide nothing in it, so a total of bonuses can be one trip's (D7b). Rounding can make any amount such a one (D7c). | A reviewed sum is also withheld unless ten new drivers add to each amount in it, or nobody does. A reviewed question is refused if it sums a rounded value that is [no rate or logarithm](../../docs/reference/queries.md#the-audit), or multiplies by two forms of the surge or the bonus. | `--reviewers 0` |
| P37 | "on a version made by the last signature" | Two reports that are approved one upload apart differ by that upload (D3). | The last signature puts it in line for an edition of its own. It never runs sooner. | `--version-gap 0` |
| P37, P39 | rates are "admitted at once, and never held", and kept waiting by no other job | By P3 a job that is admitted at once has the last upload, so two of them differ by it (D2). An approved job's edition cannot be shared, so it takes a turn. | Rates never wait for review. They print `held` while they wait for an edition, and with `--version last` are admitted at once. | `--version-gap 0` |
| P39 | a held question about sums goes "to review after 60 s" | It was held to be tested again as uploads came, and the verdict then turned at one upload (D6). It was then admitted on the version of its test, against P3 (D8). | It is admitted, tested once, and refused if it fails. Jobs and tests still take turns. | `--version-gap 0`, or `--reviewers 0`, where none is held for a test |

Even with `--version-gap 0`, "at once" can be a minute, after a burst of 1,440 new versions: the state must [not grow without bound](C6-H5-state-without-bound.md).

**P38 is kept.** It says when a question about sums may run, and editions ask more: 200 new trips in each platform and service that it reads, of which its own cells are unions,
and new since the edition before, which is no earlier than the last that had sums. With `--version-gap 0` or `--reviewers 0` there is no sums test, and there never was.

After a decree that had to do without half of the committees, `verify` needs the new key as well as the charter, which P42 does not ask for. Otherwise expelled groups could alter an answer, which P42 forbids.
