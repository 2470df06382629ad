# TS4. A test gave withholding dealers less time than the design does

**Status:** fixed, in the test. The wait itself stays.

**Found by** CI, once in nine runs.

**How it showed.** `a_handoff_reaches_every_member_though_parcels_are_withheld` ran out of its 180 s. The handoff had ended with five holders, and a top-up for the rest had begun 29 s before.

**Cause.** A leader finds out a dealer that keeps a parcel back after five timeouts: 29 s for a whole part, and up to 40 on a busy machine. Each leader must find each liar for itself, and a liar may lead.
With two liars, a handoff and a top-up, that is up to 160 s, besides the draw. Of 39 runs at a load of 100 to 200, the quickest took 38 s and the slowest 164, in steps of about 30. In the simulator it takes 29 to 121 s.

**Wrong guess.** That the draw had been a minute late. That minute was the council's own term.

**Fix.** The test of real processes waits three times as long, and asserts what it did. The bound of 180 s is now held in virtual time, where no machine can lengthen it:
`withheld_parcels_leave_no_member_out_of_an_honest_leaders_re_sharing_or_of_a_release` in `lab/tests/world.rs` has it for twelve runs, six of them of the same size.

**Not done.** Leaders could tell each other whom they have found out, but a liar would then name the honest. A shorter wait would strike honest dealers on slow lines.
