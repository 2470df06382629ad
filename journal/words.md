# The field's words, in place of our own

## The problem

Many parts of the protocols had names of our own making. Over a thousand lines spoke of conductors, errands, convoys, batons and attics.
A reader who knew proactive secret sharing had to learn a dozen words before the code told them what they knew already. The glossary helped only those who looked there first.

## What was renamed

The counts are of code and its comments, and then of the docs without the journal. **Entries in this journal keep the old words,** so this table is the key to them.

| Was | Is | Count | What made it awkward |
| --- | --- | --- | --- |
| conductor | coordinator | 500, 45 | `council::Conduct` is another thing |
| errand | repair session | 555, 17 | `"errand"` and `"parts of an errand"` are hash domains, and stay |
| convoy | repair pipeline | 56, 10 | |
| muster | registration | 346, 26 | "roll call" was taken |
| baton | partial sum | 203, 8 | a test reads it in a log message |
| attic | spill store | 145, 0 | |
| bench | suspect list | 97, up to 13 | benchmarks have the word too |
| keeper | repairer | up to 163, 4 | volumes have keepers too, which stay |
| cargo | payload | 79, 0 | so has Rust |
| rack | disk mask pool | 64, 0 | |
| berth | receive slot | 32, 0 | |
| porter | limited listener | 7, 0 | |
| lot | mask batch | 226 | the ledger's lot is a lottery, and stays |
| an attempt's view | transcript | 101 | the council's view is BFT's, and stays |

## What was kept

| Word | Means | Why it stays |
| --- | --- | --- |
| decree (756) | forced reconfiguration | it is in the JSON field `reason`, a file's name and hash domains |
| pledge (203) | a promise, as in Paxos | `--unpledged`, a file's name and a hash domain |
| deed (169) | membership certificate | a file's name and three hash domains |
| tenure (969) | configuration number | `status --json`, and folders' names |
| heir (151) | recovered committee | the field has no word for it |

Renaming the first four in the code alone would have given each thing two words, one of which users see. Renaming them everywhere would have broken users' scripts and needed a migration, for no gain in function.

## How

One script replaced whole parts of identifiers, in each style of case, and renamed files. It left strings alone, but for `{name}` in formats, and skipped `fixtures/`, which builds against old releases.
Borsh stores no names, so no stored byte changed. On a copy, the first twelve rows changed 158 files in five seconds, and every target compiled after four fixes by hand.
With the last two rows and the prose it was 238 files. It was done before any other work began, since it would have conflicted with all of that.

## What went wrong

- The rule for `bench` also took `ledgerline-lab bench`, which is a subcommand. Clap derives that name from an identifier, so leaving strings alone did not protect it, and the compiler could not tell. It was put back ten minutes later.
- Two words are longer than one. Many comments now pass the margin, and two links in doc comments got a space in their target.
