# One file took two uploads, if another device withdrew meanwhile

**How it showed.** A driver had 20 trips saved. One device withdrew them while another sent those 20 and 5 more. It said "Saved 20 trips… 5 more had been sent before", and the log had two uploads. About one try in six hit it.

**Cause.** A withdrawal has two halves: an empty upload, and then the entry that names the trips. A sender that came between them left out the 20, and uploaded the 5. It then saw the withdrawal, sent the 20, and counted only those.
A sender that came just *before* had its 5 withdrawn with the rest, and could send all 25 again, undoing the withdrawal.

**Fix.** The two now happen in one order or the other.

- A sender that finds an empty upload last, and would leave out saved trips, waits for the second half. The command waits until a minute after that upload, by the log's clock, so a withdrawal that was abandoned long ago costs nothing.
  The page is told no date, and waits ten seconds. It then says that trips were taken back, before it has sent any.
- A sender whose own upload has been withdrawn stops there, with its receipt.
- If the wait runs out and the withdrawal still comes in time to be seen, or earlier trips are lost, the command sends the rest, and counts all that it sent. Two uploads are better than a receipt for trips that are gone.

| Other ways | Why not |
| --- | --- |
| Never upload twice | The 5 stay and the 20 go, under a receipt for all 25 |
| Withdraw first, and spend the number after | It needs no wait, and I nearly wrote it. But [FL3](FL3-stopped-upload-outlives-withdrawal.md) had tried it: the second step can take back a corrected file |
| Have the sender finish the withdrawal | The driver may have stopped it on purpose |
| Have the manifest name the last withdrawal that it has seen | That is exact, but a new rule of the log, for a race between one person's two devices |

The wait proved too short, and [the sender now finishes the withdrawal](../withdrawals-in-order.md).

**Tests.** `network/racing.rs` holds each device between two steps by not polling it, in both orders. `web/test/resending.test.ts` has the page's.
