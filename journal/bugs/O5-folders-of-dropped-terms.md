# O5. The folders of dropped terms stopped the log after a decree

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The council turned to term 3 while the committee was down, and was then lost. A decree began term 1. Two old members came back, obeyed it and kept `data/council/3`, with the old share and blocks.
When the new log reached term 3 both seats failed on those blocks, and the log stopped with every node up (P17, P49).

**Cause.** A decree gives the numbers of dropped terms out again, and a term's folder was named by its number alone. A node erased only terms before the sitting one.

**Fix.** After a decree a term's folder is named by its era too, so no new term can open an old folder, wherever a crash falls. A node erases the folders of all earlier eras as soon as it runs in a new one.
It leaves those of later eras alone, which it can have if it has lost its log.

**Test.** `undoing::the_folders_of_terms_that_a_decree_dropped_are_erased_and_stop_no_later_term`.

**Cost.** The folders of terms after a decree have other names, such as `4.era-1799214592466`.
