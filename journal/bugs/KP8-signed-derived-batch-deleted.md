# KP8. A lying conductor made members delete a derived batch that they had signed for

**Status:** fixed

**Found by.** A test of packs beside a conductor that never stops. All three honest members said that their disks had lost derived batches. No trip was lost.

**Cause.** A conductor's next sealing pushed its last one off the disk, while signatures on that could still reach the log.

**Fix.** Sealings on disk go through a `Dock`, as loads do, which keeps what is signed for as long as the signature counts.

**Test.** `a_conductor_that_never_stops_makes_nobody_delete_a_pack_that_they_have_signed_for` in `world.rs`. It is a race, which seed 1 showed without the fix.
A first test on real processes showed it in 2 runs of 6, and passed 30 with the fix. It then failed on a crowded machine: it gave packing three minutes, and a confirmation rightly waits five for a liar that lacks the pack.

**Cost.** An honest conductor whose sealing got too few signatures waits for those to lapse before it can stage that batch again. Other conductors need not.
