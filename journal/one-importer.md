# One importer, as WebAssembly

## The problem

The importer was written twice: in Rust for the command, and in 3,623 lines of TypeScript for the page. Of the TypeScript's 34 commits,
32 also changed the Rust. Each misreading was fixed twice, and 6,000 random files a run did nothing but hold the two together.

## Options

| Option | For | Against |
| --- | --- | --- |
| Keep both | The page stays light, and needs no second Rust target | Every fix twice. Two libraries each for CSV, zips and workbooks, which disagree at their edges |
| Read the file on a server | One importer | The trips would leave the phone in the clear |
| The TypeScript in the command too | One importer | Volunteers and researchers would need a JavaScript engine |
| **The Rust, as WebAssembly** | One importer, and the command's own | A larger download, and a target to install |

## How it is bound

- **Bytes in, JSON out,** by three exported functions. `wasm-bindgen`'s program must match its library's version exactly, and would be
  one more thing to build on a fresh machine. Two calls do not need it.
- **The page keeps what the driver has said, and never a recipe.** The first plan was to pass recipes across, as the page had edited them.
  But editing a recipe was itself logic that was written twice, and a recipe mixes guesses with answers, which is why they were forgotten
  ([PG34](bugs/PG34-PG35-questions-on-the-page.md)). `Said` goes in whole, and a `Form` comes out with all that the page shows.
- **On the main thread,** as before. A worker would keep the page moving, but each answer would then be asynchronous.
- **Messages are translated by their templates.** The importer words its messages in English, as plain strings. The page matches each against the
  templates of its language's file. A test takes the templates from the Rust source, so a new message without a translation fails.
  Structured messages would be sturdier, but would have touched every line that reports a fault.
- **Targets, and not features.** Parquet and the synthetic trips are left out by `cfg(target_family)`. A feature would have been unified
  away by `--workspace`. The planner is compiled with little optimisation and dropped by the linker, which spared `query` forty `cfg` lines.

A surprise: `calamine` brings in `wasm-bindgen`'s library through its dependencies, for a clock and random numbers that reading never uses.
The module so has seven imports. The page gives each a function that throws.

## Getting the target

`web/build-importer` takes the target from the toolchain if it is there, else from conda-forge if `micromamba` is installed, else from `rustup`.
The last was not tried: `rustup` cannot download on the machine that this was written on. A cold build took 60 s and 3.4 core-minutes.

## Tags

Before the TypeScript was deleted, both read the 309 unzipped cases of `tests/exports`. All 260 trips had the same fields, traits and tags.

## Weight

| Gzipped | Before | After |
| --- | --- | --- |
| The driver's scripts, on opening the page | 153 kB | 116 kB |
| On picking a file | 44 kB, for a workbook only | 1,205 kB |

With `regex-lite` the importer took 928 kB. The page begins to fetch it as the file picker opens.

## Speed

The aim was 3 s for 20,000 trips in Chromium, slowed four times (`npm run bench-reading`). **That was not reached.** All figures are from a machine
with other work on it, at loads of 20 to 250 on 32 cores, so only those that were taken together can be compared.

| From picking the file to the pay | Uber's zip | A driver's table |
| --- | --- | --- |
| TypeScript, seconds of the main thread, not slowed | 2.68, 2.65, 2.66 | 4.58, 5.19, 5.05 |
| WebAssembly, the same, in the same minute | 1.22, 1.26, 1.42 | 1.27, 1.13, 1.29 |
| TypeScript, slowed four times, load 30 | 12.0, 14.0, 12.5 | not timed |
| WebAssembly, slowed four times, load 150 | 5.6, 6.1, 5.5 | 6.5, 4.8, 6.0 |
| the same on another day, on four cores, load 35 | 3.8, 4.0, 4.1 | 5.3, 4.4, 3.6 |

**A wrong guess:** that WebAssembly would be faster as it stood. It was about twice as slow. Each step below was timed once, in Node.js under its profiler:

| Step | Uber's zip | A driver's table |
| --- | --- | --- |
| as it stood | 5.7 s | 4.7 s |
| `regex` for `regex-lite`, which simulates an NFA and took 73% of the time | 2.1 s | 1.5 s |
| no captures for plain figures and ISO times; what a heading or a name means is remembered; a faster hash | 1.5 s | 1.2 s |

The page also formats its list of trips only when that is opened. What is left is flat: nine tenths is in the importer, where no function has over 8%.
Each cell is a `String`, and each row looks its columns up by name. Resolving a recipe to positions once, and borrowing the cells, should be tried next.

## A second try

A profile in Chromium was as flat: patterns 11%, the allocator 9%, finding columns 6%, and 18% in sorting out a table's captions and totals. Only the last was waste of a kind.

These are the main thread's milliseconds for compiling, opening and reading, in a new Node.js each time, by turns, at a load of about 110. Each is a median with its range, and only those of one row can be compared. All gave the same form.

| Change | Uber's zip, before; after | A driver's table, before; after | Runs |
| --- | --- | --- | --- |
| **Kept:** a row's amounts are tried before its times, lower case is made on the stack, a column takes one lookup, and ISO times skip the patterns | 1,324 (1,219 to 1,517); 1,358 (1,067 to 1,513) | 1,260 (1,129 to 1,313); 1,042 (943 to 1,236) | 12 |
| That, and 48 MB of heap taken at once, since the allocator grows by 64 kB | 1,289 (1,028 to 1,524); 1,227 (1,018 to 1,386) | 1,312 (1,100 to 1,479); 1,032 (897 to 1,090) | 9 |
| Both, and a faster hash for the four maps of rows | 1,289; 1,281 (1,118 to 1,507) | 1,312; 1,025 (925 to 1,124) | 9 |

So a table takes a sixth less, and Uber's zip the same. The last two changes showed nothing, and were dropped. The parts of the first were not timed apart. The importer went from 1,154 to 1,166 kB gzipped.
**The aim is still not shown.** Slowed four times, at a load of 110, the zip took 5.6 to 6.9 s and the table 5.7 s. It has never been timed on an idle machine.

One of some 70 runs of the builds with that heap ended in "memory access out of bounds", in safe Rust, under Node.js 20. The same module and file then passed 32 times, so I take it for the engine's, and did not find the cause.
