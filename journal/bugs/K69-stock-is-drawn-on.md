# K69. No test shows that a job draws on stock

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By reading.

**Cause.** The assertion had gone with the counter that it read.

**Fix.** A node logs the name of each lot that it stocks and of each that it spends. The test asks until one that was stocked beforehand has been spent. A lot that is made for the job does not count.
That showed that the test's one median had never drawn on stock, for it takes too few masks. It now also asks for the median of each city.

**Test.** `network/stock.rs`.

**Cost.** A few lines of log for each job.
