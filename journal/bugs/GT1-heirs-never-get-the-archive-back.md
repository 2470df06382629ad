# GT1. After `--unpledged`, archived trips never came back, with every fragment on disk

**Status:** fixed, unless one of the partition's objects has been given up

**Found by.** A test of operators' steps.

**How it showed.** A decree dropped an object, a retirement and a Release. The lost nodes returned after their slots had passed on. The heirs logged "cannot yet take the log's key table out of a later one" for good.

**Cause.** A circle. Heirs rebuild the table's directory by reading every object, and read only from present owners. Those take a fragment only if a catalogue lists it, and nobody serves that until the table is back.

**Fix.** [Reading a fragment wherever it is](../fragments-wherever-they-are.md) breaks the circle, with no change to the heirs. The same steps then gave all 800 trips after 93 s, and after 91 s where the nodes kept their slots.

**Test.** `an_object_is_read_counted_and_repaired_from_nodes_that_own_no_slot`, in `archive/strays.rs`, has the read. No test in the project has the whole of it, which takes several minutes.

**Still open, by reading.** The directory follows from all objects, so an heir cannot rebuild it without one that was given up.
