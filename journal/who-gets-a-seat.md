# Who gets a seat

An outside attack showed that one councillor could replace the other twelve in 20 s, that one group could get 5 of 13 seats in every
committee, that a draw could be made among 29 nodes of 800, that a councillor could veto a draw, and that a node behind a closed port
was seated. The first four have one shape: a rule took *silence in the log* for a fact, when a minority could make the silence. So we
went through every deadline, absence and cut-off, and asked who could. `crates/ledger/tests/rules/minorities.rs` has the attacks.

## Time

Four waits ended at the first block dated past them: the roll call, the resharing, the muster and the beacon's. They now share one
timer, which ends when f+1 different leaders have made blocks past it. Leaders take turns by round, which voters check, so the
ledger knows who led without any change to a block.

We first meant to count only the end. But voters accept a block up to ten seconds *late*, so a liar can open a wait of three seconds
that is already over. The start is counted by f+1 leaders too. That costs up to 2f+1 blocks: 9 s on an idle council of 13 and 21 s
on one of 31, and 0.5 s and 5 s on busy ones (calculated from the heartbeat and the spacing).

Having f+1 members *sign* that the time is up was the other way. It shows that time has passed, but not that any honest leader has had
a turn in which to put the answers in.

## The cut-off

A block's entries were ignored after 128 had failed. The pools drop whatever a final block holds, and refuse it for two seconds
more, so to bury an entry was to censor it.

| Option | Why not |
| --- | --- |
| count failures by signer | a forgery names any signer it likes, and old entries can be replayed, so the victim is cut off |
| count them by the member whose queue they came from | a liar queues the victim's entry first, behind its own |
| no bound at all | 2 MB of signatures is some 30,000 checks for every follower, at each of a liar's turns |

So the bound moved to where nothing is lost by it. Each entry has a weight, the signatures that it could take to check, and a block
that weighs over 4,096 gets no votes. Entries are limited by signer at the relays, where the signature has been checked. A relay
now rehearses each entry after the others that it has had since the last block, so copies and rivals fail there.

## The beacon

Besides burying it, we found three ways to choose among draws once the value was known. The last leaders of a term could end it,
which lost the round. An absent member could ask to leave, which changed who was repaired and so all the later coins. And leaders
in a row could drop the block that named the round, which we argued and did not mount. Now terms and draws exclude each other, all
of a draw but the value is fixed at the close, and the round is f+1 ahead. Members ask for blocks until then, or founding would take
f more seconds.

The council's lot came from the latest draw, and any member can call a draw. It now comes from the epoch's.

## Caps

The cap was the least that filled every seat, and a group's own nodes made more seats. The plain cure, seats over groups, gives every
group a veto when there are as many groups as seats, and on a local network the death of one node would stop all repairs. So the cap
is what two thirds of the groups need. A cap in the charter would have gone stale as groups were admitted.

Four groups are a special case, since three cannot fill 3t+1 seats with t each. Networks with committees of four are made that way,
and must repair. There a group passes t only while one committee cannot be filled otherwise.

## Turnout

| Measured against | Fails because |
| --- | --- |
| the roster | it remembers 256 musters of the dead, and one group can fill it and fall silent |
| those who hold seats | one committee can lose 7 of 13 and be rescued |
| the last draw | half, and half again a few seconds later |

It is a majority of the best draw so far, in seatable nodes, less an eighth an epoch. Two thirds would be safer: it lets the
colluders' part grow by a half and not double. But a network of seven that loses three must repair by itself.

The roll call has no turnout, only a longer wait. Committees can stay as they are until people decide, and a council that keeps its
dead loses the log.

## Being reached

The signatures travel with the node's own answer, so nobody's word *against* a node counts for anything, as before. They last ten
minutes and are renewed in the background: dialling at each muster would make a slow signer into an absent node, just when a storm
has made everybody slow.

## A second attack

Somebody who had written none of this found no way to cut a wait short or to choose among draws, but several to put things off for good
within the rules. The first five were mounted in `crates/ledger/tests/rules`, and the last was found by reading.

| Who | Did what | Now |
| --- | --- | --- |
| a group with many nodes | gave up its seat in each incoming committee and won it back, so that every handoff began again | it begins again once, and then only without a quorum or at an epoch |
| the same | gave up a seat just before each epoch, so that no committee was ever drawn afresh | the next repair makes up for it |
| f councillors | idled in each resharing behind f members who were leaving, and who used up the f changes | whoever has held up most goes first |
| a group and a relay | put its own vouch with a stranger's first entry, and could then revoke that node | a node signs which group it joins |
| one member, with half the nodes silenced | called 256 musters, so that the silent were forgotten and the turnout fell from 21 to 11 in an epoch | nobody is forgotten while the turnout misses them |
| a group with most of the roster, or a muster that nobody answered | left a node with nobody to ask who would dial it | groups are asked in turn, and then the absent |

For the first, a group's vacated seats could have counted against it in the refill. That fails where there are no more groups than seats.
The fresh committee of the second is drawn from all candidates: the reserve is where colluders who sat out the epoch's muster would be.

## Measured

Once each, on six cores of a machine with a load of over 100. There is no run of the earlier code beside them.

- 45 nodes, of which 16 were killed at once, four of them councillors: every partition had 13 holders again after 41 s, and the
  council had no dead member after 50 s.
- `ledgerline-lab bench storm --nodes 80 --rows 10000 --cities 32 --calm 10 --contributions 10000 --seed 1`: 13 holders after 44 s,
  and every answer right. The slowest receipts took 3.9 times as long as in the calm, which misses their target.
