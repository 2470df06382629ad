# OT1. A study that ran at the switch was refused, and its uploads stayed used up

**Status:** fixed, unless the study had opened a round

**Found by.** A test of upgrades.

**How it showed.** The third release admitted a study with errors clustered by driver beside a subquery with `HAVING`. After the switch all three questions were refused.
The mended study was refused too: "the approved job at version 13 has used them all up". On a pool that has stopped growing it could never be made.

**Cause.** A study uses up its uploads when it is admitted. The home plans it afresh after a switch, under an audit that may have become stricter. An added city has the same effect on any run of a standing study.

**Fix.** When the home refuses an approved job for which the log has allowed no opening, the job gives its uploads back (`ledger/src/state/returning.rs`).
Nothing of it has been published, so the argument of `privacy.md` can pass over it.

| Option | Outcome |
| --- | --- |
| End the study under the rules that admitted it | Not built. The later rule closes a leak, so this publishes what the release was made to withhold, and keeps every old audit in the program |
| Refuse only the question that offends | Not built. The others' audits depend on it, and `verify` would have to know both sets of rules |
| Have the switch wait for studies | The old program arms the switch, so no release can bring that for its own upgrade. A standing study would hold it for a year |
| **Give the uploads back** | Chosen |

Four things took a second thought.

- **A switch forgets a job's rounds,** since it begins again. So the state notes which jobs had opened one. A job from before an earlier switch, or from before a decree, is taken to have.
- **Only the last study's uploads can come back.** A later study has read the earlier one's. If both are refused, in either order, both come back.
- **A sample's hold is marked, and not deleted.** What a job counts must never change once it is admitted, so one that came in between still sees the hold.
- **A cancelled study gives nothing back,** as before. Its analyst chose that.

**What is left.** A study that had opened a round before the switch keeps its uploads, since those bits are public. A second look found no way round. Those bits say which atoms have ten drivers, the old audit may have let later rounds be opened too, and a second study is audited alone.
To audit it after the first would take the old audit, which the switch was made to end. The guide to upgrading now says to let running studies end first.
For a study of earlier rules the size of what was used up before it is not on record, and a lower bound stands in. That only makes `--explain` hopeful: the committee counts by position.

**Tests.** `rules/samples/returns.rs`, and `a_study_that_later_rules_refuse_leaves_its_uploads_to_the_next` on a network that the third release recorded.

**Cost.** 16 bytes of state for each such refusal, and about 50 for each approved job while any is open.
