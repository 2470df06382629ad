# Q8. A job stood still on an idle network, after one member's restarts

**Status:** open; nothing has been tried

**How it showed.** `make check-liars-2` failed progress on 8aac65f, once. Two committees had the same four nodes. A job began at 213 s. One member was a `twin` from 214 s, and was restarted honest at 229 s.
All four had summed round 7 by 244 s, and none had concluded it at 562 s, though all were up and the processors idle. Another job went on only at 377 s. No answer was wrong. The part had passed on 40426f8.

**Cause.** Not known. The restarted member was going through earlier rounds again. It waited 144 s to conclude round 0, and as long for round 1. Why the other three did not go on without it was not traced.

**Test.** None yet that fails every time.
