# E4, K10, K11. An honest driver's overlapping files count trips twice

**Status:** fixed

**Found by.** The review of gateways, importers and pages at db05a7c (E4). The project had already admitted K10 and K11.

**How it showed.** A driver who got $30 had $40 or $60 in the pool after a second file: one with a late tip, one that began a ride
later, one that completed a shared ride or a run of deliveries, or the same file in another time zone. So did one week in two kinds of file.

**Cause.** A trip had no identity but the hash of all its fields, and Uber's trips depend on their neighbours.

**Fix.** A tag now says on which platform and when a trip was driven (`client/src/saving/tag.rs`, `web/src/saving/tag.ts`). A new trip
that shares over half of the shorter one's time with a saved trip, or its starting instant, is left out and listed for the driver.

A saved trip that the file itself repeats is nobody's rival. So orders that were carried together all count, in however many uploads
they go. Trips on two platforms, and trips that only touch, count too. In Ledgerline's own columns a trip is still the same only if every
column is, as `load` promises; but a Parquet time without an offset now matches any offset.

**Tests.** `web/test/overlaps.test.ts` sends each pair of files from the page and then with the command, and the other way round.
`tag.rs` has the Parquet case.

**Cost.** The format of tags. A late tip is not added, nor the second half of a trip that was merged after its first was saved: the driver
is told, and can withdraw and send again. The same goes for an order that was carried with a saved one, if it comes in a file without that one.
Whoever steals a driver's key can now read when they drove, and for which platform.

**Second reader.** They went through the rule with merged and split neighbours, wrong zones, two devices at once and withdrawals. They noted that a late tip
in Ledgerline's own columns makes a new trip, and that two forms of a trip within one table both count.
