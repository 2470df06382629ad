# K17. A driver can invent trips

**Status:** open

The committee checks only that each column is in its range, so $1,300 for one second is saved. A driver can also lie about its tags, and send one trip many times.
No fix has been tried. A tighter test would stop only absurd trips. `network/hostile.rs` shows that one, in `open_bugs`.
