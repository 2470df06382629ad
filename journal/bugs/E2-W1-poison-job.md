# E2, W1. One job in the log stopped every node at every start

**Status:** fixed

**Found by.** The review of gateways, importers and pages (E2) and the review of answers (W1), at db05a7c.

- **How it showed.** The question of [E1](E1-deep-question.md), signed as a harmless one, killed every node, and again after each restart. The log
  could not run, so nothing could cancel it.
- **Cause.** Every node plans what the log has admitted, and any panic in a role ended the node.
- **Fix.** That of E1. And for the class: a panic ends only its role, and one in planning refuses the job. A node counts on disk how often it has
  taken up one round of a job. After two deaths there it stays out for 2 s, doubling up to a minute, so the log runs and the job can be cancelled. It
  cannot tell the kernel from a power cut, so it does not stay out after the first. A request already had a task of its own.
- **Test.** `web/test/poison.test.ts`, `network/poison.rs`, and the test in `jobs/wariness.rs`.
- **Cost.** A small file is rewritten whenever a round begins or ends. A node that is restarted twice in one round for any reason sits that job out
  for a while. One in which more than t members panic is refused, as below.
  A job cannot be cancelled for an hour once its home has begun to open a round, so one that strikes just then lasts that long.
- **Second reader.** Found that a first pause of 30 s would soon hold a job up when nodes are killed again and again by chance. It is now 2 s.
  A run under faults then found that deaths during a pause counted too, so a loop of seven chance crashes froze all jobs for a minute more. They no longer do
  (`a_death_while_a_node_stays_out_of_a_job_is_not_that_jobs_doing`), and the longest pause is a minute where it was an hour.

## Memory, and jobs that nobody can do

- **Cause.** A node that is killed for its memory leaves no sign of that, so it took the job up again. And a job that too many members could not do, for a panic or for
  messages over 64 MB, held its lane until its deadline.
- **Fix.** A node looks at its memory 40 times a second while it has jobs (`jobs/pressure.rs`). At 80% of its limit it writes down what it is running, and gives up the heaviest job. If it dies before
  it has room again, it gives up all of those at its next start. A member that gives a job up says so in the log, which refuses the job once t+1 of a sitting committee have: too few are then left, and one of them is honest.
- **Test.** `network/memory.rs`, whose `no_job_ends_a_node_twice` replaces the expected failure, and three in `rules/schedule.rs` and `rules/holds.rs`.
  With four nodes killed whenever they passed 250 MB, a wide question killed each five or six times in 100 s before. Now it killed one node once, and was refused after 7 s.
  Each other test of `memory.rs` was seen to fail: with nodes that never look at their memory, that keep all sums in memory, that change a sum on its way to disk, and that give up no job for its messages.
  The first now waits until the memory is back before it asks for a count, which a second reader checked. Two nodes held 88 MB, where 56 is short, for 7 s after the refusal, so the count had passed only because a node gives up no second job for 8 s.
- **Cost.** A new entry, `Inability`, and a new reason for refusal. `memory_gb` in `config.toml`. A light job that ran beside the culprit when t+1 nodes died is refused with it.
  One honest member that gives a job up counts among the t, so with t liars it has the job refused. Only Linux tells a node its memory.
  The heaviest job need not be the one that takes the memory, and is then refused 8 s before it. On a slow machine, a job that is asked seconds after such a refusal may be refused too.
  A kill that comes with no warning, as when other programs fill a container that the node shares, is not the job's doing, and only leads to the pauses above.
- **Second reader.** On nodes of 0.6 GB, one driver's upload of 100,000 trips had a count refused. What uploads explain is now left out. They found no way for t liars alone to have a job refused.
  The tests on processes then showed that a job which its home gave up while opening a round held its lane for an hour. Too few are then left to open it, so the wait is now 30 s, in which they can post what they already have.
  With an honest member out of the job, t liars could keep a round that they have seen from the log, as they can when one is down.
