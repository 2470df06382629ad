# Carrying a job through handoffs

**The problem.** A job's results live only in the memory of one committee, so each new committee began again, and a job longer
than a tenure never ended. A routine Seat hid that by waiting ten minutes for running jobs. Three things have to cross a handoff:
the digits opened, the ranks that the home keeps in secret, and each partition's sums so far.

| For | Option | Verdict |
| --- | --- | --- |
| the digits | hand the signed milestones from home to home | nobody can check a released committee's signatures, and a lost home hands over nothing |
| | **put them in the log** | they are part of the answer anyway. They stay in the state only while the job is open |
| the ranks | transfer them to the new home | fails just when the home is lost, so it needs a second way too |
| | conclude every round again | right, but the replay alone can outlast a short tenure |
| | **recall them** from the old totals and the logged digits | they are linear in the totals: 10 ms a round where concluding took 430 to 950 |
| the sums | checkpoints named in the log | a block for each, and one that 2t+1 signed for may still be held by only t+1 honest members |
| | stream them to the home | at an epoch the home is handed over too |
| | **batons**: the new committee keeps taking the sum of the first chunks, for every round | nothing has to be agreed |

Only the chosen ones were built.

**Why nothing has to be agreed.** A baton is one more input that a sender may offer. A transfer's inputs are a *cover*: a baton,
the chunks after it, and the totals from below. Each sender checks that the cover counts every chunk once, under a cut whose name
commits to the drivers and lengths of all its runs. So a baton from before a split is never used after it. If liars leave a baton
with too few honest members, the receivers find inputs lacking, the chunks are summed again, and conductors prefer chunks.

The same transfer, from a committee to itself, brings a restarted member up to date. Before, it made its fellows redo the round.

**What is lost.** The rows in play are not carried, so a new committee pays for the earlier rounds' filters again in each chunk.
Chunks finished beyond a gap are lost too. The last baton races the Release, which erases the old keys and does not wait for it.

## What we got wrong

- We let a restarted member wait for its turn in chunks, reasoning that a baton would always come. With one more member down
  none can, and two rounds of 1 s each took it 20 s. It now conducts at once while nobody else does.
- We took batons from the Draw on, for every job. In a storm on 800 nodes members took 23,000 of them in five minutes, mostly for
  jobs that ended before Seat. A job now takes none before Seat until it is a minute old.
- Refusing a job whose trips are out of reach, we first counted the members who hold *all* batches. Under load each batch lacked
  another member, and the checker saw a job refused with every node up. Holders are now counted batch by batch.

**Why the client refuses, and not the log.** The log cannot see a rescue fail for want of honest members, and a storm that
strands a partition may stop the log too. So the client decides, from the state and its own probes, and cancels its job.

## A member that falls silent

An attempt cannot tell silence from a long computation, so it waited four timeouts, and each conductor had to learn for itself.
Shorter timeouts would fail on every large chunk. But probes are answered off the computing threads. So while a job runs, members
probe their fellows every 0.3 s, and treat 0.8 s without an answer as a broken link. That patience is thrice the recent answers' time, if
that is more, so a slow network loses nobody for long.
