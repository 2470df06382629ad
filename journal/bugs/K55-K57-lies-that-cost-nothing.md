# K55, K57. More lies that go unnamed

**Status:** open

A leader can fill its blocks with 2 MB of rubbish. A councillor who proposes rubbish or spoils the repair of a share is only worked around.
No fix has been tried. The rest of the two entries is C6, C9 and M10, which have tests; these have none.

**A lying gateway cannot be named.** Its replies carry others' signatures and none of its own, so a forged one looks the same as one that its caller made up. If gateways signed
their replies, a liar would leave the signature off, which is silence, and lose nothing: a forgery is refused either way. The page tells its own user which gateway lied.
