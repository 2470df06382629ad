# Rules 4, and upgrades under load

## Names for the gates

About 80 places asked for a number of the rules, such as `state.rules() >= Rules(3)`. That says when a change came, and not what it was, or which other places belong to it.
They now ask for one of 45 features, from a table in `committee/src/rules.rs`. The traces of all three releases replay to the same states.

| Shape | Verdict |
| --- | --- |
| An enum, and a `match` for its rules | Two places for each feature, and two branches that add one conflict twice |
| Constants of the type `Rules` | They could still be compared, and mixed up with numbers |
| A small macro that makes both from one list | Chosen |

Numbers stay where they name a release and no feature: the first release's charter, and the tags that each release knew for rubbish.

The state's section for rules 4 is a field of the state itself, and its bytes come last. That of rules 3 lies two levels down, in that of rules 2, and a fourth level would have been in every line that uses it.

## Fixtures

The third release recorded eight networks and its ledger's traces, 8 MB in all, before the number was raised. Its hashes and rows were byte for byte the first release's, so that file is kept once.
The second release's tests became a macro, which both releases' networks go through.

Raising the number failed one test, for a real fault. Until now only the first release could be more than one step behind, and that knows no calls. A network of the second may hold a call for rules 3.
This program took any call for one to its own rules, and told the groups that they had signed, when they must sign again.

Nodes of the second release can never say that they are ready for this one, since they ask the installed program for exactly the next number.
It could answer 3 to them. But the log would then stop at rules 3, with all work paused until the groups had signed a second time. So such a network switches at a time, as one of the first release does, and stays up until then.

## Under load, with the real programs

The fixtures are stopped networks, and the test of the live switch plays both releases with one build. So `checks/upgrading` founds a network with an earlier release's own program, with two partitions and epochs of 20 s.
Three clients send files and three ask for totals, medians and fits, without a pause. One member sleeps through each live switch. Afterwards every file is sent again and must get its first positions,
and every answer and exhibit must equal what the files give at its version. Nobody may be named.

Each row is one run, on four cores of a busy machine, shared with other tests. Committees are of 4 unless it says otherwise. There were no editions.

| From rules | Way | Receipts | Trips | Answers | Of those, across a switch | Longest gap between receipts |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `local upgrade` | 1,304 | 42,622 | 89 | 3 | 8 s |
| 2 | `local upgrade` | 1,256 | 41,238 | 95 | 2 | 8 s |
| 3 | `local upgrade` | 1,724 | 55,251 | 176 | 2 | 9 s |
| 1, by 2 and 3 | `local upgrade` three times | 2,348 | 73,960 | 165 | 9 | 10 s |
| 1 | live, at a time | 3,488 | 114,859 | 205 | 3 | 8 s |
| 2 | live, at a time | 3,620 | 118,838 | 271 | 1 | 8 s |
| 3 | live, when ready | 2,348 | 74,638 | 178 | 2 | 8 s |
| 3 | live, when ready, committees of 7 | 1,340 | 41,476 | 88 | 3 | 12 s |
| 3 | live, at a time | 3,476 | 110,827 | 242 | 3 | 8 s |

The way a node judges its `data` was then rewritten, which bears on every old folder. So six were run again with that, up to three at once:

| From rules | Way | Receipts | Trips | Answers | Of those, across a switch | Longest gap between receipts |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `local upgrade` | 1,856 | 60,321 | 149 | 3 | 9 s |
| 2 | `local upgrade` | 968 | 30,441 | 68 | 3 | 8 s |
| 3 | `local upgrade` | 908 | 28,774 | 61 | 3 | 11 s |
| 1 | live, at a time | 1,388 | 43,300 | 67 | 3 | 8 s |
| 2 | live, at a time | 1,340 | 41,818 | 64 | 3 | 13 s |
| 3 | live, when ready | 1,112 | 34,872 | 70 | 3 | 6 s |

All were right, and found nothing to mend. The gap is not the switch's length: a client of the old release waits 8 s before it gives up and the new one is tried.
The first try with committees of 7 stopped at a fault of the check, which had three groups sign where that network needs four.
