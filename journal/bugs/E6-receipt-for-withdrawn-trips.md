# E6. A page gave a receipt for trips that were withdrawn while it sent the rest

**Status:** fixed

**Found by.** The review of gateways, importers and pages at db05a7c.

**How it showed.** Of 200 trips, 128 were saved and withdrawn. The sending went on, and ended with a receipt for 200.

**Cause.** The page asked only about uploads that it had not seen.

**Fix.** Every account lists the positions of all the uploads that are kept. The page stops, with a reason, if one that it knew of has gone, and it asks once more
before it makes a receipt. A withdrawal stops any sending on its own page first.

**Test.** `a receipt counts no trip that was withdrawn while the rest were on their way`, in `web/test/resending.test.ts`.

**Cost.** One more round of testimony for each receipt.
