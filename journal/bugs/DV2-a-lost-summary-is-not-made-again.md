# DV2. A lost summary is not made again until a handoff has ended

**Status:** fixed

**Found by.** A test of derived data, on real nodes.

**How it showed.** Three members of four lost the summary of a partition with retired rows. The committee made 33 first generations in 214 s, and the log threw each away.

**Cause.** The state lists a lost generation until a Release. A new one that counted less than the lost working one was taken for a lasting one, and then refused since it counted less than the lost confirmed one.

**Fix.** Under rules 5 a working generation is ahead of a new one only while a quorum holds it. The new one then becomes the working one, and grows until it can succeed the confirmed one.

**Option not taken.** Forgetting a generation once t or fewer hold it would leave the same loop where t+1 are said to, and some of those lie.

**Test.** `rules::derived::lasting::a_lost_summary_is_made_again_from_its_first_generation_on_without_a_handoff`.

**Cost.** None. Until the next Release, no rows beyond the lost confirmed generation are retired before the new one has passed it.
