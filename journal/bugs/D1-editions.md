# D1. Answers could be subtracted down to one trip (with D2, D3, D5, D6, D7, D9, D10 and K41 to K45)

**Status:** fixed, but D7 only partly: an odd amount can no longer be placed, and tips and bonuses need review, but an odd duration or surge among round ones can still be read
(an expected failure, in `checks/tests/open_bugs/test_d11_d12.py`). What is left of K41, K43 and K45 needs nine accomplices in a cell, which [no exact system can stop](../../docs/design/privacy.md#what-no-exact-system-can-hide).

**Found by.** The review of disclosure at db05a7c. The project had already admitted K41 to K45.

**How it showed.** Under the default rules, one analyst with no accomplice did each of these. The test is the attack of that name in `checks/prying/differences.py`.

| Id | What was read | Test |
| --- | --- | --- |
| D1, K41 | a chosen trip's hourly pay, from medians over sets of days | `a_lone_trips_rate`; with accomplices, `rates.by_ballast` |
| D2 | a pseudonym's city, from the main job alone | `the_main_job_places_a_daily_uploader` |
| D3, K44 | a trip's amounts, from a harmless approved answer | `a_total_less_the_approved_cities`, `a_report_that_is_approved_again` |
| D5, K43 | a trip's amounts, behind trips that were withdrawn and sent again | `a_newcomer_among_trips_that_are_sent_again` |
| D6 | drivers' working days, and a trip's surge, from what was withheld or refused | `a_withheld_cell_links_trips`, `the_sums_test_tells_of_an_old_trip`, `tests_run_one_upload_apart` |
| D7, K42 | an odd bonus among round ones | `an_odd_bonus_among_multiples_of_fifty` |
| D9 | a pseudonym's rate, from the median driver | `the_median_driver_moves_when_it_uploads` |
| D10 | a pseudonym's city, from rounded counts | `a_rounded_count_places_a_large_upload` |
| K45 | one driver's sums, across an exclusion (reasoned) | `an_edition_is_reprinted_only_until_an_exclusion_takes_effect`, `an_edition_is_not_reprinted_after_a_loss`, in the ledger's rules |

**Cause.** The rule of ten counted the drivers in one answer. Nothing counted those by which two answers differ, and the analyst chose both sets. A rule for each attack had failed twice.

**Fix.** Jobs run on editions, standard questions have fixed cells, and only new drivers count: [privacy.md](../../docs/design/privacy.md#researchers). The line of held sums, provisional versions, the
baseline and templates are gone. Four things were easy to get wrong:

- A regression took its counts from the first power sum, which now leaves old trips out. Counts have a tally of their own.
- A subquery's row may have old trips and new. It carries a count of its new ones, which weights the tests.
- An exclusion or a loss leaves a version's extent as it was, so a reprint checks for those apart. A withdrawal makes its driver old only once it has taken effect, or two reprints would differ by that driver.
- The sums test hashes drivers into buckets by the edition, and not by the job, so that asking again gives the same verdict.

**Tests.** Those above, in `checks/tests/test_prying.py`, with one that the main job and a regression still run and are exact. `crates/lab/tests/jobs/editions.rs`, `holds.rs` and `review.rs` hold the rules,
and `checks/tests/test_editions.py` holds them under faults.

**Cost.**
- On a live pool a standard job waits up to an hour and a half, unless it names a version. At most 11 approved jobs run in an hour beside them. On a pool that has stopped growing no approved job runs.
- Anything by date, rates by platform, counts by city, figures over drivers, the median of the whole pool, and sums of tips, bonuses or fares need review, one job at a time.
- A city that gains under ten drivers is withheld in that edition. A driver who has withdrawn never counts towards ten again.
- A question about sums is refused if any platform and service that it reads has gained too little. Each is tested, one at a time, and refused if its test takes ten minutes, as it may in a rescue.
- A subquery takes one more sum, and a regression one more for each cell.
- The charter, requests, approvals and the state have changed, so networks must be founded again. It brings in [D12](D11-D12-what-editions-leave.md), in place of the worse D2.

**The second reader** followed every use of a power sum, and tried on paper keys that fold or pool cities, the complement of a least duration, hidden powers, false declarations, positions between an edition
and its reprint, and trips that are sent again while a withdrawal waits. None gave a difference below a block. The outer quantiles still tell whether a city has some 40 trips, which privacy.md now says.
On a real network, naming every position around an edition gave nothing. With all other durations in whole minutes, one question gave an odd one and its trip's pay modulo $3, though not whose.
