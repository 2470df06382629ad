# Uploads that come to nothing

**The problem.** Quotas counted only what was saved. A driver who sent 15 MB made every member hold 284 MB, and kept other receipts
waiting 6 s while it was tested, as often as it liked. And sixteen honest devices of one driver stalled for 70 s.

**Why so little cost so much.** Any member took a seed in place of its shares. The same seed for all is a sharing of degree zero, which
passes every member's check, so only the tags had to be sent. Now the hash of the piece's manifest says which t seats get seeds, and
the others refuse a short parcel. To have anything tested a driver must send t+1 whole parcels. We did not keep seeds unexpanded in
the pool: that saves the memory until the test, and none of its time.

**Two leaky buckets.** An invalid upload is the driver's own doing, so three small ones or one large get it refused for hours. But an
upload can also waste room without ever being tested: it can go to too few members, or never end. So can an honest one, in an outage.
Every way of telling those apart on the way out could be dodged, for instance by spending the sequence number on a small upload. So
all uploads are charged on the way in, to a bucket that is deep enough for honest retries, and that only delays.

**Races.** Each member pooled the first four to arrive, and no upload had a quorum until they expired.

| Remedy | Against |
| --- | --- |
| a larger share | moves the threshold, and lets one driver fill the pool |
| keep the four least digests | a driver could withdraw an upload between the roll call and the plan, and spoil every attempt |
| devices back off at random | the pools stay full for 70 s all the same |
| **take one more if it comes before all, up to eight; then retire the rest** | a retired upload that is whole takes 10 s to leave |

Of sixteen in a random order, 1.3 are expected to come first after the first four, so the wait is rare.

**A second reader found two more,** by reading. A piece for a later sequence number was expanded, and then waited ten seconds for the
log: 1 kB held 4 MB, a thousand times over. Now a piece that has to wait is dropped, and opened again. And a piece a minute held the room for
long uploads for ever, since only entering the pool was charged. Now so is each minute in which another waits. Only the second has a test.

Both first fixes were wrong, as a third reader showed. Opening the parcel last let anybody who had seen an offer queue for room with it, since
the signature does not cover the ciphertext. And charging every minute meant that 100,000 trips could never be saved at under 38 Mbit/s.

**Left.** Many enrolled drivers who act together each have a quota, and ten could fill the room for long uploads. Short ones have room
of their own. A driver who keeps asking for all that room can have another's slow upload of over 15,000 trips run out of quota.
