# K55, K57. More lies that go unnamed

**Status:** open

A leader can fill its blocks with 2 MB of rubbish. A councillor who proposes rubbish or spoils the repair of a share is only worked around.
The harm is now bounded ([R2](R2-stuffed-blocks.md), [K35](K26-K35-K37-councils-way-back.md)), but naming has not been built. An honest leader passes on other members' entries unread, and a block does
not say whose they were. Each would need its submitter's signature, and a liar could still send entries that are genuine and useless. A spoilt repair may show only that one of two helpers lied.
The rest of the two entries is C6, C9 and M10.

**Test.** `client/tests/blocks.rs`, `open_bugs::a_leader_that_fills_its_block_with_rubbish_is_named`.

**A lying gateway cannot be named.** Its replies carry others' signatures and none of its own, so a forged one looks the same as one that its caller made up. If gateways signed
their replies, a liar would leave the signature off, which is silence, and lose nothing: a forgery is refused either way. The page tells its own user which gateway lied.
