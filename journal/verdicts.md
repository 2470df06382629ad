# Verdicts carry their own evidence

**The problem.** Every lie that reaches a check must be named, under any schedule. Rule 9 allows two forms: evidence, or t+1
signatures of members who checked it.

**Signatures alone** were the first plan, since one form would serve every offence. They fail the requirement. One honest
member can finish a check while the messages to all the others are lost, and the attempt is then replaced. That member knows
the liar and can never convince anybody, because the others no longer have the state to check against.

**Evidence** makes one finder enough. It looked costly for failed proofs, where it seemed to need the whole transcript. It
does not: a note's header says what its step is *for*, so 2t+1 signed shares of a step marked "proof check" are a complete
case, since t+1 of their signers are honest and followed the transcript. Members and strangers run the same function on them.

| Offence | Size of the evidence at n = 13, by count, beside the task and plan |
| --- | --- |
| two-faced | 0.4 kB |
| wrong product | 6 kB |
| wrong transfer | 3 kB |
| wrong opening | up to 165 kB, and 20 kB more for each MB opened |
| bad parcel, false complaint | the parcel: 8 bytes an element |

A wrong opening would have needed ten whole vectors, so bodies are hashed in blocks of 16 kB and the evidence quotes one.

**What we got wrong.** A parcel cannot be quoted in part, since the check runs over all of it. For a dealing of more than
about 130,000 elements that evidence is too long for a log entry. Members checked it, and the log never
heard. And a parcel may be a seed, so a false verdict of 2 kB could have every follower of the log expand 128 MB.

## Juries

So the log takes evidence only up to 1,000 kB and 2^16 elements, and otherwise t+1 signatures. That is safe to rely on here,
since the evidence can be checked at any later time, by anybody. Who signs?

| Signers | Against |
| --- | --- |
| the committee that saw the lie | The state would have to remember past committees, whose members may since have left or been bought. |
| any sitting committee | One committee with t+1 liars could name every node of the network, and so decide the next draw. |
| the council | It adds no trust, but sends megabytes to the nodes that everything else waits for. |
| **the culprit's present committee**, or one picked by its key if it has no seat | A bad committee can slander only its own members, and a share of the reserve. |

The finder writes the evidence to `data/evidence/`, and asks again after lost calls, redraws and its own restarts. A juror
that signs becomes a finder too. `ledgerline recheck POSITION` checks a logged verdict again; for a jury's it checks the
signatures, and the evidence if it is given the file. Jurors have since been made to [serve that file](bugs/K61-evidence-of-juries.md).

## What being named does

At first a named node was left out of every attempt, for good. But a node can be mended. On a real committee of four, one
member lied, was named and came back honest; then another lied in openings. Three honest members were up, one was barred, no
2t+1 shares agreed, and nothing was saved again. Letting the barred in only when too few answered did not help, since enough
did answer. Now a verdict is a strike: the node follows, and is in a crew only if the others have done worse. It cannot
cost a committee an honest member, and safety never rested on barring.
