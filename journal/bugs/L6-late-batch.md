# L6. A receipt was given for a batch that one member held

**Status:** fixed

**Found by.** The review of keeping at db05a7c.

**How it showed.** Four members signed a batch while the council was paused, and three then lost their disks in turn. The council resumed, and the driver
got a receipt for trips that could never be read.

**Cause.** Signatures on a batch had no time.

**Fix.** Each signer dates its own signature, by the council's clock, so they need agree on no time. It counts for 30 seconds. The log takes a batch only
if 2t+1 still count, and lists only those as holders. A member that still has the batch on disk signs again every 10 seconds. The time is not in the record.

**Test.** `a_batch_is_saved_only_on_the_fresh_word_of_a_quorum` in `rules/batches.rs`. The first case, on processes, now ends with four holders and the right answer.
No test in the project has members sign again.

**Cost.** Eight bytes for each signature, and one more exchange after a stall.

**Second reader.** By reading, it tried a liar's signature that is dated ahead or about to run out, which costs 10 seconds at most, and a stalled log.
