# OT6. A node with an empty `data/fragments` never finished leaving

**Status:** fixed

**Found by.** A test of operators' steps.

**How it showed.** A volunteer made the folder ahead of time, for a disk of its own, in a network that had archived nothing. `local leave` exited with 4, and the node never said that it could be switched off.

**Cause.** A node took the folder to mean that it had fragments, until it had counted them. It counted them only once the slots had been dealt.

**Fix.** It counts them when it starts.

**Test.** `a_node_leaves_though_it_has_a_folder_for_the_fragments_of_an_archive_that_has_yet_to_begin`, in `network/fragments.rs`.
