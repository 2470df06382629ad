# RP1. Restarts amid the test of a large upload strand it

**Status:** open

**Found by.** A test of the mend for HC2, which has a large upload tested in stretches beside the batches.

**How it showed.** Of four members one is down. Two of the others restart once, 7 s into the test of 24,000 trips. The upload still waited 190 s later, with all three holding it and idle, while 18 small ones were saved.
With all three restarted it was saved in 22 s, and with one in 9 s. Nothing is lost, but P17 is broken.

**Cause.** `stand_by` in `intake/src/trial.rs` takes it that nobody can be over two stretches behind. A restarted member begins again at the first. If at most t are ahead, their claims are not believed, and if under 2t+1 are behind, those cannot go on alone.

**Not tried.** A member could also stand by for the least stretch that a fellow claims.

It has no test in the project yet.
