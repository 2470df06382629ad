# L5. After a decree, jobs counted a dropped batch in place of an acknowledged one

**Status:** fixed

**Found by.** The review of keeping at db05a7c.

**How it showed.** A decree dropped five trips, and seven more got the same batch's number and a receipt. The answer counted the five, and no disk kept the seven.

**Cause.** A job read whatever the store had at a number. A seat took any sharing that it had never heard of for a later one, and discarded the batch that it had signed for.

**Fix.** Jobs and papers are read only from sharings that the log has named. Once a seat has read all its records, a sharing that they do not name is void, and before then
it discards nothing. A node that obeys a decree cuts the dropped records from its books before any seat reads them.

**Test.** `decrees::a_batch_that_a_decree_dropped_does_not_stand_in_for_the_next_of_its_number`.

**Cost.** None.

**Second reading.** It found nothing to mend.
