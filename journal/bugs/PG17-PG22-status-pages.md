# PG17 to PG22. The status pages said that all was well

- **Status.** Fixed.
- **Found by.** A test of the pages.

| | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| PG17 | Green, while a full partition refused every upload. | The alarms were the command's own. | `client/src/alarms.rs` has them, for `status` and for the gateway's `health`. |
| PG18 | Three stopped nodes had "no committees", and a partition's only shares. Their heirs were "holding shares". | The page knew only sitting committees. | An alarm names the missing holders of any batch that lacks a quorum. A node's page says when it or its partition lacks shares. |
| PG19 | A councillor was "handing over its shares" long after they were gone. | One sentence for all of leaving. | It says that it waits for a successor. |
| PG20 | A revoked node never said that it could be switched off. | The order of the cases. | That case is first. |
| PG21 | No word that one more loss would stop the log. | Only committees were counted. | An alarm. |
| PG22 | A node that had left properly was missing. | The roster keeps it. | It is listed only while it answers. |

- **What failed.** PG19 was to be an alarm whenever no candidate was off the council. The test showed that a node with no council ports is a candidate too, so one sentence covers both cases.
  A first form of the test then added a successor, and in one run of two the councillor was not relieved within 180 s. The cause was not found. By reading, `could_be_fitter` overlooks a node that joins during a change of term.
- **Test.** `web/test/status.test.ts`, in a browser. It does not read the heirs' own pages.
- **Cost.** None. The alarms on the page are one gateway's word, as it says.
