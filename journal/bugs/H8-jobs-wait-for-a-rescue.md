# H8. One committee without its quorum stops every job until its partition has moved

**Status:** no fix is possible for a scan's wait; that it might never end is fixed. Standard questions wait [only for the summary](FS5-standard-questions-stop.md)

**Found by.** The review of crashes and hangs at db05a7c.

**How it showed.** With committees of 13 at 20 Mbit/s a job waited over a minute. When 100 nodes of 800 vanish, some committee loses its quorum in 58% of cases.

**Cause.** Every job needs every partition, and 2t holders can be rescued but cannot compute.

**Why no fix is possible.** An answer must count every acknowledged trip, so it depends on that partition's shares. Every job multiplies them, if only to count a cell's drivers,
and 2t parties of whom t may collude cannot multiply in secret without further assumptions (Ben-Or, Goldwasser and Wigderson, 1988). So the shares must first reach more members,
which is the rescue. The promises allow the delay. Committees of 22 make it six times rarer.

**Fix.** The wait now ends on narrow links too ([H4](H4-narrow-rescue.md)), with an answer, or with a refusal if no part arrives.

**Test.** `lab/tests/world.rs`: `a_rescue_ends_on_narrow_lines` for the end, and one in `open_bugs` for the wait.

**Cost.** H4's.

**A second reader of the proof** found it too strong as written. The bound is for secrecy without assumptions, and the system already relies on encryption, with which 2t parties can multiply. But t of those holders may stay silent, and the other t know nothing,
so no protocol can promise an answer. One that hoped for their help would send more for each product than the rescue sends once for each share. So some wait is unavoidable, and no such protocol would shorten it.
