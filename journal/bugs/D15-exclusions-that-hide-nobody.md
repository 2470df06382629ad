# D15. Exclusions that changed nothing counted towards the ten

**Status:** fixed for drivers with no trips. It is open for drivers whose trips no version has had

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

**Where the state cannot know.** Rules 4 counted a revocation in a larger pool, or of a driver who had saved nothing since their switch, and a withdrawal that waited at that switch.
Every way above tried to learn whether the driver has trips. But cover is wanted only so that two versions differ by ten drivers, and new uploads do that as well.
So under rules 5 such an exclusion counts only once ten drivers who are not waiting have uploaded since the last version. The batch that brings the tenth gives effect to all, before it admits any job.
A large pool gets there in moments, and the state keeps nothing more. A filter like [D13's](D13-lost-trips-count-as-new.md) would not do, since here its errors would count a driver who has nothing.

**What is left.** Found by reading, while making that fix. After a version, ten drivers upload, and nine of them and one earlier driver withdraw. The next version differs from it by two drivers.
Not counting the nine would hold their withdrawals until a version had published their trips. Taking them off the count of contributors would hold jobs where only the first twenty are known by name. Neither was built.
With editions they are taken off. Without, an analyst needs no such help to read a trip.

**Tests.** `drivers_who_are_left_out_already_are_no_cover_for_a_withdrawal` in the ledger's `exclusions.rs`, and its `cover.rs`, of which one is an expected failure.
The earlier such test made no version first, so that nothing could be subtracted. Its successor makes one, in three kinds of pool.

**Cost.** Such an exclusion may wait longer, up to the month. That includes the revocation of a driver who withdrew and then uploaded again, the exclusion of one whose named batch is lost while others are not,
and revocations in a large pool to which nobody uploads. Without editions the state grows by 16 bytes a driver, up to 16 kB.
