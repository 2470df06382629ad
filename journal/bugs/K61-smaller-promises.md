# K61. Smaller broken promises

**Status:** open

A page saves a long file in uploads of 64 trips, and shows no answer whose question is 1,024 records older. `disk_gb` and `monthly_gb` are no hard caps.
No fix has been tried. `web/test/open-bugs.test.ts` shows the first, and no test the second.

**Fixed: a job that waited while a city was added could be refused as too heavy.** Its home weighed it with the version's cities, which its analyst could not know. It now also takes the weight with the cities at the request's position.
Such a job may be somewhat heavier than it was charged for. The test is `a_job_is_not_refused_as_too_heavy_for_a_city_that_was_added_while_it_waited`, in `network/cities.rs`.
