# What ends a derived batch

**The problem.** Four reports had one cause: [AV1](bugs/AV1-figures-after-the-boundary-moves-back.md), and [AV3, AW3 and RC2](bugs/AV3-AW3-RC2-figures-outlive-their-rows.md).
Seven places each had their own filter of what to keep, and moving the boundary back had none. When running figures were added, nothing asked what those eight should do with them.

| Option | For | Against |
| --- | --- | --- |
| Add figures to `row_group`, and drop them in `reinstate` | two lines | the next kind or event is missed in the same way |
| Sweep the state after every entry for batches whose sources are gone | no event can be forgotten | it looks at every derived batch at every entry. And AV1's figures have all their sources: what is wrong is what they left out |
| Log with each batch the boundary that it was made under | only the stale figures would go | a new field in a signed statement, to save work after a rare fault. Old figures would still not say |
| **One match over kinds and events** | neither can be added without deciding | a new event must still call it |

**Chosen:** the last, as `Partition::undergo` in `ledger/src/upheaval.rs`. The switch to rules 5 is one more event there.

A review had three leads of the same kind, and all were right: [a last pack](bugs/last-pack-dropped-by-indexed-rows.md), [a last object](bugs/last-object-loses-its-key.md) and [an announcement](bugs/announced-boundary-outlives-its-object.md).

Some cells looked wrong and are not. A later row group's figures count an upload that has since been lost or packed, and they stay. A job reads a driver's figures only if its version has all that driver's earlier batches in indexed form.
The same test covers bounds on `saved_at`, and samples, since both leave out whole batches.

**Left out.** Generations of the summary and the key table also give way to later ones, and a summary to an erasure. Those rules go by holders and by time, and stay with their kinds.

**The switch** could have dropped every figure. That is simpler, and would have every network divide for its median driver until they were made again. It drops only those of empty or packed row groups, and all of a partition whose boundary has ever moved back.
