# KP11. A book that was deleted under a running node was lost at its next start

**Status:** fixed

**Found by.** A test of the fix of [OP16](OP16-deleted-seat.md). The other files were found by going through all that a node keeps.

**How it showed.** `volume-0` was deleted under one node at a time, 30 s apart. After a restart of all, the log had no such job as one that had been answered.

**Cause.** An open file takes reads, writes and syncs after it has lost its name. And some files are read only at a start. Either way the losses add up unseen.

| File | What happened | Now |
| --- | --- | --- |
| a book, deleted | only a sync noticed, and threw the open file away | it is copied from the open file, at each sync and every ten seconds |
| a book, replaced | the sync went to the new file, and the records to the old | the same, and the new file is set aside |
| a book, with another copied into it | a frame of the right length passed for the record | each record is held against its leaf |
| `BOOK.later` | nothing noticed | it is written from memory |
| `blocks`, `vouched` | deletion restarted the node; replacement, or loss of the copy, went unseen | their names are checked after each sync, and they are written from memory |
| the snapshot | it was gone until the next, which a stopped log never makes | it is written from memory |
| a deed | nothing noticed, though Release relies on it | it is made again |
| a council share or bar | nothing noticed, so a restart of f+1 such members would stop the log | they are written from memory |
| `lock` | a second process could open the log | it is taken again |

**Not chosen.** Adding the files to those at whose loss the node restarts. A restart closes what may be the last copies, so after `rm log/*` at every node it is what loses them. That list is gone.

A share on disk says that the votes beside it were kept. So it is written again only while the engine's journal has a file.

**Test.** `files_that_are_deleted_under_all_running_nodes_at_once_are_back_before_a_restart` in `network/log_files.rs`, three in the log's `books.rs`, and two in its `starts.rs`.
The last two take the place of the case in `mount.rs` that wanted a restart for `vouched`.

**Cost.** A few `stat` calls for each sync, and for each open book every ten seconds, and a hash for each record that is read. None was timed.
