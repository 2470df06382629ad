# A timeout does not cancel

**The problem.** When `--timeout` ran out and a partition's holders were missing, `query` sent the job's cancellation and gave the log a second to take it. If that was too short, it exited with 4 and
said that `result` "waits on". The cancellation then landed. Under load this failed the soak, which collects such jobs later.

| Option | Outcome |
| --- | --- |
| wait longer for the log | It overruns the timeout ([U11](bugs/U11-probe-after-the-timeout.md)), and no wait is enough while the log stands still. |
| only say that the cancellation was sent | True, but a short outage that meets the deadline still kills a job, and a race still picks the exit code. |
| send nothing once time is up | Chosen. It deletes a path. |

The refusal after a long outage stays. The deadline can still fall while that one's cancellation is on its way, and the command then says so, with `"cancelling": true`.

**The cost.** A question with a short timeout stays open while holders are missing, as a detached one does. A script that got 3 or 4 there now always gets 4.
