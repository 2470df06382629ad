# PG9 and RS12. An old answer passed for the fresh one

- **Status.** Fixed.
- **Found by.** Tests of the researcher's clients and of the pages.
- **How it showed.** After a wait for an edition, the newest job in a list was the second one that had been asked for the interim answer. The page opened it with no label, $20.46 for $20.12,
  and Python's `jobs()[0].result()` gave 2000 for 3000.
- **Cause.** Only the client that had asked that job knew what it was for.
- **Fix.** Such a request's nonce ends in four fixed bytes (`client/src/analyst/caveats.rs`). Lists, answers, exhibits and downloads mark it, the page opens the fresh job, and Python's list leaves it out.
  The page's and Python's lists also give any version that a job named.
- **More of the kind.** By reading, the driver's page took the last question about pay by city even if it named an old version. It now prefers any that did not. That has no test.
- **Not chosen.** A field in the request would change what the log stores. Pairing two jobs by their words fails at the end of a list, and for a deliberate `--version`.
- **Test.** `web/test/agreement.test.ts`.
- **Cost.** Those requests have 32 random bits beside their time. Second jobs of earlier releases have no mark, and show only their version.
