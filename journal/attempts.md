# How an attempt runs, and whom its conductor blames

**The problem.** With t liars there are exactly 2t+1 honest members, and a product needs all of them. So a conductor that
benches one honest member for good never finishes, and one that never benches a staller never finishes either. The design
gives nine rules, but not the shape of the messages or the rule for blame.

## Who talks to whom

| Option | Hops a step | Elements on the wire for a product, n = 13 | Who sees a silence |
| --- | --- | --- | --- |
| everything through the conductor | 2 | about 136 | the conductor, directly |
| parcels direct, notes through the conductor | 2 | 72 | the conductor for notes only |
| **everything direct** | 1 | 72 | each hearer, who must tell the conductor |

These are counted, not measured; only the last was built. The first misses the budget of 620 bytes (77 elements) outright.
A median takes some hundreds of steps, so at 30 ms a hop the second would cost several seconds more.

## Blame

We first meant to bench whoever the conductor had not heard when time ran out. That is wrong: a dealer can keep one honest
member's parcel back, and it is the honest member who then falls silent. Three rules replaced it, each found by working out
how a liar could keep the previous version going round for ever.

1. *Blame the earliest open complaint.* A liar complains about a dead follower at step 0 and then stalls in the crew. Only
   the follower is ever struck.
2. *So public notes are never anybody's debt.* The conductor has passed that step, so it has enough of them, and passes
   them on itself. Only parcels can be owed, and only by dealers, who are all in the crew.
3. *Only a member's own attempts teach it.* We had every witness strike, so that the next conductor would know. But a lying
   conductor can leave an honest member without the plan, and so keep it at the bottom of everybody's bench.

Because of the third, the conductor is the only witness that matters for finishing. The other t are asked only at a second
complaint, since each costs the dealer a copy of the parcel. They help when the conductor's own link to somebody is broken.

We thought that this was then airtight, and 900 random trials agreed. An adversarial review found four more ways to get a
victim struck; see [review-of-the-core.md](review-of-the-core.md). Random liars find little that their author did not think of.

## Tickets in place of incarnations

The design names each member's incarnation in the plan. That stops a replay after a restart, but not before one: the member
must also remember every attempt that it has ever joined. A ticket is 128 random bits, given out at a roll call and spent by
the plan that quotes it. It does both jobs with one value in memory for each conductor. It costs a round trip before each
attempt. To hide half of that, members answer the first conductor without being asked.

## No agreement on the conductor

Electing a conductor is a consensus problem of its own. We do without: any member conducts once those ahead of it seem to
have failed, and everybody serves every conductor. Two at once give two sharings of the same values, under different names,
and the next task's conductor picks one. The price is wasted work after a storm. In 300 trials at n = 13, with four liars
and random weather, a task took 5.8 attempts on average; on a calm network with honest members it takes one.

## Left undone

Liars who answer just inside every timeout are never struck, and can slow an attempt by a few timeouts a step.
