# PG58b. After a recovery of the log, the pages called honest gateways forgers

**Status:** fixed

**Found by.** A test of the pages.

**How it showed.** After `local recover`, every page said that the answers were forged, until `web serve` was restarted and the page reloaded.

**Cause.** `charter.json` has the council's key. The server worked it out once, and a page fetched it once.

**Fix.** The server follows the log, and gives the present key. A page fetches the charter again before it blames a gateway. If the key has changed it forgets what the old council said, and checks the reply anew. It trusts nothing new: the page itself came from the same place.

**Tests.** The last of `network/gateways.rs`, and of `web/test/bulletins.test.ts`.

**Cost.** `web serve --pages` keeps a second client. A forged reply costs one more small request. A `charter.json` on a static host must still be written again.
