# Checking the archive

The archive destroys original shares. The [checker](../docs/contributing/checker.md) had never run with it on, and its only reader had been [its reviewer](review-of-the-archive.md).
This is the record of somebody who wrote none of it, and tried to lose a trip, get a wrong answer or read erased rows.

## Two ways to lose every archived trip

Both keep within the assumptions of the promises: one node fails at a time, and the next only once `status` shows n holders everywhere. Neither loses anything without the archive.
Both were found by reading, and then shown on real processes of 7c408a85, with the usual epoch of four hours.

| `checker cases ...` | What is done | What happened |
| --- | --- | --- |
| `roster_replaced` | Each of five nodes vanishes in turn, after a newcomer has joined | The scarcest object had 819 fragments, then 621, 429 and 230. After 150 s all eight were unreadable |
| `disks_wiped_in_turn` | Of 22 nodes, the 18 outside one committee restart in turn without their fragments | After 55 s a census was never answered again. No member had counted the fragments since its handoff |

Committees mend in seconds, and fragments mended by the hour: an absent owner kept its slots that long, and nobody asked for a census. The earlier tests all had short epochs, which shrink that hour.
