# L4, K36. A stuck handoff was never drawn again

**Status:** fixed. The rest of K36 is [apart](K36-obstruction.md).

**Found by.** The review of keeping at db05a7c (L4). The project had already admitted K36.

**How it showed.** Two members of an incoming committee came back with new disks. There was no handoff in eight epochs, the sitting committee
was not repaired as its members vanished, and 12,000 trips were lost.

**Cause.** An epoch renewed only partitions at rest, and a repair looked only at who was absent from the last committee. Members who answer
musters and receive nothing are not absent.

**Fix.** The state notes when a handoff last advanced. One that has stood still, or crawls, gets a fresh committee: at once if any seat of
the partition is vacant, and else at the epoch. That includes one that only waits for its Release, and one that has been begun anew once and
has vacancies and idlers (K36). Each such draw doubles the time allowed. That a group could keep partitions in handoffs by giving up seats,
and that groups can raise the turnout and fall silent, is [the rest of K36](K36-obstruction.md).

**Test.** `an_incoming_committee_that_gets_nowhere_is_drawn_again` and the four that follow it, in `crates/ledger/tests/rules/handoffs.rs`.

**Cost.** What a passed-over committee had copied is copied again. Whoever can stall a handoff for four minutes, then eight and so on, gets up
to five more draws of that partition in an epoch of four hours, each a new chance of capture. The forecast does not count those.

**Second reader.** Read it against redraws after Seat, and against liars who resign. Found that one lying leader could outlast the first
limit, which was two minutes, and so win a fresh draw. It is now four.
