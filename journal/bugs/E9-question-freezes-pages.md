# E9. One analyst froze every driver's page

**Status:** fixed

**Found by.** The review of gateways, importers and pages at db05a7c.

**How it showed.** Three questions with a crafted comment of 16 kB froze the driver's page for 16 s as soon as a file was picked.

**Cause.** The pattern with which `web/src/ui/titles.ts` reads simple questions backtracks in cubic time, on the page's one thread.

**Fix.** No question of over 500 characters is parsed. It gets the title of a researcher's own question. The pages' other patterns
that meet an analyst's text run on parts of that, or in linear time.

**Test.** `no analyst's question keeps a page busy`, in `web/test/titles.test.ts`. It counts the processor's time.

**Cost.** A plain question of that length has no title of its own.
