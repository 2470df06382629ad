# One number for the rules

**The problem.** In the first release a new format meant a new network. So a fix either lost every driver's trips or never reached them. Folders and exhibits hold blocks
after their snapshots, and a checkpoint is the hash of the state's bytes. Any change to an entry's effect, or one more field, would have spoilt them all.

**What we chose.** One number, raised by the member groups at one position of the log. There is one `State::apply`, with changes behind that number. No old engine or protocol is kept:
a new program follows an old log and sits on its council, but does nothing else until the switch. Letting committees mix releases would have meant keeping each old engine, and judging
evidence by whichever made it.

## How a new network says its rules

`Charter` is hashed into every signature, so it can gain no field.

- *An upgrade as the first entry.* Every founding would need a majority's signatures before anything else, and every position in every test would move by one. Not built.
- *A number in the charter's file, outside the hash.* Two people could compare the network's name, agree, and still replay differently. Not built.
- *The number in the file, and in the name unless it is 1.* Built. None of the ledger's 243 tests needed more than a task's new name.

## Where new fields go

- *A last section, known to be absent by the end of the input.* Built first, and wrong. We had searched for types that hold a state, and took them all to hold it last. A decree's draft
  does not, so every decree failed. We had run 41 network tests, and none of them made a decree. Moving the field mended that, but then the first release's drafts did not open.
- *A first section, behind a position that no log reaches.* Kept. It costs a hand-written encoding of 17 fields, which can never change anyway. A state of later rules is now refused by its tenth byte.

## Four traps

1. **Old notes could frame honest nodes,** since most evidence never expires and is judged by today's code. Tasks, findings and warrants now have the rules in their hash.
   It cuts the other way too: under rules 1 the upgrade is rubbish, so its honest proposer would have been named.
   We found a worse case of the same kind. An outcome or a milestone that the old home had signed could land after the switch, and be read as the new engine's. Those have the rules in their hash too.
2. **An unknown entry was skipped,** which is a fork. Stopping at every entry that does not decode would let one lying leader stop all nodes, since the council judges only an entry's first 64 kB.
   So a replica stops exactly where its own council would have refused to vote. That needs no state, so it is checked before a block is written, and applying a block still cannot fail.
   Our first version judged old rubbish by decoding it with today's types. A later kind of entry that runs on beyond 64 kB then stopped being rubbish, and an old verdict would have replayed
   differently. Under rules 1 the leading tags now decide.
3. **A round's name left out its plan,** so two builds that ordered their sums differently would have added them up. The name now hashes the circuits and tallies. We did not hash the plan itself:
   the engine fixes the order, and Rust's `Hash` and `Debug` are not stable between compilers.
4. **The council's links had no version.** They have one now. Votes have none, since old certificates must hold.

Borsh decodes a map in any order, and the council's pool names entries by their bytes. Its strict feature would have changed how old blocks replay. Instead, under rules 2 an entry that does not
encode back to its own bytes is rubbish. An entry over 64 kB escapes that test, but a liar can make any number of those anyway, and pays for them from its ration.

## Jobs at the switch

A running job's progress is the old engine's, so it is filed and dropped. Two things are easy to get wrong. The deadline must start again, or a network that stood for a day refuses
all its jobs; for the same reason nobody calls deadlines before the switch. And a round that was being opened must stay so, or an analyst who had seen it through a liar could cancel.

## The tests

The old test hashed the text of every encoded type. It failed on a renamed field, and passed any change of meaning.

- **Whole networks:** six, of 0.3 to 0.8 MB, nearly all shares. The recorder reads a node's blocks as they are written, and kills every node at a chosen entry. Each test first replays
  those blocks and checks that the network really was amid that step. Addresses are signed, so copies cannot be moved to free ports, and take turns instead.
- **Traces:** real networks seldom make a bequest or a descent. So the first release's own ledger tests were run with a recorder inside the ledger. That gives all 26 kinds, and the refusals, in 1.3 MB.
- With the rules taken out of the hashes, the spelling and tag tests taken out, and two deadlines moved by a millisecond, six of the ten ledger tests of upgrades and replay failed.

The seven network tests took 41 s on four shared cores. They also passed with the clock 3,000 days ahead and 400 days behind, and with two copies of one at once.

One trial by hand used the first release's real program: 16 nodes, committees of 7, on four shared cores. The new program ran for 15 s unswitched, and the old one then took the same folders back and answered alike.
`local upgrade` was given amid a load of 150,000 trips, just after three medians were admitted. It returned in 6.0 s, and a new upload had its receipt after 7.7 s. All 415 receipts kept their positions, five answers
were right by the files, and nobody was named.

How nodes come to change programs together is in [live-switch.md](live-switch.md).
