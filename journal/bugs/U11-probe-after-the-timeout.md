# U11. A question overran its timeout to probe silent holders

**Status:** fixed

**Found by.** Two testers of the clients' fixes.

**How it showed.** With three nodes of four paused, `query --timeout 5s` took 10 s (P50).

**Cause.** Once the time was up it gave the holders 5 s to answer, and the log 3 s to cancel the job, so as to refuse if it could.

**Fix.** Each gets a second. If that settles nothing, the command says that it ran out of time, and why.

**Test.** `silent_holders_are_not_waited_for_beyond_the_timeout`, in `network/jobs.rs`.

**Cost.** At a timeout, holders that are silent and not plainly down now give exit code 4, and the job stays open. A command can still end up to about two seconds late.

**Since then** a timeout cancels nothing: see [why](../timeouts-and-cancellations.md).
