# LG8. Lists of uploads filled narrow lines, and receipts took minutes

**Status:** fixed

**Found by.** The simulator's `narrow-bulk`: 450 drivers at once, and seven members at 2 Mbit/s.

**How it showed.** On a draft of [another fix](../blocks-on-home-lines.md), one seed had 449 contributions open after 600 s. That trace did not survive the next merge, but of 124 seeds then, 13 took over 200 s and one 449.
At 1 Mbit/s it fails in the same way without that fix. In the slowest runs, members sent steadily to the same two or three for minutes.

**Cause.** A member answered every open roll call again, with the names of all the uploads that it held: whenever one came, and twice a second besides. So the bytes grew as the square of the uploads, and the attempt's own messages shared the line with stale lists.

**Fix.** A new answer takes the place of one that still waits for the link. An unchanged list is repeated half a second later for each 32 uploads in it.

| At 1 Mbit/s, seeds 0 to 3 | The last receipt, s | MB |
| --- | --- | --- |
| before | 251, none in 600, 410, 457 | 127, 217, 210, 203 |
| with rarer repeats | 433, 141, 581, 182 | 167, 78, 231, 107 |
| and only the latest answer queued | 130, 104, 113, 112 | 87, 65, 70, 60 |

**Wrong guesses.** The budget for repeated posts was blamed first, and then the repeats alone.

**Test.** `a_bulk_load_ends_on_lines_half_as_wide_too` in `lab/tests/world.rs`, and `the_latest_message_about_a_topic_takes_the_place_of_those_that_wait` in `net/tests/links.rs`.

**Cost.** If an answer with 2,048 uploads is lost and the conductor does not call again, its repeat takes 32 s.

**Seen on the way.** With this fix the test of `uneven-repair` failed, so it was taken out for a while. It had only changed which run that seed gives, to one with [another bug](slow-leaders-parts-wait-for-each-other.md).
