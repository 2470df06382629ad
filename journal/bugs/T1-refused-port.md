# T1. A local network could get a port that browsers refuse

**Status:** fixed

**Found by.** A run of CI.

**How it showed.** Four browser tests failed in one run of CI with `bad port`, on a commit that had passed. `make demo` could have met the same.

**Cause.** A local network draws a block of ports from 10000 up, and browsers refuse to call 10080. A gateway got it in up to one network of 300.

**Fix.** Blocks begin above 10080. The two tests that found a network on every interface could also draw the same ports, so each has its own range.

**Test.** `local/site.rs`, `no_gateway_gets_a_port_that_browsers_refuse_or_that_a_connection_may_take`, tries every block. It fails with the old range.

**Cost.** None.
