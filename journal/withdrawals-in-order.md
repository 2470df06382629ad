# A withdrawal and a file happen in one order, however long a device stops

**The problem.** A withdrawal has two halves: an empty upload, which the committee orders by sequence number, and an entry, which the log orders by position. Nothing tied them.
A sender waited a minute between them, and the log took the entry for an hour ([RC1](bugs/RC1-paused-withdrawal.md)). Each client also began again after a handoff or a decree, with no memory of what it had signed
([CR1](bugs/CR1-sender-undoes-a-withdrawal.md), [CR2](bugs/CR2-withdrawal-runs-twice.md)). Nodes were cut off in every fault test, and clients never were.

**What must hold.** When the log takes a withdrawal, it covers all that the driver has saved. When an upload is saved, all the trips that it left out still count.

A signed entry may be on its way for an hour, and a sender cannot call it back. So a sender that finds the first half can wait for the second, make it void, or do it itself.

| Way | What it takes | Why not |
| --- | --- | --- |
| Wait longer | The whole hour | A `withdraw` that was killed would keep its driver from sending for that long. A short wait was the bug |
| The withdrawer looks again, and withdraws what came between | A second entry | It can stop between those too, it uses up one of the 16, and an upload may be drafted before the entry and saved after it |
| Make it void: the log takes a withdrawal only while its empty upload is the driver's last, and a sender first sends an empty upload of its own | A new rule, an entry in the state for each empty upload, and its expiry | It is exact, and respects a Ctrl-C. But two devices can void each other for ever, and networks on earlier rules would keep the wait |
| The empty upload *is* the withdrawal | The batch must name the driver's first upload | A new form of batch, and the committee's word in place of the driver's |
| The sender finishes it, whenever it finds one | Nothing | A `withdraw` that was stopped last month would erase a driver's trips today. So would every empty upload of earlier releases |
| **The sender finishes it, while the log would take it** | A date that every device knows | Chosen |

These were weighed on paper. Only the last was built.

**The date.** The withdrawal is dated by its empty upload, now called a notice, and not by the moment of signing. The log's old rule, that a withdrawal counts for an hour, then decides for all devices alike: either the entry is in, or it never will be.
The block's date would have served the command, but a page is not told it, and the archive does not keep it. A notice has no tags, so half of its nonce is free, and that reaches every device already.
An earlier release's empty upload has a random nonce, which is a date within the hour once in 2^41. No rule, format or message has changed, and both timers are gone.

**A wrong turn.** At first only a sender that would leave trips out was to finish the withdrawal, so that a stopped one would take less. But a file of only new trips then follows the notice. It may be the corrected file, and count beside the old.
It may come to share an archive key with the old trips, and the next sender must search the whole chain for notices. With no trips after an open notice, all that goes.

**Beginning again.** `withdraw` keeps one number: how many uploads must be gone, which is its first count and one more. It is done when those exist and none is left, whoever withdrew them.
If a decree or a loss has renumbered them, it is done if the log has any withdrawal that it lacked at the start. A sender keeps its drafts, and knows its own by their links, which outlast a withdrawal as nonces do not.

**What it costs.** A `withdraw` that is stopped after its notice takes effect if its driver sends new trips within the hour, and the command does not say so. It could always take effect after being stopped, but only if its entry had left.
A withdrawal that loses its number to another upload takes one more batch. A sender behind a notice takes one entry's time, where it took up to a minute.

**What was left.** A page that was closed before its notice left could take back a part of a later file. It [now takes nothing, and says so](bugs/KB1-RC1-a-late-page-withdraws.md).
