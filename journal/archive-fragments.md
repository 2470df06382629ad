# The archive's fragments

## The problem

At 50,000 uploads an hour a network fills within about a week. Ten years of the smallest Shamir shares, [packs](packs.md), would be about 60 GB a seat, reshared many times a day.
So old rows are [encrypted](archive-cipher.md), and the ciphertext, which is public, must outlast 5% churn an hour and storms that take an eighth of the nodes, among owners who may lie.
Ten years are about 3.4 TB, in 225,000 objects.

| Option, calculated for 800 nodes in year 10 | A node's disk | Its traffic |
| --- | --- | --- |
| packs alone | 63 GB a seat | 53 Mbit/s, for the epochs alone |
| 16 whole copies | 67 GB | 7.5 Mbit/s |
| **1,024 fragments, any 256, repaired lazily** | 19 GB | 3.3 Mbit/s |

A wide code is what makes lazy repair safe: of 704 fragments a storm takes 88, give or take about ten, where of 16 copies it may take any number. And a repair reads the whole object however little is missing, so
waiting until 270 are gone pays for that read once. We audit nobody, since an owner who passes every audit can still withhold. The calculated yearly risk of losing any object, with twelve storms and repair two hours late, is
10^-15 if seven of 40 equal groups withhold, and 0.04% if a quarter of the slots do. That is for 800 nodes. With 100 or 40, slots vanish in clumps, and the same bound says nothing against a quarter's
withholding, while repair takes 4.8 or 11.9 Mbit/s.

## What was measured

`ledgerline-lab bench fragments`: CPU time on one core of a machine that was overloaded twice over, with 800 owners in memory whose work counts too. Five runs.

| An object of 262,000 rows, 16.0 MB | Bytes moved | ms: median (range) |
| --- | --- | --- |
| sorting, coding and hashing it | | 65 (57 to 108) |
| reading it from 256 random slots | 16.1 MB | 62 (56 to 81) |
| reading one driver | 147 kB | 1.9 (1.7 to 2.5) |
| repairing it at 704 | 38.3 MB | 166 (147 to 202) |
| a census of 1,000 objects | 6.5 MB | 67 (52 to 74) |
| dealing all slots afresh | | 8.8 |

A fifth of a home link takes 31 s over that repair, so the CPU is half a percent of it, and we tuned nothing. Coding four stripes at a time is a guess at the cache.

The first estimate gave a listing 121 bytes beside its rows. The whole manifest with the position, record, digest, key, nonce and key check would have been 322, and the archive a quarter larger. So a listing keeps only what a
driver's recall and a restore read, in 177 bytes: the next manifest's `previous` can be worked out, and the cities' names matter only at intake. Objects are 7% larger than estimated, and headers and paths add 11%.

## Liars starved an object, against our model

The attack: t groups take all the slots that they may, say that they hold one object, and say that they lack all the others. A small model, with fixed liars and repairs of a fixed cost, said that a fifth of the link was enough.
The test (`crates/archive/tests/archive/churn.rs`) plays the real dealing and the real policy for 60 days, with a storm every five, and liars who rejoin under new keys. It gives the fewest honest fragments that any object had. 256 are needed.

| Lying slots | The model | Simulated, within a fifth of the link | With three fifths for objects at 640 or fewer |
| --- | --- | --- | --- |
| none; in the model 32 | 548 | 570 | |
| 252, which is seven groups | 297 | **0** | 322 |
| 252, and a group leaves and returns each hour | | | 304 |
| 341 to 360 | 0 | 0 | 0 |

**The model had left out that liars who lack everything are sent everything.** Each repair then costs 252 fragments more, by calculation the queue grows to five hours, and the other objects wait at under 600. The one that the liars claim
looks fuller than that until about 300 of its fragments are left, and a storm does the rest.

The first failure was the test's own: a member could not save up enough for one of its oversized objects, and stopped repairing. With that mended the object was still lost. We then guessed that evening out was to blame, since it hands honest slots to
newcomers. It was not: with 32, 8 or no moves an hour the runs were identical, because vacancies already go to the emptiest nodes. So we gave the liars a way to use it, which is the third line. With 0, 8, 16 and 32 moves an hour that leaves 350, 324, 302 and 304.

| Cure | Result |
| --- | --- |
| **Scarce objects may take three fifths of the link** | chosen: 322. It limits itself, since it stops once every object is over 640. Under attack, repair moves 2.7 to 3.7 times the usual bytes |
| four fifths | 336, which is no more than chance |
| Send nothing to an owner who has denied what it acknowledged | not built: a liar rejoins under a new key |
| Repair in the order in which objects fell due | not built: about 30 more, by calculation, and each member would have to remember |
| Discount claims that are inconsistent with honest owners' nested holdings | not built: liars can claim half of the objects instead |

Those runs used a threshold of 704. With today's 707 the first three lines give 565, 292 and 316, so 30 either way is chance. Among honest owners repair moved 1,909 fragments an object a day, where 1,942 was calculated. Each line is one seed, and a margin of 36 fragments is thin.
The simulation does not have two members make one repair at once, and a repair in it takes no time.

## Slow liars

[The review](review-of-the-archive.md#2-slow-owners-set-the-pace-of-repair-and-of-reads) asked what liars gain who also answer as late as they may. With a node's real waits they can keep each member to one repair in 18 s for scarce objects, and one in 45 s for the others.
Those two are calculated for 16 MB from what a smaller object took. With that limit the seven groups leave **269** honest fragments, where 256 are needed. That is one seed, at the size of year 10, and a margin of 13 is no margin:
at that size a quarter of the slots, lying in this way for two months, may well destroy an object. The limit is the time, and not the link, so more repairs at once would cure it, at about 40 MB of memory each. In earlier years there are fewer objects to repair in the same time.

## Other changes on the way

- **The turn counts in the order.** With the scarcest strictly first, after a storm all 22 members would begin with the same objects. Members must also take their censuses at different times, and count an object again just before they repair it:
  an object loses 17 fragments between censuses, which is four members' turns.
- **The threshold goes by effective owners,** (Σ slots)² / Σ slots², and not by the roster's size. Seven groups could swell a roster of 40 to 800, and so move it from 925 to 704 while honest nodes still left with 23 slots each.
  Now they move it to 878. For 800 honest nodes it is 707.
- **An object that is out of reach is not due,** or it would be the scarcest for ever.
- **Too few groups for the cap.** The lowest cap that fills the slots gives each group alike, and a lone node beside one large group would own half the archive. So the cap fell back to the group's part of a committee's seats.
  A test of every committee up to 31 then found one, of 22 groups, whose eleven poorest members had 253 fragments. [A review](review-of-the-archive.md#1-liars-can-lift-the-cap-on-their-own-slots) then found that liars could bring the fallback about, and the cap now always goes by seats.
- **A node states its room,** in slots, in place of only standing aside. The only node of a small group may otherwise be dealt 36, which is 500 GB in year 10.
- **A census names objects by eight bytes.** Whole names would cost each member 0.8 Mbit/s in year 10, and these cost 0.2. Numbers would cost nothing, but a dropped draft and its successor would share one.
- **Shards carry no proofs.** A path for each 512 bytes would add over half to every read. So after a wrong shard the reader [asks again with proofs](review-of-the-archive.md#7-each-liar-can-make-one-small-read-cost-the-whole-object), which shows every liar among those asked.
  The owner does not check a shard either, which would mean reading 69 kB for 512 bytes.
- **The directory is in pages of about 16 drivers,** by their sample hash. A leaf for each driver would need two neighbours to prove an absence, and 64 bytes of memory a driver where this takes five. A proof is about 2.5 kB.
