# N34. Two ordeals failed, and were put down to load

- **Status.** Not reproduced. Their records were not kept, so load is still the likely cause and not a shown one.
- **Found by.** The checker: [ordeal 42](../earlier-checks.md) broke P17 and P51 at a load of 120 to 590, and [ordeal 103](../checking-summaries.md) broke P17 after a wipe, at 300 to 445.
- **Run again,** once each, with the same options and builds of the dev profile. A seed fixes the faults, but not the committees or the timing.

| Ordeal | Commit | Cores | Took | Receipts | Answers | Handoffs | Longest wait, of 180 s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42 | ecff27a4 | six, beside builds and tests | 7 min 45 s | 3,452 | 126 | 24 | 35 s | none |
| 103 | 7ad3db56 | four | 5 min 1 s | 2,228 | 67 | 4 | 41 s | none |

Ordeal 103's third round was a wipe again. The breach of P51 was [a bug of its own](P51-V9-a-job-that-cannot-be-found.md).
