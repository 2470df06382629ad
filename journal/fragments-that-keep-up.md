# Fragments that keep up with their owners

Two ways to lose [archived objects](archive-fragments.md) lay within the stated assumptions.

## Owners that go faster than an hour

[A check from outside](checking-the-archive.md) replaced five nodes one at a time, and waited each time until `status` showed every partition whole. That took 150 s, and the scarcest object went from 1,024 fragments to 819, 621, 429 and 230.
Shares are repaired in seconds. But an absent owner kept its slots for an hour, nothing can be repaired into the slot of a dead node, and censuses came each half hour. Wiping 18 of 22 disks in turn did the same in 55 s.

| Option | Why, or why not |
| --- | --- |
| **Absent owners keep their slots only while they have an eighth at most** | chosen. On 800 nodes the usual churn leaves about 51 slots absent, so the hour still spares restarts. One that comes back hands its fragments on, so nothing is lost but traffic |
| No hour at all | every restart across a registration would move a node's whole disk |
| **A census at once when the owners of 64 slots are absent, or when their slots have passed on** | chosen. With 32, the usual churn would have doubled the censuses of 800 nodes |
| **An owner that lacks fragments after a start or a scrub tells the members** | chosen. Liars can say so all day, so it is heeded only after a rest that grows with a census's cost, and it brings no fresh allowance |
| The owner refills its own slots | each fragment would cost it the whole object: 3.4 TB for one slot in year 10 |
| Members count one object every few seconds | all-to-all traffic for ever, to catch something rare |

Two more faults of the kind showed on the way. A new member took no census until its half hour, so `status` had none after a handoff. And an object rested unless it had fewer fragments than *before* its last repair,
so under steady wipes each repair would have come at a lower count than the last. A member now counts the object again afterwards, which also brings `status` up to date.

Still open: a node with no seat that dies is missed only at the next registration, which on a small, calm network may be the epoch's.

## Liars who hide an object

Liars with a quarter of the slots claim one object and deny the rest. It then looks 256 fragments fuller than the others, and while repair is behind it stays that far below them.
No census can tell that from the opposite lie, in which the liars deny one object and claim the rest. So we stopped trying to tell, and shared the repairs out: each slot in turn names the scarcest object that it lacks.
The honest slots that lack only the hidden object then name it.

The figures are the fewest honest fragments in 60 simulated days (`crates/archive/tests/archive/churn.rs`), at the size of year 10, with seven lying groups who also answer late. 256 are needed, and 0 is a loss.
*Decoys* are the opposite lie, which we wrote to break the new order. The first two lines of each roster are one seed, and the others the worse of two more.

| Nodes | Order | Liars claim one object | a third | half | all | all but decoys |
| --- | --- | --- | --- | --- | --- | --- |
| 800 | the scarcest first | 269 | 280 | 310 | 348 | 321 |
| | slots take turns | 376 | 347 | 346 | 357 | 325 |
| | and dear repairs have worse odds | 353 | 337 | 311 | 342 | 312 |
| | **and eight overlap, for four** | 353 | 348 | 336 | 352 | 331 |
| 100 | the scarcest first | **0** | 259 | **0** | 338 | 288 |
| | slots take turns | 429 | 349 | 321 | 349 | **0** |
| | and dear repairs have worse odds | 377 | 344 | 302 | 351 | 292 |
| | **and eight overlap** | 387 | 352 | 333 | 398 | 328 |
| 60 | the scarcest first | **0** | **0** | **0** | 352 | 301 |
| | slots take turns | 420 | 319 | 319 | 336 | 269 |
| | and dear repairs have worse odds | 403 | 318 | 284 | 337 | 270 |
| | **and eight overlap** | 402 | 319 | 303 | 386 | 319 |
| 40 | the scarcest first | 256 | 256 | 256 | 351 | 256 |
| | slots take turns | 418 | 349 | 328 | 328 | 257 |
| | and dear repairs have worse odds | 351 | 281 | 258 | 304 | **0** |
| | **and eight overlap** | 351 | 281 | 258 | 351 | 258 |

Plain turns made the decoys fatal: a decoy is not scarce, so it takes three times as much of the allowance as the objects that it displaces, and slow liars draw it out for longer. On 40 nodes an owner has 25 slots and a storm may take
eight owners, so 258 is no margin. Those runs give one partition its tenth year's objects, whose repair alone takes 12 Mbit/s there.

A third of the slots no longer destroyed an object by hiding that one alone: 277 fragments were left. They still can by claiming half and answering late, so the test that shows that limit now has them do so.

| Not chosen | Why |
| --- | --- |
| Scarce objects strictly first, and turns within each kind | a hidden object then waits until it looks scarce, with 384 honest fragments. It lost one on 40 nodes, and left 302 on 60 and 100 |
| Each slot splits one vote among the objects that it lacks | by reasoning: liars put all their votes on a few fresh objects, and nothing else is ever repaired |
| Remember who has denied what it acknowledged | liars tell each member the truth about its own repairs |

## Smaller things

- **The scrub's false alarms** were fragments that had been handed on since the round listed them. A life of 20 steps logged 120, and each hurried a round.
- **A leaver** waited an hour for a next owner that was dead. It now waits two minutes, and its log and page say for what.
- **A repair's memory** is admitted by the scheduler while the object is whole, and charged while its fragments are on their way. Admitting those too would let slow liars keep room from handoffs.
