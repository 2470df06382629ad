# KB3. A `contribute` that was cut off sent a withdrawn file again, after a loss

**Status:** fixed

**Found by.** A test of clients' records, three times in many runs.

**How it showed.** A sender lost its signal as its upload was saved. Another device withdrew that, and the groups then gave the batch up. The sender came back, saved the trips again, and exited with 0.

**Cause.** [CR1's fix](CR1-sender-undoes-a-withdrawal.md) knows its own upload by its link. A lost upload's link has no digest, and a partition that has lost everything forgets the chain. So the sender took its own upload for a rival's, or for none.

**Fix.** A draft is forgotten only if another upload is known to have its number. While one is left, a withdrawal that reaches past the position at which it was made stops the sending, with exit 3. That needs only the withdrawals, which outlast any loss.
A receipt would be false if the lost upload was another device's. Looking the digest up in the batch's record fails once that is blank. The page already stops when the upload that took its number is gone.

**Test.** `network/racing_losses.rs`, which also has a sender whose lost file is still sent again.

**Cost.** A sender whose upload was never saved may be told to send it again, if its driver withdraws another meanwhile.

**Left, by reading.** If the committee refuses a withdrawal's notice, as with full disks, the withdrawal goes on without one. Should the disks recover before the log takes it, a file that is saved in between keeps only its new trips. `withdraw` then exits with 3 and says to try again, which takes the rest.
Taking nothing would deny a withdrawal just when disks are full, and a second one unasked could take a corrected file.
