# A slow leader's parts waited for each other's memory

**Status:** fixed

**Found by.** CI, in `a_repair_fills_most_of_the_lines_though_one_member_has_a_fifth_of_one`. It came and went with changes elsewhere, and fifteen seeds of one build did not show it.

**How it showed.** A handoff of 14 s and 390 MB took 53 s and 732. Its leader was the member with the narrow line. With nine parts under way, no line carried more than complaints for 20 s. The parts ran out of time, and four errands were carried again.

**Cause.** Once members knew the leader to be slow, they took it for a suspect conductor. Suspects share a quarter of the room, and that went to whichever attempt looked first.
So members ran different parts, and each part waited for one who had no room for it. That was read from the code. With the fix, the same run is unchanged until four seconds into the handoff, and ends in 13.8 s with 389 MB.

**Fix.** Suspects' attempts get their memory in the order of their coming. And a leader is no suspect for its line alone, since it keeps out of its crews. The two were not run apart.

**Wrong guesses.** [The fix for lists of uploads](lists-of-uploads-fill-narrow-lines.md) was blamed, and then a window that outgrows a part's patience. The idle lines ruled that out.

**Tests.** The one above, unchanged, and `a_suspects_attempts_get_their_memory_as_they_came_whichever_looks_first` in `committee/src/scheduler/tests.rs`.

**Cost.** A lying leader that calls itself slow has the whole room until its attempts stall, as one that does not always had.
