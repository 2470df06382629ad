# CR2. A `withdraw` that was cut off took back the corrected file too

**Status:** fixed

**Found by.** A test of clients that are cut off.

**How it showed.** A phone lost its signal as its withdrawal reached the log. Its driver sent a corrected file from another device, and had a receipt. After a handoff the phone came back, and withdrew that: 40 to 60 of 80 trips were gone.

**Cause.** After a handoff, a decree or an outdated proof, the command began from nothing, and so withdrew whatever was saved by then.

**Fix.** It counts the uploads that it means once, and [ends when those are gone](../withdrawals-in-order.md). A refusal of its entry, as after an hour away, is believed only if they are not.

**Test.** `a_withdrawal_that_goes_on_after_a_handoff_spares_the_corrected_file` and `a_withdrawal_that_goes_on_after_a_decree_spares_the_corrected_file` in `network/racing.rs`. Both fail without the fix.

**Cost.** None.
