# K74. Stallers slow the first job by more than three times

**Status:** open. It is also an item of K61.

**How it showed.** On processes, a first job among dawdlers took 7.9 times as long. The test of stallers left the first job out.

**Cause.** Nobody knows a staller before it has stalled, and a wait is a whole timeout however short the job is.

**What was tried.** Three ways to learn sooner are in [stallers](../stallers.md). Those who hand over rubbish, who were the worst, are now [named](M10-unnamed-lies.md).

No rule for choosing crews can meet the aim. Each of t liars can be faultless until the last step of one attempt, and until then it looks like any honest member. A crew has 2t+1 of 3t+1, so each new one
has a liar until t have shown themselves, unless it is picked by luck. A job of one task then takes t+1 times as long, which is 5 at 13 seats and 8 at 22, even with no timeout at all. Running several crews at once
multiplies the work instead. It would take steps that end without the whole crew, which is another protocol.

**Test.** `attacks/laggards.rs`, in `open_bugs`.
