# Q9a. A job that members had given up stayed open for a month

- **Status.** Fixed under rules 3, to within a day. It still cannot be cancelled meanwhile.
- **Found by.** It was the recorded cost of [Q9](Q9-liars-alone-see-a-round.md)'s fix.
- **How it showed.** In the ledger's rules, a job that t+1 members gave up at every try was tried some forty times.
- **Cause.** One patience served for a job that liars hold up while a member is down, and for one that an honest member cannot do.
- **Fix.** A try that t+1 members give up is the last, once eight hours have passed since the first pause. The pauses double, so that is about the tenth, at whichever homes have had their turn. t liars alone cannot bring it about.
- **Not chosen.** If its analyst could cancel it, an analyst and t liars could keep any round from the log at once. If it went on after its cancellation, a cancelled job would publish an answer.
- **Test.** `a_job_that_is_given_up_at_every_try_ends_within_a_day_unless_liars_alone_give_it_up`, in `rules/postponing.rs`, which was the expected failure. It was not run on real nodes.
- **Cost.** Liars who have a member short of memory beside them at every try need keep that up for hours, and not a month, to keep a round unpublished. With a driver's key they already could.
