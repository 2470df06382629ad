# Local networks

## The problem

Tests, the demo and outside checks run many networks on one machine at once. They kill nodes by pid, wipe or roll back
their data, and start them again, with no supervisor left running in between.

## Decisions

- **A node's `data` is a folder inside its folder.** Its keys, charter and settings are beside it, so wiping `data` leaves
  the same node with nothing learnt. Restoring keys from a copy elsewhere would have defeated erasing them.
- **Running means holding the folder's lock.** The kernel releases it however the process ends, so zombies and reused pids
  need no special case, and a folder cannot run twice. A killed process keeps its lock until its last thread is gone, so
  on Linux a pending SIGKILL also counts as stopped.
- **Nodes are only ever killed.** `local down` sends SIGKILL, so the path that recovers from a crash is the only path.
- **Each network draws its own loopback address,** and ports below the ephemeral range. Ports from the system would race
  with other networks, and an outgoing connection could take one while its node is down.
- **The key generation runs in the members' own processes** (`node found`), before the charter that names its key exists.
  `local up` sees only the public key.
- **The council is a sixth of the nodes, from 13 to 31,** rounded down to 3f+1, and never smaller than a committee or
  larger than the network. A member costs about 3% of a core when idle at 31, against 0.3% for another node. With several
  partitions, t members of *each* can be more than f of the council; `--council` sets its size.

## Figures

On a shared, busy 32-core machine, `local up` took 3.4 s for 15 nodes (test build), and 10.8 and 13.4 s for 200 (release).
About two of those seconds are the heartbeats until the round that the draw names.

## What went wrong

`local start` first returned once its nodes listened. A test that wiped one member of a council of four, restarted it, saw
it serve the log, and then killed another, stalled until its deadline. A restarted member follows blocks at once but votes only past
the views that a quorum of the others report, so the test had two faults where one is allowed, and a member without its
journal rightly never guesses. Any rolling restart would have done the same. The test was left as it was: `local start`
now returns when its nodes have caught up and vote, unless the council has no quorum.
