# E3, E7. A stranger at a gateway uses its node's room, and keeps everybody's testimony waiting

**Status:** fixed

**Found by.** The review of gateways, importers and pages at db05a7c.

**How it showed.** A stranger kept 240 requests for testimony open at two gateways, most of them searches for a text of 1 MB.
Loads and jobs timed out, and the gateways reached 2.7 GB. With costly questions at one gateway, 12 of 20 requests at another failed.

**Cause.** A gateway took 1 MiB from anybody and copied it for each member, who held it while it waited its turn.
That turn was one queue for all callers.

**Fix.** Gateways and members both refuse a matter that is longer, once decoded, than a question that the log would take, or
than 256 bytes if it is no question.

What strangers can have of a gateway's room at a member is now bounded at the gateway: 32 offers of 1 MiB, and 256 short requests, against
128 MB and 1,024. A second key for strangers' calls would have had a stranger's quota, whose frames are too short for an offer.

A member takes one request of each gateway's at a time into its queue, and one of all other callers'. A gateway has four of each caller's
under way (`gateway/src/lanes.rs`). That one caller can take all of a gateway's connections is K54.

**Tests.** `network/gateways.rs`.

**Cost.** A page that asks for many answers at once gets four at a time.

**Second reader.** They found that one driver could hold all 32 offers, so a caller now has eight.
