# K39. A member without room for a second copy tried a split for ever

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** If over 2t members had no room to divide their stores, neither half could be handed over, and jobs waited until somebody freed a disk.

**Cause.** A member sent only from the half's own store, and after a grace period told the log that it held nothing.

**Fix.** Until it has its copy, it cuts a half's rows and papers out of the store of the whole as they are asked for. It still stands aside. No load mixes batches from before and after the split.

**Test.** `world::a_committee_without_room_to_divide_its_stores_still_hands_both_halves_over`.

**Cost.** Such a sender reads twice as much. Jobs wait for the handoff.

**Second reader.** Found that a member who could not read the store of the whole would have stayed a holder. Only a lack of room leaves it one now. Such a member takes no part in a salvage.
