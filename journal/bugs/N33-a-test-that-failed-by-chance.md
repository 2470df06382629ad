# N33. A test failed by chance, one time in sixteen

**Status:** fixed

**Found by.** CI, which refused a commit that had passed twice.

**How it showed.** `a_study_just_after_an_edition` was held: "some platforms and services have too few new trips".

**Cause.** The sums test hashes drivers into 60 buckets, counts up to 20 trips in each, and wants 200. The test had twelve drivers of 20 trips, with random keys, so ten of the twelve had to fall apart.

**Fix.** The prying, network and web tests now fix `drivers.key`. A first edition's buckets, and a driver's half of a split, follow from the pseudonym alone, so they are the same in every run.
That test also has 40 drivers, so that it does not rest on a lucky key. Its attack is as before: on one platform every trip of the edition is one that a study takes.

A later edition's buckets also depend on a position in the log, and so stay random. These are the exact odds that so many drivers fall short, summed over all ways to fill the buckets:

| Drivers | Trips each | Odds | Where |
| --- | --- | --- | --- |
| 12 | 20 | 0.063 | the test as it was |
| 40 | 20 | 1.5e-23 | as it is |
| 24 | 12 | 4.0e-6 | `a_rounded_count_places_a_large_upload`, which passes if it is held |
| 20 | 20 | 1.8e-7 | the attacks with returning drivers |
| 30 | 12 | 2.7e-11 | the prying tests' usual crowd |
| 40 | 12 | 6.1e-20 | `network/review.rs` |

**The date.** The one test of real nodes that bounds `saved_at` leaves two days on either side. The tests of `monthly_gb` would see the meter reset if a month ended within their few seconds.

**A wrong guess.** That the buckets were drawn anew for each network. Only the keys were.

**Not worked out.** Draws of committees, and nodes' keys, are still random. A search of the tests' comments found two that lean on chance, and in both it can only hide a bug, and cannot fail a sound program.

**Test.** It passed 30 runs of 30.

**Cost.** Those suites no longer try other drivers' keys. The checker's runs do.
