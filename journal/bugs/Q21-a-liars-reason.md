# Q21. A refusal could give only a liar's reason

- **Status.** Fixed, under rules 3.
- **Found by.** A test in `network/memory.rs`, which showed it without failing.
- **How it showed.** An honest member gave a job up for its messages, and then a liar for its memory. The analyst was told that the job takes too much memory.
- **Cause.** The refusal had the reason of the last of the t+1.
- **Fix.** The state keeps the set of reasons for each open job, those for its sums test included. If they differ, the refusal lists them, and says that at least one is true.
  The commonest would be the liars' if they were t of the t+1, and t+1 who agree may never come.
- **Test.** `rules/schedule.rs` has the liar first and last.
- **Cost.** One liar can add a false reason to the list.
