# A hostile review of stripes, pieces, volumes, cities and pouches

Somebody who wrote none of them attacked them, mostly by reading, and with no real network. No way was found to a wrong answer,
to lost trips or to an honest member's being named. One leak was mounted, and is closed.

## What broke

**A pouch could be got round by complaining.** Pouches were to make a released seat worthless, since its epoch key is erased. But
a dealer refutes a rejection by publishing the parcel, and a rejection took only the key that names the node, which outlives a
tenure. So whoever took one released seat could demand its parcel, reject it unread, and be sent it in the clear. With the t parcels
of liars who kept their epoch keys, that is the sender's share; with t liars among the senders, it is the data. The sender had to
be unaware of the Release, which it can be for a minute.

| Option | Against it |
| --- | --- |
| a dealer refutes at most t rejections | the liars have t parcels already, and need one |
| put the verdict in pouches | the liars can open theirs, and it goes to the log |
| a tag from the handover's own secret, which the dealer checks | witnesses cannot check it, so a bad tag keeps an honest dealer in debt |
| a second key for each epoch, to sign with | a new roster and new committees in the state |
| **the epoch key signs too** | chosen; one scalar now decrypts and signs, as in XEdDSA, which is one more assumption |

Evidence is as it was. With the new check taken out, `whoever_takes_a_seat_once_its_epoch_key_is_erased_cannot_have_its_parcel_published_by_rejecting_it`
sees the parcel on the wire.

## What held

- **No sum wraps.** A stripe gets at most one row too many from a partition, however it is cut. A baton is a sum of whole chunks under
  one cut, a split cuts afresh, and a long driver's closing chunk takes a place that its pieces left empty. A new test in `exact.rs`
  follows the widest limbs up to 2^32 rows in 2^17 partitions, and goes red if either limit is raised to 2^62.
- **The fold covers every output.** No two weights of a bordered triangle share a monomial, and each weighted sum and each stripe has
  a challenge of its own.
- **Nothing new is opened.** Stripes are opened only under masks, and a level's sums are those that were outputs before.
- **The duration** is uploaded and tested as the same bits, and what is stored is a linear map of those.
- **A piece counts once.** A closing chunk takes one named result of each of its own pieces, in their order, or its members abstain. Sums go
  by the cover, and subtotals only to the closing chunk. Fifty further questions had the same answers whole and in pieces of 3 to 13
  rows, with rounds that forgot, a driver who was all padding, and an added city.
- **Cities.** A version's list comes from the certified state, and a page's from the bulletin. No batch can come before its cities, since
  its honest members have seen them in the log.
- **Volumes.** Each record is proved against the state at its index, so a keeper can withhold one, and cannot drop one from a listing.
- **Commits.** A load that a member signed for was staged before the log took it, so all that it covers has been replaced by then.
- **A rescue from t+1 senders** is one that a lying leader could always plan. The seal's test does not rest on how many deal.

## Left open

- **The minute, within a committee.** A member that has not heard of its own Release still deals products and opens values to its
  fellows, in no pouch. So a seat that is taken within that minute counts among the t.
- A keeper proves a volume's last record a moment before its disk has it, and never reads the rest to do so. A power cut at t+1 new
  keepers, or rot at all of them, could lose a volume that the old ones have just let go. A listing then waits at that volume for ever.
- Liars who hold a piece with only t+1 honest members [might delay its closing chunk](long-drivers.md). That was not mounted.
- A page shows no answer whose question is over 1,024 records before it. `ledgerline jobs` does.
