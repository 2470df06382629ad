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
