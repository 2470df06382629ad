# JB8. A spent petition was called carried out during a later loss

- **Status.** Fixed.
- **Found by.** `the_petition_of_an_earlier_loss_is_refused_in_a_later_one`, which failed once on a busy machine.
- **How it showed.** A group signed an old petition for lost batches again, just after a second loss. The command said that it was carried out, and exited with 0, where it should have said to begin another.
- **Cause,** by reading. It judged by the first recent state that any node gave it, and three of those were replaying the log from nothing. Whatever says "it is done already" needs a state that has all that was final.
- **Fix.** `exclude --lost` catches up first. That also keeps a first signer from naming too few batches.
- **Test.** Only that one, which meets the race by chance.
- **Cost.** One block's wait, and every signer needs a running log.
