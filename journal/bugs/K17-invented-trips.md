# K17. A driver can invent trips

**Status:** no fix is possible

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it shows.** $1,300 for one second is saved. A driver can also lie about its tags, and send one trip many times.

**Cause.** The committee can check only that a trip could have happened.

**Proof.** Take any trip that an honest driver could have made, and two worlds: in one the driver made it, and in the other the driver typed it. The device, its key and every byte that it sends are
the same in both. So whatever saves it in the first saves it in the second, and P1 and P2 demand the first. Only a third party who saw the trip could tell them apart, and platforms do not sign their exports.
A narrower range would refuse true trips and leave the liar the rest of it. A trip that is sent again under a false tag, a second later, is one more invented trip.

**The second reader** found the proof sound. It is of trips that could have happened. One like $1,300 for a second could be refused, but the liar would then invent the best trip that passes.

**Test.** `open_bugs::a_trip_that_never_happened_is_refused`, in `query/tests/encoding.rs`, is expected to fail.

**Cost.** None, since nothing was changed.

**What limits it.** Enrolment, a quota of 262,144 rows a driver, medians, and the groups' exclusion of a driver.
