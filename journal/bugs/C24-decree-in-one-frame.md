# C24. A decree could not be proclaimed once the state was longer than a frame

**Status:** fixed

**Found by.** Somebody who attacked the fixes to decrees and had written none of them, by reading.

**How it showed.** By reading. The new council sent its whole snapshot to each node in one message, and no link takes one of over 64 MB. Sixteen groups' room for jobs is as much.
A node that heard the old council's blocks would then have stayed with it. A smaller state was sent again every two seconds, however slow the link.

**Cause.** Snapshots came to travel in pieces only for those who ask.

**Fix.** The message has only the era. A node that is in an earlier one asks the sender, as any follower does.

**Tests.** `decrees::a_decree_without_the_holders_says_so_and_they_leave_their_own_log_for_it` needs the message. `decrees::a_decree_whose_state_is_longer_than_a_frame_is_proclaimed` has one node tell three of a state of 65 MB. It fails if nothing is sent, and if the state goes in one frame. It takes 1 GB for some seconds.

**Cost.** One more round trip. The message has a new format.

**Second reading.** It read the fix, and found nothing.
