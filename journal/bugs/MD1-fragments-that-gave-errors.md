# MD1. Fragments whose reading had failed counted as gone, and a sound archive was given up

**Status:** fixed

**Found by.** A test of the mends for [AV4](AV4-nodes-stand-aside.md) and [CR3](CR3-failed-reads-taken-for-a-loss.md).

**How it showed.** Reads under `data/fragments` failed at all five owners for 14 s, during an `archive copy`. Twenty seconds later, with every node up and every fragment unchanged, `exclude --unreadable` was taken. Of 480 trips, 232 were left.

**Cause.** A fragment that gives an error stops being *held*, so that a repair replaces it. Those who sign to give an object up asked the same question, and took an owner's "no" for a loss.

**Fix.** A store remembers which fragments gave errors. A signer first has each node try those again, and say for which slots its disk still fails. Such a slot counts as a silent owner's does (`archive/src/access/counting.rs`).

| Option | Outcome |
| --- | --- |
| Go on saying that they are held | A disk that fails for good would never be repaired |
| Have the signer read the object | It covers a disk that works again, and not one that still fails. It was the first idea |
| **Ask for the failing slots** | Chosen. Repairs still go by what is held |

**Test.** `an_object_whose_fragments_gave_errors_is_lost_only_once_they_are_found_to_be_gone`, in `archive/tests/archive/store.rs`.

**Cost.** One more call to each node, only when some object is out of reach. A node whose disk fails for good must be revoked before an object that depends on it is given up.
