# OP18. Members with IPv6 addresses kept drivers with only IPv4 from saving

**Status:** fixed for new nodes. Others have an upgrade step.

**Found by.** A test of the operator's tools, with seven homes of which three gave IPv6 addresses.

**How it showed.** `load` had no receipt in 200 s, with nobody absent and `doctor` content.

**Cause.** Two nodes with both kinds of line signed that the three could be reached.

**Fix.** `node init` refuses such an address, and `node doctor` fails for it.

Having witnesses refuse to sign was thought of first. An upgrade would then have marked every such member absent at once, in networks that work.

**Test.** `an_address_in_ipv6_is_refused`, in `network/addresses.rs`.

**Cost.** A home without a public IPv4 address cannot run a node.
