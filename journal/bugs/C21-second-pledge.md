# C21. A node that pledged itself to a second decree forgot the first

**Status:** fixed

**Found by.** Somebody who attacked salvages, pledges and ballots, and had written none of that code.

**How it showed.** By reading, and then on processes. A node pledged itself to one decree, and then to a later one with a later start. It followed the old log that far, and said that it
had those blocks on disk. If the later decree failed, it went on with the old log altogether. But its first pledge was still valid. With one liar in a committee of four, the groups could
have 2t+1 pledges to the first decree, and a driver 2t+1 words for a batch that it drops.

**Cause.** The folder had room for one pledge. That was too little even before pledges could be taken back.

**Fix.** A node keeps every pledge until that decree has failed, or it or a later one is in force. It still follows the log to the start of the latest, whose records its committee needs.
But it vouches for no state that any of them would drop: not to a driver, a fellow, a browser or a handoff. For the same reason a member counts as beyond a decree only if it vouches for where it is.

**Test.** `decrees::a_later_pledge_does_not_free_a_node_from_an_earlier`. It checks the nodes' word, and does not go on to enact the first decree.

**Cost.** `FOLDER/pledge` holds a list. Finding that a decree has failed takes a second call to each member.

**Second reading.** Read for a pledge that is dropped while its decree can still come into force, and for a list that strangers can lengthen. Neither was found.
