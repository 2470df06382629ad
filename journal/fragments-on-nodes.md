# Fragments on nodes

## The problem

[The fragments](archive-fragments.md) were a library. Nodes had to be dealt slots, take only fragments that they should, and find each other, at no cost to a network that never archives.

## When slots are dealt

| Option | Result |
| --- | --- |
| At each registration's draw, as planned | Registrations come when a committee needs repair, or else every four hours. A node in reserve that asked to leave would wait for the epoch, and "an hour absent" and "32 an hour" would mean four |
| At the end of every block | 800 look-ups a block at every node and client, for ever |
| **At the end of a block when a timer is due** | chosen. It runs each quarter of an hour, and a draw, a verdict, a resolution or an owner's farewell sets it to now. A leaver's slots pass on in the very block |

The timer starts at the first draft. Until then the slots take a byte of the state and two comparisons a block, and a node has no folder for them. The state first had an owner for each slot, in 34 kB.
It now has each owner once and two bytes a slot: 2.4 kB for eight nodes. Naming owners by their position of joining would save 19 kB of 28 at 800 nodes, beside a roster of about 140, and was not worth a second name for a node.

## Which fragments an owner takes

A sound fragment proves only that somebody built an object. Without a check, one node could fill every disk.

| Option | Why not |
| --- | --- |
| Take what a committee's member sends | one liar is a member |
| Keep every name in the state | 7 MB in year 10, at every client. Eight bytes of each are no good: with 225,000 targets a match takes 2^46 hashes |
| A committee's signatures in each fragment | nobody can check them once that committee is gone |
| A Merkle path in each request | a leaver who hands on has none, and paths go out of date |
| **Each node keeps the catalogues** | chosen. The state has each one's root and last object, so a node that follows the log extends its own and asks nobody. One that starts fetches them: 19 MB in year 10, calculated |

The same catalogues tell which fragments are of dropped drafts. Deleting on an *absence* is the most dangerous thing here, since a stale state lacks the newest objects, and all nodes would err alike.
So it takes a state with a fresh mark, every partition's catalogue, no search for heirs, and the same finding a day earlier. Only a node that is handing a slot on does without the day.

## Other choices

- **A next owner that refuses** would keep a leaver for ever. After an hour the leaver deletes what 640 other slots have.
- **The folder is a part of the node's storage.** Fragments can be made again, so we first thought that a missing folder should not stop a node. But it is the largest folder, and so the likeliest to be on a disk of its own.
  A node that made it again would fill its root disk, and a late mount would then hide what it had acknowledged.
- **A stranger may have 64 calls under way at a node,** and a reader on a roster of four asks each owner for 68 shards. We saw that on reading the limits, and no more than 32 go to one owner at once.
  A stranger's frames end at 64 kB and a fragment has 69, so `archive put` needs a key, and nodes now take member groups for clients.
- **Scarce objects are sent as rescues.** Links hold the class of repair back while a job runs, so a call of that class may take two minutes longer while its bytes move. A liar can feign that, and must not be able to where it matters.
- **Damage hurries the scrubbing.** A test rotted all of one node's 256 fragments. At the day's even pace they were found a few at a time, and the object was read for 45 repairs. A node that finds one now reads the rest at once.
- **Room is stated only when it is short,** since 800 nodes' word at each registration would double its entries. A node that merely left at its limit would have taken its seats with it.
- **`status` asks the members for their last census.** One of its own would move 1.4 GB in year 10.
