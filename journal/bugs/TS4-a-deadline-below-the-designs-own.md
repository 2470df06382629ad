# TS4. A test gave withholding dealers less time than N15 takes

**Status:** fixed, in the test. The wait itself is [N15](N15-liars-lead-by-turns.md), which stays.

**Found by** CI, once in nine runs.

**How it showed.** `a_handoff_reaches_every_member_though_parcels_are_withheld` ran out of its 180 s. The handoff had ended after 140 s with five holders, and a top-up for the rest had begun 29 s before.

**Cause.** A leader finds out a dealer that keeps a parcel back after five timeouts: 29 s for a whole part, and up to 40 on a busy machine. Each leader must find each liar for itself.
And if the two liars outrank the others, they lead by turns first. One seed of twelve in the simulator has that, and takes 181 s with the very shape of the failure. The others take 29 to 121.
Of 39 real runs at a load of 100 to 200, the quickest took 38 s and the slowest 164, in steps of about 30.

**Wrong guesses.** That the draw had been a minute late: that minute was the council's own term. That 180 s could be held in virtual time for every seed: the next change redrew one, and CI showed the liars' turns.

**Fix.** The test of real processes waits three times as long, and asserts what it did. The time is now bounded in virtual time, where no machine can lengthen it.
`withheld_parcels_leave_no_member_out_of_an_honest_leaders_re_sharing_or_of_a_release` in `lab/tests/world.rs` allows 110 s from an honest leader's start, and 250 from a liar's, in twelve runs. It used to allow 110 in all, in six, of which none happened to have both liars lead.

**Not done.** Leaders could tell each other whom they have found out, but a liar would then name the honest. A shorter wait would strike honest dealers on slow lines.
