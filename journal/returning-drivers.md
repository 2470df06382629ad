# What a returning driver checks

**The problem.** A device that knows nothing asks one member for its driver's earlier uploads, and believed each only when it had fetched
and proved its batch's record. That was a round trip each: 1.3 s after 1,000 uploads on loopback, and a minute on links of 60 ms (calculated).
The driver's own signature will not do, since it also signed the uploads that lost a race.

| Remedy | For 1,000 uploads |
| --- | --- |
| fetch the records at once | still 1,000 records, each listing a whole batch |
| the member sends each record with its proof | the same bytes |
| believe t+1 members, as a browser does | t+1 times the papers, and trust in the committee where the log sufficed |
| **each manifest has the hash of the upload before it, and of its position** | 4 records |

The committee does not check the link. A driver that gets one wrong only costs itself another record, since each unbroken stretch of the
chain is checked at its end. The position is in the link because a receipt for old trips needs it, and the batch's number because
a member could else pass a lost upload off as saved.

The papers themselves still come in full, and the member still reads a batch's papers for each.
