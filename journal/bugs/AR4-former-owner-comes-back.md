# AR4. An object was given up though a former owner had come back with its fragments

**Status:** fixed, at the second attempt

**Found by.** [A review](../review-of-overload-and-slots.md).

**How it showed.** Owners were away for long enough to lose their slots. The groups signed for `exclude --unreadable`, the owners came back, and the signatures still counted for three days.

**Cause.** Signers counted only present owners. And the log had only their word, which the last of them could keep back for as long as it liked.

**The first attempt** came with [AV4](AV4-nodes-stand-aside.md). A signer asks every node, and allows for all that a silent former owner may have. For nodes that their groups had revoked, a word that they had handed their fragments on voided every earlier petition.
That left a petition posted while such a node was still handing on, or after `archive put`, of which the log hears nothing.

**Fix.** The log takes the petition only with a *recount*: the dated word of 2t+1 sitting members, each of whom has just made the signers' own count. The last group's command asks for it. The voiding of petitions is deleted.

| Option | Why, or why not |
| --- | --- |
| Void petitions at each kind of return | built first. Fragments turn up in ways that the log never hears of |
| A member that finds the object again says so in the log | the lying group posts first, and one lying member vetoes for ever |
| The last group's signature must be fresh | it is the last group that lies |
| **The committee counts too, within 55 s** | chosen. We had [turned it down](../archive-off-by-default.md) for the price of a message and a signature |

A fragment can still turn up in the minute between a count and its entry, as it can in the minute after. No rule can tell those apart.

**Tests.** `a_petition_that_the_last_group_keeps_back_gives_up_no_object_that_has_been_put_again`, in `network/bereft.rs`, and `a_petition_for_an_unreadable_object_counts_only_with_a_quorums_fresh_word_on_the_same_batches`, in `rules/derived/retirements.rs`.
The latter takes the place of the expected failure, and of the test of voiding. The simulator's groups now need the recount too.

**Cost.** One kind of entry and one call. The last group waits for a second count, so that command gives up after ten minutes, and not one. The committee must have its quorum.
