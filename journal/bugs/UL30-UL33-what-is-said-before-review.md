# UL30, UL33. What a study was told before its review

**Status:** fixed. UL30's other clauses, on revisions, stay open.

**Found by.** A reading of the known issues against the code.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| UL30 | A sample of days on which a dozen drivers had uploaded was sent and signed, and showed nothing | the state counts a sample's drivers over all time, and only all drivers' uploads by day | The command, Python, the page and `approve` count them in the partitions' histories, and stop at ten |
| UL33 | `--explain` called the tutorial's study thin | the guess spread the uploads over all 32 of the charter's cities, though the study names two. A city that was named in `WHERE` alone already got all of them | It spreads them over the levels that the study allows, and says so |
| | A cell that an `OR` rules out was listed as thin | only cities were looked for under an `OR` | So is the key's own scale |

**Not chosen.** Counts by day and range in the state would grow with both. The last routine answer could say which cities have drivers, but the tutorial's pool, like any new one, may have none.

**Tests.** `test_its_study_is_not_called_thin_and_a_sample_of_days_with_twelve_drivers_is_not_sent` in `checks/tests/test_samples.py`, `a_study_that_names_its_cities_..` in `query/tests/studies.rs`, and a row of `a_cell_that_where_rules_out_..` in `answers.rs` beside it.
Two attacks in `checks/prying/samples.py` were now stopped before their audit, so ten bystanders upload with their victim.

**Cost.** A sample that expects under 1,000 logbooks has each partition's history searched, for at most 20 s. A study of small cities in a large pool is guessed to show more than it will.
The page's brief for reviewers does not make the search, and `approve` does.
