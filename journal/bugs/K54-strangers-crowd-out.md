# K54. Strangers at many addresses can shut clients out

**Status:** open

A dozen addresses crowd out a client's first call, 256 new connections any handshake, and a few subnets the council's new links.
No fix has been tried, and no test shows it.
