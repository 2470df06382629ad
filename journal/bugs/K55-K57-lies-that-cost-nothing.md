# K55, K57. More lies that go unnamed

**Status:** open

A leader can fill its blocks with 2 MB of rubbish. A lying gateway, and a councillor who proposes rubbish or spoils the repair of a share, are only worked around.
No fix has been tried. The rest of the two entries is C6, C9 and M10, which have tests; these have none.
