# AR4. An object was given up though a former owner had come back with its fragments

**Status:** fixed, unless a group keeps a finished petition back, and posts it while a revoked node hands its fragments on, or after `archive put`

**Found by.** [A review](../review-of-overload-and-slots.md).

**How it showed.** Owners were away for long enough to lose their slots. The groups signed for `exclude --unreadable`, the owners came back, and the signatures still counted for three days.

**Cause.** Signers counted only present owners, and the log did not know who else might have fragments.

**Fix.** Most of it came with [AV4](AV4-nodes-stand-aside.md). A signer asks every node, so an honest last signer finds the fragments. And it allows for all that a silent former owner may have, so nobody signs during such an outage.
That leaves nodes which their groups have revoked as gone for good. When one of those tells the log that it has handed its fragments on, that now voids every petition that was begun before. So does the switch, since signers under rules 4 allowed only for owners.

We had [turned down](../archive-off-by-default.md) the lapse of a petition at any node's return, since on 800 nodes one always returns. A revoked one seldom does, and it can say so only once. We first had its answer to a registration void them, and the test showed that the log takes none from a revoked node without a seat.
The committee's signature within 55 s was not built. It would add only the cases in the status line, which take a lying group.

**Test.** `signatures_for_an_unreadable_object_do_not_count_once_a_revoked_owner_is_back_but_it_can_void_them_only_once`, in `rules/derived/retirements.rs`. It takes the place of the test that was expected to fail, in which the absent were not revoked.
No honest group signs in that case any more, which `archive/strays.rs` shows. What is left has an `open_bugs` test.

**Cost.** The groups may have to sign again.
