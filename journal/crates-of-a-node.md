# Seven crates for a node, and the circles that are left

## The problem

`node` had 27,400 lines, and any of its 170 files could import any other. Four circles had grown between its folders: `jobs` and `intake`; `jobs`, `tasks` and the detector; `log` and `seat`; and `Node` with its parts.
Repair imported `jobs` in seven files. The object that repaired a seat also made its packs and summaries, so the archive had no place to go but into that.
Over the workspace, a count of the files that import each other by name gave 28 circles.

## Options

| | Gains | Costs |
| --- | --- | --- |
| cut the circles, and keep one crate | no item becomes public | nothing keeps them cut, and all of it is compiled as one |
| six crates, as first planned, with the workers in `seat` | the compiler keeps the order | `seat` would have two jobs |
| **seven** | the same. The workers and the shares turned out not to use each other at all | about 90 items needed a doc comment |

Build times were not compared.

| Crate | Lines |
| --- | --- |
| `node-core` | 7,800 |
| `repair` | 5,600 |
| `jobs` | 5,100 |
| `seat` | 3,800 |
| `tasks` | 2,100 |
| `intake` | 1,800 |
| `node` | 1,700 |

## How each circle was cut

| Who needed what | Now |
| --- | --- |
| `intake` and repair, the spill store of `jobs` | it is in `tasks` |
| repair, the chunks of `jobs` | `seat/src/cuts`, which also took over a chunk's memory of the sharings that it last found |
| `jobs`, the bytes that `intake` has pooled | `run.rs` passes a closure |
| the detector, a job's neighbours in the tree | `run.rs` passes a function |
| the log and `Node::health`, whether there are seats or orphans on disk | `Tenure` is in `node-core` |
| the log, what a disk keeps failing at | so is `Ailments` |

The plan was to pass `has_orphans` to the log, and to move `health` above `seat`. But both only list folders and read their names. Moving that down needed no callback.

**What is public** was left to the compiler. Every function and field was first made private to its crate, and then opened only where an error named it. That took ten rounds and two minutes.

**A surprise:** `impl From<Forebear> for Tenure` had to follow `Tenure`, by the orphan rule. And a test's constructor of the spill store is now public, since three crates' tests use it.
A cargo feature would have hidden it, but then tests and programs would have had different builds of everything above `tasks`.

## One owner for derived data

A `Deriver` has the sealings and the waits for confirmation, and the `Repairer` has neither. We expected them to share nothing but the seat. They also share the list of fellows who lately took no part,
which shortens the wait for signatures. A list for each would have changed behaviour, since only repair sessions add to it. So it is in a third object, `Canvass`, with the code that asks a committee.
Both still run in the seat's one task, so nothing runs side by side that did not before.

Of `Seat`'s 24 fields, the three that follow a split became `Inheritance`. The rest were left: many say which seat it is, and other crates read those all the time.

## Messages

`client/src/wire.rs` listed every call, so it imported the follower and the courier, which imported it. Moving only the calls between nodes would not have cut that, since one enum numbers them all.
So `messages` has the drivers' calls too, and the papers of an upload.

## The circles that are left

Most of the 28 were two files that each needed a constant or a small type of the other's. Those were moved, and the same count now gives 11, over half of them in `trips`, which was left alone.

**The count was too kind.** It did not follow re-exports, and `ledger`, `query`, `engine`, `council` and `committee` import nearly everything through `lib.rs`.
Followed to the file that defines each name, they have knots of 50, 37, 40, 20 and 13 modules. Rust lets a type's methods live in many files, and each rule of the ledger takes the whole `State`.
Cutting those would be a redesign, and was not tried.

So the lint, `checks/circles.py`, follows re-exports but compares only folders. It found five circles. Three were cut, and it exempts these:

| Circle | Why it stays |
| --- | --- |
| `ledger`: `council` and `state` | the state has the council, whose rotation and decrees read the whole state. Moving those 700 lines into `state` would open all of `Council`'s fields |
| `query`: `audit` with `table` and `regression`, and `audit` and `disclosure` with `plan` | an analysis holds its own audit, which is worked out from that analysis. The audit should move up into the plan, but `engine` reads it where it is |

It does not see a circle that passes through a single file. These remain, besides the knots:

- `Node` holds the log and the council's chamber, whose tasks take a `Node`. And `log` takes a `Folder`, whose `storage` looks at the log.
  The way to cut these is to part the log's files from the tasks that follow it.
- In `engine`, a job makes its rounds, and a round asks its job for the earlier ones.
- The simulator's kernel, links and system calls are one machine.
