# LG9. A leaving councillor waited a whole term for a successor that had joined

**Status:** fixed

**Found by.** A test of the status pages. In one run of two, a councillor that had asked to leave still sat 180 s after another node had joined.

**Cause.** By reading, since that run was not traced, there were two. A term ended early only for a node that had joined since it *began*, so one that joined during the resharing was overlooked.
And the roll call that a newcomer set off gave it three seconds to have its ports tried and to answer. Either way the next try came five minutes later.

**Fix.** Under rules 3 the state notes when nominees were last chosen, and any node that has joined since counts. While an unfit member would stay and no seat change, the roll call waits up to a minute for such a node.

**Test.** `a_leaver_is_soon_relieved_by_a_node_that_joins_during_a_change_of_term_and_is_slow_to_answer` in `ledger/tests/rules/council.rs`. The one after it shows that a node which never stands costs only one roll call.

**Cost.** Eight bytes of state, and that minute.
