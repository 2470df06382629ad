# U10. Two exports that cut one chain of deliveries counted a delivery twice

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Three deliveries of $10 ran from minute 0 to 40, 30 to 50 and 45 to 90. One Uber export had the first two and another the last two. The pool had $40, and no row was listed.
When a merged trip was left out, only the first of its rows was listed.

**Cause.** Rivals had to share over half of the shorter trip, and a leg can be less than half of both merged trips. A merged trip kept only its first leg's place in the file.

**Fix.** A merged trip's tag has the minutes to its first drop-off. Two merged trips are rivals if the later one's first drop-off falls within the earlier one, as a common leg's must. Those that only touch, as when
an order is accepted near the end of another, still both count. A merged trip keeps the places of all its legs, and each is listed if it cannot be used or is left out.

**Tests.** In `web/test/overlaps.test.ts`: "two exports cut a chain of deliveries", "they have no delivery of it in common", and "the command lists every row of a merged trip that it leaves out".

**Cost.** A byte of each tag, taken from its hash. The second merged trip is left out whole, with its new delivery: the driver is told, and can withdraw and send an export that has the whole chain.

**Tried again.** The first fix took two merged trips for rivals if they shared time enough for the shortest leg of either. Another tester found that a short delivery at the far end of one then
made a rival of a chain that only touched it, and $20 of $40 were left out. Taking the longer of the two shortest legs would count twice where an earlier delivery cuts the start off a common one. Hence the rule above.
The tests are "a short delivery begins the earlier chain", "a short delivery ends the later chain" and, against counting twice, "an earlier delivery cuts the start off a common chain".
