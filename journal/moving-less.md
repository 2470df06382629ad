# Moving less in a repair

Replacing one member of 22 sends 34.25 elements for each one stored, and 36 with notes. Eight are the senders' pieces. The other 26.25 are the crew's dealings, which make the new polynomial independent of the old.
**Nothing far cheaper was found that keeps the promise,** which is that t members of the old committee and t of the new learn nothing together. So none of this is built.

## Rebuilding only the lost seat

t+1 survivors each weight their share for the lost seat's point, and the newcomer gets the sum through kings. That is 9 elements. The newcomer must take in a whole seat, so the floor falls only from 10.3 minutes to 6.6.

An [earlier argument](repair-speed.md#not-chosen) against it was wrong: the newcomer gets the very share that the leaver had, so the two count as one. Any t *nodes* still learn nothing. What breaks is that seats add up
until the next fresh dealing. A model in the product's field, at n = 22, rebuilt every seat rightly, and asked by ranks whether the secret follows from what an adversary has seen:

| Between the two committees | The same 7 seats of both | 7 of the old, and 6 of those and one other of the new |
| --- | --- | --- |
| the seat is rebuilt, and no more | hidden | **read** |
| one member also deals a sharing of zero (14 more) | hidden | **read,** if it is one of the seven |
| seven do | hidden | **read,** if they are the seven |
| eight do (112 more, or 26.25 if 15 deal and 8 are extracted) | hidden | hidden |

The second column needs no hacking. Six colluders and the disks of two members who vanished at different times in one epoch are enough, and four or five vanish from each committee in an epoch.
The sound version costs 35.25, which is more than today's transfer.

## Other ways, all calculated

| Way | Elements for a departure | Why not |
| --- | --- | --- |
| rebuild the seat at every other repair | 21.6 | hidden from fixed colluders with t seats in each committee, but not from the second column |
| **wait for a second vacancy** | 17.1 | it sends less still, and gives up no secrecy. [Chosen for large partitions](safe-size.md) |
| all 22 deal, and 15 sharings are extracted | 28.5 | every part waits for the slowest member, and one staller stops it |
| pseudorandom sharings of zero, from seeds | 9 | a seed for each set of 16 members, which is 74,613 streams |
| packed shares at rest, k secrets to a polynomial | about 34/k | the degree is t+k-1, so t+1 honest survivors no longer suffice, and nor does a crew of 2t+1 |

The transfer is a packed resharing already: without kings it would send 120. What is left is to store fewer elements, as packs do.
