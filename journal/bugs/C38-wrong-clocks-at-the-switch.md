# C38. Clocks that were wrong at the switch misdated trips for good

**Status:** fixed under rules 4, also on networks that the third release has switched. The rest is part of [C29](C29-wrong-clocks-last.md).

**Found by.** A test of upgrades, on real nodes with shifted clocks.

**How it showed.** Rules 2 saved 100 trips yesterday and 40 today. The clocks were a day slow during `local upgrade`, and were put right. After ten more trips `saved_at` gave 140 and 10.

**Cause.** The switch [mends](C37-long-and-old-spells.md) a lone day that is still to come, by its own date, and nothing took that back. Behind it lies a wider one: the log notes jumps only from the switch on.
Clocks that are wrong already have no first jump, so the one that puts them right undoes nothing. So trips kept a wrong day if they were saved just after such a switch, under slow clocks or fast,
and so did all of the first release's, which get the switch's date.

**Fix.** `ledger/src/outset.rs` looks for the jump that ended a spell which held at the outset. Jumps that undo each other are first added up, so a moment's slip counts for nothing.

| The jump | Ends such a spell if |
| --- | --- |
| forward, over a day that rules 2 had noted | it is as long as the log's own clock was ahead, to a tenth and at most half a day. Or it is shorter, and a whole number of days that is enough to explain that day |
| forward, otherwise | it is the first, of 15 hours or more, and fits to ten minutes |
| back | every day since the switch is then still to come, and the gap before them holds the step. Days from before the switch move only by a step of two days or more |
| back, beyond every noted day | the first release's trips were dated on that day or the one before. Or it is of 15 hours or more, and has stood for a day |

The log's clock never runs backwards, so at the switch it is ahead by just what slow clocks are behind. The state does not keep that number, but its first jump implies it.
So the fix stores nothing, and a network that the third release misdated is put right by its upgrade. Versions from before keep their days, and old blocks replay to the same states.

| Other ways | Why not |
| --- | --- |
| Drop a mended day once any jump passes it | An earlier attempt failed at later outages: the next one undoes a day that was rightly mended |
| Never mend | It brings C37 back |
| Put a made-up first jump in the state at the switch | It does nothing for networks that have switched. And any long enough outage would undo it, though the step back may have put clocks right long before |
| Allow a tenth, as between noted jumps | After a day that was 40 ahead, an outage of 41 days would undo the mend |

**A wrong guess.** The first tests let time pass in blocks six minutes apart, as the older ones do. Any step over a minute uses up what the log's clock is ahead by, so three such days had hidden the evidence.
A real log makes a block every eight seconds at least. The tests now use steps of a minute.

**In steps.** Rules 5 join steps forward that are within half an hour of each other, and test their sum like one jump. Steps that are further apart have the blocks of short outages, and an older test holds three of those, an hour apart, to change nothing.

**Answers that said nothing.** A version keeps its days, since members and later readers must agree on it. But the log often learns better. `State::doubts_days` sets what an answer's bounds chose against what they would choose now,
and against each spell that fits the blocks without being the likelier history. If any differs, the answer has `may_be_misdated`, in the command, Python and the page. That holds for wrong clocks at any time, and under any rules.
It mends no answer. It may also mark a right one, since the state does not know which stretches of a spell had a batch.

**Left.** Slow clocks that are put right in steps over half an hour apart, or in an outage of more than a tenth of their error. Clocks that were a day fast, from before an upload of rules 2 until after the switch.
The blocks are those of outages, or of clocks that fall behind, so whichever day is given is wrong in one history. The tests have each of these marked.

**Tests.** The ledger's `outset.rs` plays each history three ways: switched by this release, by the third and upgraded later, and by the third and upgraded at once. Seven of its tests failed without the fix, and two hold it back from right days. The last three are of steps, and of the mark.
Eight histories were also played once on real nodes of all four releases, with shifted clocks, and gave the true counts.

**Cost.** No state. It takes the likelier of two histories with the same blocks, and misdates in the other: if a day was rightly mended, and an outage is as long as the clocks' error was.
Clocks that fall behind after a switch, into a gap between uploads, move the trips since then until they are put right.
