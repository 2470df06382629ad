# UL2. Any 2t+1 nodes could have an old record blanked while its keepers were away

**Status:** fixed

**Found by.** The second fix of X3c, which listed it as a cost.

**How it showed.** A committee lacks an old volume. Three other nodes show its leaves and say that they have lost one record, while the node that has it is down. The log takes a blank, and that answer is gone for good.

**Cause.** 2t+1 bounds the liars of one committee. The witnesses could be anybody, and a large roster has that many liars in the ordinary way.

**Fix.** They must be a quorum of one committee that keeps the volume, so that t+1 honest keepers have truly lost the record. Strangers count only if every node of the roster has answered, since whoever still has the record has then handed it over.

**Test.** `no_record_is_blanked_on_the_word_of_strangers_…` in `network/volumes.rs`.

**Cost.** A volume that only former keepers have, with a hole, stays unprovable while any node is silent. Clients now pass over it, so that hides no other.

**UL1,** a keeper that proves a volume before its disk has it, was an old note. `Histories::prove` has long read the volume back and synced it first, and two tests beside it hold that.
