# D15. Exclusions that changed nothing counted towards the ten

**Status:** fixed, but for revocations of drivers with no trips in a large or upgraded pool

**Found by.** A test of withdrawals beside revocations, without editions.

**How it showed.** The groups revoked ten drivers, and nine of those withdrew, to have their shares erased. The next driver's withdrawal took effect at once, and two totals differed by that driver's five trips.

**Cause.** `settle` counted every driver with an exclusion that waited, whether or not it would leave anything out.

**Fix.** Under rules 3 an exclusion counts only if it meets none of its driver's that is in effect. `withdraw` says how many more are needed by the same count.

**Not chosen.** Asking whether one in effect covers it wholly misses the other order: a revocation covers all positions, and the state does not know whether a driver who withdrew has uploaded since.
Giving such an exclusion effect at once would then publish those later uploads alone.

**Drivers with no trips.** Rules 3 still counted the exclusion of a driver whose trips were lost, or who saved none. The state has the numbers of lost batches, but not their drivers,
and not counting any withdrawal that spans a loss would make every older driver wait a month.

But one batch that is not lost is enough to show that an exclusion leaves something out, and a withdrawal names one: the client begins it at the first upload that still has trips.
Rules 4 keep that number while the withdrawal waits, and ask at each count whether the batch is lost, since the loss may come later. A revocation names none, so a pool of up to 1,024 drivers keeps each one's last batch (`ledger/src/cover.rs`).

| Other ways, for revocations | Why not |
| --- | --- |
| The last signer adds the record of an upload | Exact at any size. But a group is a stranger to the nodes, and a full batch's record is more than they take from one |
| A member of the committee posts that record | Exact too, for a new kind of entry and a new duty. The tenth revocation would take effect some time after its command had returned |
| They never count | Ten drivers who send rubbish would stay in every answer for a month |
| Keep the table where there are editions too | Written first. It broke the test of the state's size, and gains nothing: the next edition waits for ten contributors |

**What is left.** A revocation counts whenever the state cannot know: in a larger pool, or for a driver who has saved nothing since the switch to rules 4, while any batch from before it is left. That takes a majority of the groups.

**Tests.** `drivers_who_are_left_out_already_are_no_cover_for_a_withdrawal` in the ledger's `exclusions.rs`, and its `cover.rs`, of which three failed without the second fix, and one is an expected failure.

**Cost.** Such an exclusion may wait longer, up to the month. That includes the revocation of a driver who withdrew and then uploaded again, and the exclusion of one whose named batch is lost while others are not.
Without editions the state grows by 16 bytes a driver, up to 16 kB.
