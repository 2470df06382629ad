# L7. Rot in key files and records added up unseen

**Status:** fixed

**Found by.** The review of keeping at db05a7c.

**How it showed.** One bit of `shares/key` flipped at three members, 45 s apart. At a restart each erased its store. With one bit of another
record flipped at each of four, the restart left no member able to read the history, though every record had three good copies.

**Cause.** Scrubbing read only the shares. Keys and books were read at the start alone, and one bad record emptied its whole book.

**Fix.** Every ten seconds a node compares the files of its identity, its epoch keys and its stores' keys with its memory, and writes them
again in place. It also reads back up to 2,048 records of each book. A bad one is fetched alone and written in place, and the rest are served
meanwhile. A seat that cannot get its records says that it holds nothing ([L3](L3-PB5-K8-holders-who-hold-nothing.md)), so the groups can
give them up. A restart still cuts a book off at damage that no scrub has seen, which loses records only if no member has them whole up to there.

**Test.** `disks::rot_in_every_members_keys_is_mended_before_a_restart_finds_it` and
`disks::rot_in_another_record_at_each_member_is_mended_from_the_good_copies`, with a test of every byte of a book, and one of the store.

**Cost.** Those reads: about half a megabyte for each large book, every ten seconds.

**Second reader.** Read it against erasure, false records and holes in copies. Found that a deleted folder would get its keys back, which is
mended, and that a record which nobody has keeps later holes in its book from being filled. That is mended too: the holes take turns, and up to 16 of a book are
looked for at once. See `disks::a_record_that_has_rotted_everywhere_keeps_no_later_one_from_being_mended`, which fails without it, and `every_record_that_a_book_lacks_has_its_turn`.
Beyond 16 that nobody has, a hole waits until a search is given up, which takes ten minutes.
