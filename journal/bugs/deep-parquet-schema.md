# A very deep Parquet schema overflowed the stack of `load`

**Status:** fixed

**Found by.** A search for the cause of a crash.

**Cause.** The library turns a footer's flat list of fields into a tree by recursion, with no limit. An overflow is no panic, so nothing caught it.

| Option | Outcome |
| --- | --- |
| Walk the footer first, and count its levels | Not built. It needs a second Thrift parser, and any difference between the two is a way round it. |
| Limit the number of fields to what a usual stack can take | Not built. Wide files that load today would be refused. |
| Read only that number, allow 10,000, and open the file on a stack that is deep enough | Chosen. A schema over 100 deep is then refused, and dropped on that stack. |

**Test.** `crates/trips/tests/files.rs`, with 100, 101, 9,999 and 200,000 levels.
