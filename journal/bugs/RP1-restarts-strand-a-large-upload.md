# RP1. Restarts amid the test of a large upload strand it

**Status:** fixed

**Found by.** A test of the mend for HC2, which has a large upload tested in stretches beside the batches.

**How it showed.** Of four members one is down. Two of the others restart once, 7 s into the test of 24,000 trips. The upload still waited 190 s later, with all three holding it and idle, while 18 small ones were saved.
With all three restarted it was saved in 22 s, and with one in 9 s. Nothing is lost, but P17 is broken.

**Cause.** `stand_by` in `intake/src/trial.rs` took it that nobody can be over two stretches behind. A restarted member begins again at the first. If at most t are ahead, their claims are not believed, and if under 2t+1 are behind, those cannot go on alone.

**Fix.** A member also joins tests of an earlier stretch that t+1 others say they have come to. Each member goes on to the (t+1)th highest claim, so the t+1 honest ones who are furthest behind end at one stretch, and all the others see that.

We first meant to stand by for the least stretch that anybody claims. One liar who claims the first would then hide the stretch that matters. Standing by for every claim would let each liar keep one more test running.

**Tests.** `a_large_upload_is_saved_though_too_few_remember_how_far_its_test_had_got`, in the simulator: before the fix the upload was not saved in ten minutes, among four or seven. A unit test in `trial.rs` has the liars.

**Cost.** Those stretches are tested twice. Nothing changes unless t+1 members are behind.
