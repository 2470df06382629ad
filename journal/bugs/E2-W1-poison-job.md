# E2, W1. One job in the log stopped every node at every start

**Status:** partly fixed: a job that has a node killed for its memory can still do so more than once

- **How it showed.** The question of [E1](E1-deep-question.md), signed as a harmless one, killed every node, and again after each restart. The log
  could not run, so nothing could cancel it.
- **Cause.** Every node plans what the log has admitted, and any panic in a role ended the node.
- **Fix.** That of E1. And for the class: a panic ends only its role, and one in planning refuses the job. A node counts on disk how often it has
  taken up one round of a job. After two deaths there it stays out for 2 s, doubling up to an hour, so the log runs and the job can be cancelled. It
  cannot tell the kernel from a power cut, so it does not stay out after the first. A request already had a task of its own.
- **Test.** `web/test/poison.test.ts`, `network/poison.rs`, and the test in `jobs/wariness.rs`.
- **Cost.** A small file is rewritten whenever a round begins or ends. A node that is restarted twice in one round for any reason sits that job out
  for a while. A job in which more than t members panic holds its place until it is cancelled or overdue.
  A job cannot be cancelled for an hour once its home has begun to open a round, so one that strikes just then lasts that long.
- **Second reader.** Found that a first pause of 30 s would soon hold a job up when nodes are killed again and again by chance. It is now 2 s.
