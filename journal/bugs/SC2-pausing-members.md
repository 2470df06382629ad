# SC2. Members who kept pausing cost a job far more than dead ones

**Status:** fixed

**Found by** a test of jobs on home links. Nobody lied.

**How it showed.** Three of ten members stopped for 2.2 s and ran for 0.5, over and over. A scan took 46 to 50 s, where it took 20 with the three stopped for good, and 13 in calm.

| Cause | Fix |
| --- | --- |
| Each pause was borne anew, and made the detector more patient with the next | A node tells its fellows how much time it loses. A known pauser's next silence of 0.8 s ends the attempt |
| Each coordinator had to learn of each pauser, and none knew it of itself, so members differed on whose turn it was | All go by its word. It has no turn, and comes last for a crew |
| The healthy deferred to a pausing coordinator, and served its attempt long after they had a result | It is passed over. It answers whoever takes over, and ends its own attempt once that one has served it |
| Only t-1 were excused, so the last had chunks summed again, with itself in the crew | All t are, if they are slow by their word |
| A strike never lapsed | It does after a term of prompt openings |

The same word covers a line that keeps dropping, and a slow processor or disk. [Slow members](../slow-members.md) has the options and the figures.
The first test now gave 23, 26 and 26 s, for 21 with the three stopped.

**Tests.** `slow_members_cost_a_job_little` in `world.rs`, `attacks/slow_members.rs`, and `all_of_t_slow_members_are_excused_and_no_other_takes_their_places`.

**Cost.** A timer five times a second, and from a slow node a short message to each fellow every 10 s. With t slow members excused a total has no holder to spare, so one more loss has them catch up first.
A liar that is prompt for a whole term may stall again.

**Left.** A slow coordinator that sleeps through its successor's roll call is still served to the end of its own attempt. A laggard by marks alone does not know it, and may make a rival plan.
