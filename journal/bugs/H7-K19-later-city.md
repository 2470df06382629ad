# H7, K19. A city that was added later was refused as a slip

**Status:** fixed

**Found by.** The review of crashes and hangs at db05a7c (H7). The project had already admitted K19.

- **How it showed.** After `portland-me` was added, a question about an older version that named it was refused: "perhaps 'portland' is meant". So
  `make check-cities` failed.
- **Cause.** The search for slips was part of the plan, which knows only the version's cities.
- **Fix.** `Plan::proofread` looks for slips among the latest cities, in the client and in the cost that a page asks for. `Plan::new` does not.
- **Test.** `a_city_that_was_added_later_is_no_slip_in_a_question_about_an_earlier_version`, and the test in `network/cities.rs`.
- **Cost.** A question is parsed once more before it is asked.
- **Second reader.** Read the change and its tests.
