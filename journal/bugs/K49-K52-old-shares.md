# K49, K52. Old shares outlast their tenure

**Status:** open

A member that has not heard of its Release works on for a minute (K49). A node that vanishes never erases, the store's key lies beside its data, and temporaries are not wiped (K52).
No fix has been tried, and no test shows it.
