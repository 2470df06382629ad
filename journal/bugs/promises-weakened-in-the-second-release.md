# Seventeen promises were weakened between bc11aa1 and 49f3c0c

**Status:** each is fixed, listed or chosen.

**Found by** a comparison of the two releases' documents. Each was then traced to its commit, to tell a limit that hides a failure from a choice. [The list](../../docs/reference/promises.md) keeps the stronger words of all.

| Promise | The limit | Outcome |
| --- | --- | --- |
| P11, P50 | an emptied `data` waits | a bug, open as [P50](P50-emptied-data.md) |
| P9, P75 | only sums of one amount are covered | bugs. [D7b](D7b-lone-bonus.md) and [D7c](D7c-rounding-for-a-condition.md) are fixed; D7 and [N18](N18-reasoned-leaks.md) are open |
| P35 | the audit withholds more | open as [D14](D14-editions-break-four-promises.md) |
| P7, P17, P44 | a job may stay open for a month | a bug. [Q9a](Q9a-given-up-for-a-month.md) is fixed, and Q9 open |
| P14 | a smaller partition, and a higher risk | the older figures were wrong, and so was the new bound for [short uploads](N2-short-uploads.md), which is fixed |
| P16, P41 | a lost record is blanked | a bug, listed under X3 |
| P19 | a large partition bears one vacancy | [chosen](../safe-size.md) from a forecast, but it breaks the promise, so it is now listed, with a test |
| P10, P23 | t+1 who restart together are redrawn | [chosen](../lost-quorums.md), to end a wait. It costs traffic, and no answer |
| P13 | a repair waits for jobs only while few are lacking | chosen, for the shares' sake. The job goes on after the handoff |
| P18 | an idle term lasts longer | [chosen](../idle-council.md), for idle nodes' traffic |
| P36 | studies need no edition | [chosen](../studies.md), with the holdout in its place |
| P43 | robust residuals have fewer places at first | chosen. The five digits stand |
| P6, P16, P54 | `--timeout` exits with 4, `jobs` says `published`, and a CSV has decimals | three changes of interface, each with its step in the changelog |
| P31 | the driver can overrule a resemblance | chosen, since real trips overlap too |
| P37 | medians over drivers need review | one document had been wrong |

## Where the documents said less

At commit db05a7c these documents promised less than the brief, whose words are the promise.

- P2: council.md and promises.md let a decree drop an acknowledged contribution that only silent nodes knew of, and no answer lists it. exclusions.md adds exclusions (P24 to P29).
- P7: SECURITY.md counts a vanished node's disk, and a seat taken within a minute of its Release, among the t.
- P8: README drops "within one epoch". protocol.md lists the [lies for which any naming would frame an honest node](../../docs/design/protocol.md#lies-that-nobody-can-be-named-for). README and SECURITY.md leave unnamed a leader of the council who wastes its blocks on what an honest one might propose.
- P9: README and privacy.md admit that an analyst with two accomplices finds a trip's hourly pay, an occasional driver's exact pay, and an odd bonus.
- P12: promises.md: a queue of jobs can put handoffs off, and nothing bounds a tenure. keeping.md: a partition that is in a handoff skips that epoch's draw.
- P14: README: "not ready for its full size"; sizing.md: 800 volunteers cannot keep a week of the intake, and committees of 13 are not safe at that size.
- P17: known-issues.md, Q1: a large question can outlast 180 s, and a backlog starves the nodes.
- P19: keeping.md: in a partition of over 2^21 rows, with 22 seats or more, one absent member is replaced only with a second, or at the next epoch.
- P41: SECURITY.md: old records are lost if one committee's honest copies are.
- P42: the guide: `verify` still accepts the key of a council that a decree has replaced.
- P43: README "The wider SQL is young".
- P48: SECURITY.md "Known limits".
- P53: the guide: "not hard caps".
