# N2. With short uploads, a full partition was likelier to be lost than promised

**Status:** fixed

**Found by.** The forecast, when the default bound was chosen ([the figures](../safe-size.md)).

**How it showed.** With four trips an upload, the yearly risk at the default bound was about 0.3%, where 0.1% is promised.

**Cause.** The risk goes by the time that a repair takes. Each run adds a header and a key to that, and the bound counted rows alone.

**Fix.** `Extent::bulk` counts a run as five rows more, scaled so that uploads of twelve trips count as they did. The members' refusal, the warning and the forecast all use it.
The first 4,096 runs are free, so that a small bound still means so many rows.

**Not chosen.** A bound on elements would change what every charter's number means. A lower default would refuse long uploads that are safe.

**Test.** `uploads_of_any_length_are_refused_before_the_risk_is_too_great` in `cli/src/plan.rs`. It holds the model to the promise; no such partition was filled.

**Cost.** A partition of short uploads is full sooner. A charter with a higher bound, or fewer than 22 seats, keeps the risk that `ledgerline plan` shows for it.
