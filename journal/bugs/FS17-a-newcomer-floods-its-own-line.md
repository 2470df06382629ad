# FS17. A newcomer flooded its own line

**Status:** fixed. The mend has not run at full size.

**Found by** the third run at full size.

**How it showed.** 19 of the first 34 newcomers were offered 85 to 96 Mbit/s on lines of 50, for over 25 minutes. One took in 16 GB to get 0.3. That was a fifth of all the network's bytes, and a handoff with such a member ran at half speed.

**Cause.** A newcomer fetches every history at once, in pages of 512 kB. Thirty-two of those take over the 2 s that it gave each. It then asked the next keeper, while the reply that it had given up on kept coming.
Its patience doubled only after all keepers, and those are the whole roster. Among a few dozen nodes that comes soon.

**Fix.** Each reply that is late doubles the patience, up to the 30 s that it had before.

**Test.** `on_a_crowded_line_few_replies_are_given_up_on` in `client/src/follower/records.rs`.

**Cost.** Keepers that are silent in a row cost 2, 4, 8, 16 and then 30 s each, where each cost 2. Those known to be alive are asked first.
