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
about 130,000 elements that evidence is too long for a log entry. Members check it and bar the liar, but the log needs the
other form for this case after all: t+1 signatures of members who checked the evidence. That is now safe to rely on, since
the evidence can be checked at any later time.
