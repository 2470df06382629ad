# Bugs that the checker found

The checker is in `checks/`, and its runs are in [reliability.md](../docs/reliability.md). None of these lost data or gave a
wrong answer.

| Fault | What happened | Cause | State |
| --- | --- | --- | --- |
| t+1 members down, or the council's quorum | `load` gave up with "Is the network up?", while `query` said which partition was short. | Only jobs asked the client for the holdup. | Fixed: `load` and `contribute` ask too. |
| a flipped bit or a missing file in a council member's folder | The whole node stopped, at every start, though a wiped folder recovered. Its committee was a member short for good. | Commonware returns an error or panics on a damaged archive, and the node ended when its council seat did. | Open: `make check-rot-council` |
| a full disk at a council member | The whole node stopped with a panic. It worked again once it had room and was restarted. | Commonware's voter panics when it cannot write its journal. | Open: `make check-full-disks` |
| t+1 full disks in a committee | Uploads were refused, with the reason. But in two cases of three a job waited until there was room, and said only that it was being worked on. | Not found. In both cases a council member with a full disk had stopped. The client asks members only whether they answer. | Open: `make check-full-disks` |
| council members restarted while other programs wrote heavily to the same disk | The log stood still for 162 s, with nothing in the nodes' logs, and then went on. | Commonware's runtime calls `syncfs` on the whole filesystem before it listens. | Open. It can make any test on real processes time out. |
| the same, at a load of 500 | A partition stayed at 12 of 13 holders for over 180 s. A restarted council member took 195 s to rejoin, and began to top up only 3 s after that. | Probably the same `syncfs`, though that was not seen this time. The node seems to do no other work until its council seat runs. | Open |
| two of a home's four members restarted | A job of 12 rounds sat 94 s in one round, with every node up and idle. A round otherwise took 0.2 to 0.8 s. | A restarted member works through the job from its start, and waited for its turn to conduct in every task. | Changed: a member that is behind conducts at once. This was slow and no violation, so no check holds it. |

## What changed in the checker after a failure

- **Reasons.** It first wanted any `reason` or `error` in the JSON lines. A late contribution may still be saved, so an
  `error` line for it would mislead, and the fix put the reason on stderr. The check now wants stderr to name the cause, which
  the old message does not. The wait went from 2 s to 4 s, since a client calls a log stopped only after 3 s.
- **Rot** was one fault, which reached a council member's files only by chance. It is now two: `rot` spares those files, and
  `rot-council` always strikes them. The second fails, so it is in `make check` and not yet in `make test`.
- **Quantiles in one query** are bounded, to 8 in the soak. This followed the 94 s wait, which broke no limit: analysts who
  give up on such jobs and ask more pile up work without end. `--quantiles 10000` brings the first workload back.

Nobody else has yet reviewed these three changes.

## Why it is built this way

- **A record, judged afterwards,** and no assertions during the run. A contribution whose client died may or may not be in a
  version, and only sending it again tells which. The same record can be doctored, to show that the judge can fail.
- **`holders` is not believed.** Just after a wipe, `status` may still list the node. So the soak then kills t others, and
  demands a job that cannot finish without the repaired shares.
- **A decoy city.** Every node holds the charter's list of cities, so finding a city's name proves nothing. Finding it more
  often than that of a city without trips does.
