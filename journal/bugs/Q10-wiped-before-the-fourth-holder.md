# Q10. The test of a wiped member failed by chance

**Status:** fixed; the test was wrong

**Found by.** A run of `make test`.

**How it showed.** `saving::a_wiped_member_signs_at_once_and_knows_what_was_sent_before` failed once in `make test`: a file that was sent again got receipts for 445 of its 500 trips.

**Cause.** A receipt shows three holders of four. The test at once wiped one member and killed another, so a batch that the fourth had yet to be topped up with had one holder left.
Nothing can be rescued from one share, and the receipt rightly waited. That the fourth had missed it is inferred from the count of holders.

**Fix.** The test waits for all four holders first. Its assertions, load and limits are as they were, and a second reader found it as strict.

**Test.** With the fourth member paused during the first load, two runs of three failed with the same words, and none of three with the wait. All six had the first receipts and exact totals once the killed member was back.

**Its class.** The other tests on processes were read for the same race. Two could meet it, and neither has been seen to fail of it.
`jobs::a_job_waits_out_a_short_outage_…` now waits for the fourth holder of a committee that has just been seated, and `splitting::both_halves_are_rescued_…` takes a member that holds nothing before one that does.
Six tests of jobs and memory, which act on a member straight after a receipt, passed with one member paused during the load, and were left alone.

**Cost.** None.
