# K55, K57. More lies that go unnamed

**Status:** no fix is possible against a liar that picks its rubbish. Naming one that does not has not been built.

A leader can fill its blocks with 2 MB of rubbish. A councillor who proposes rubbish or spoils the repair of a share is only worked around.
The harm is bounded ([R2](R2-stuffed-blocks.md), [K35](K26-K35-K37-councils-way-back.md)). The rest of the two entries is C6, C9 and M10.

**No rule names every leader who proposes rubbish.** Today an honest leader passes on other members' entries unread, so any block at all can be an honest one's. Suppose that it checked signatures, or that each entry bore its submitter's.
The liar then proposes old entries again. An honest member whose node or link is slow submits the same, and the blocks are alike. Suppose even that every entry had to count on the state before its block.
The liar then proposes questions of 16 kB and their cancellations, from an analyst of its own, or marks, which anybody may send. An honest leader that is sent those must propose them (P15).
In each case a rule that names the liar names an honest leader in the other run, and followers download as much as they do now.

**What could be named** is a leader that proposes bytes which are no entry, or a false signature, if honest ones checked first. A verdict needs evidence that anybody can check (P46), here the entry and the leader's signature on it. That does not fit
an entry when the rubbish is as long as one, so blocks would have to commit to pieces of entries, and every member would check each signature twice. A liar would lose nothing, so this was not built.

**Nor can a spoilt repair be named.** Pieces travel on links whose keys both ends hold, so the asker could have made up any that it shows. If pieces were signed, a liar would send its wrong piece with a wrong signature,
and the asker would know as much as now, and could prove as little. Nor does a wrong piece gain anything over silence, which also costs the asker one attempt.

**Test.** `client/tests/blocks.rs`, `open_bugs::a_leader_that_fills_its_block_with_rubbish_is_named`.

**A lying gateway cannot be named.** Its replies carry others' signatures and none of its own, so a forged one looks the same as one that its caller made up. If gateways signed
their replies, a liar would leave the signature off, which is silence, and lose nothing: a forgery is refused either way. The page tells its own user which gateway lied.
