# H8. One committee without its quorum stops every job until its partition has moved

**Status:** open

**How it showed.** With committees of 13 at 20 Mbit/s a job waited over a minute. When 100 nodes of 800 vanish, some committee loses its quorum in 58% of cases.

**Cause.** Every job needs every partition, and 2t holders can be rescued but cannot compute.

**Fix.** None is known for the job itself, since an exact answer needs those trips. Committees of 22 make it six times rarer. H3 and H4 turn the wait into a stop.

**Test.** `lab/tests/world.rs`, in `open_bugs`.
