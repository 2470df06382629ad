# C8. Nodes that never answer hide the ones that do

**Status:** open

**How it showed.** One group listed 1,000 nodes at a silent port. With all five real nodes up, `status` timed out five times of five.

**Cause.** A follower tries the whole roster in a random order, two at a time, with a patience that doubles.

**Fix.** None has been tried. Try the council, the hints and seated members first, and start further calls until one answers.

**Test.** `network/silent_roster.rs`.
