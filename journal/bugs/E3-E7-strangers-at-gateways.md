# E3, E7. A stranger at a gateway uses its node's room, and keeps everybody's testimony waiting

**Status:** partly fixed

**How it showed.** A stranger kept 240 requests for testimony open at two gateways, most of them searches for a text of 1 MB.
Loads and jobs timed out, and the gateways reached 2.7 GB.

**Cause.** A gateway took 1 MiB from anybody and copied it for each member, who held it while it waited its turn.

**Fix.** Gateways and members both refuse a matter that is longer, once decoded, than a question that the log would take, or
than 256 bytes if it is no question.

**Tests.** `network/gateways.rs`.

**Cost.** None.
