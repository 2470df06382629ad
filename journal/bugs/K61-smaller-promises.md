# K61. Smaller broken promises

**Status:** partly fixed. For `monthly_gb` at a node that nobody can replace, no fix is possible

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

All were known from reading. Each has its cause, its test and its cost beside it.

**Fixed: a page saved a long file in uploads of 64 trips,** against P30. One that was stopped after three had 192 of its 600 trips saved. A gateway takes no call as long as the command's pieces, so a page's
uploads had a single one. A manifest can now ask for short pieces, and a page sends a file as one upload of those, going on from each member's last piece when the link drops.
The tests are the three of "a long file" in `web/test/resending.test.ts`, and a vector of several pieces. In a browser, 5,000 trips took 24 s as one upload to seven members, through a handoff.
The cost: the manifest's format, and up to twice the papers for a long upload. One begins again if its page is closed or its committee is handed over, as the command's does, and has at most 40,960 rows.
One of over 78 trips now waits with the long uploads for room at a member.
A link that cannot carry a file within one tenure would then never get a receipt, against P10 and P17, and a driver cannot cut an app's export up. The pages' soak is such a link.
So the driver can still choose parts, each a contribution of its own. The soak, and the tests that need several uploads, now do.
The second reader ran it against liars in virtual time. Four who answered late at every piece made three minutes into eleven hours, so a member's grace is now for a whole try: `web/test/delivery.test.ts`.

**Fixed: a page showed no answer whose question was 1,024 records older,** and waited for ever. That is two days' questions, and an approved job may wait a month. A witness searched back from the answer, and only so far.
The state now has the index of each job's request, and a witness fetches an old one from its volume's keepers. The test is `every_node_gives_a_page_an_answer_whose_question_is_in_an_old_volume`, in `network/volumes.rs`.
It costs the state 8 bytes a job. The second reader saw that strangers could have any number of those fetched at once, and it is now two.

**Fixed: a job that waited while a city was added could be refused as too heavy.** Its home weighed it with the version's cities, which its analyst could not know. It now also takes the weight with the cities at the request's position.
Such a job may be somewhat heavier than it was charged for. The test is `a_job_is_not_refused_as_too_heavy_for_a_city_that_was_added_while_it_waited`, in `network/cities.rs`.

**Partly fixed: `disk_gb` and `monthly_gb` were no hard caps.** A node at its limit on disk refused uploads, and still took new sharings. It now refuses those too, as one with a full disk does,
so a committee that cannot replace it has one holder fewer. The log still grows. The test is `a_node_that_nobody_can_replace_takes_no_shares_beyond_its_limit`, in `network/volunteering.rs`.

**Planted.** The test of the limit on disk fails without the check. The two tests of a long file's delivery never end if a broken link sends a member back to the first piece, or if a member that has forgotten is not sent back.

## `monthly_gb`

**How it showed.** A node that had handed everything over went on following the log and answering anybody, so its traffic had no bound.

**Cause.** The limit only made it ask to be relieved.

**Fix.** Once it has been relieved, it closes its port, its links and its gateway, and serves only its status page. It starts afresh with the next month. By then it could have been switched off anyway, so no share depends on it.

**Tried and left out: stopping at the limit whatever it holds.** With two such nodes among four and limits of 20 MB, one outsider's flood of 20 s silenced both, and no job was answered. With the fix as it is, the next job was.

**No more is possible** for a node that nobody can replace. Whoever can reach its port makes it receive bytes, and send some to find out who is there, as often as they like. So only a closed port bounds them, and a stranger decides when the limit is reached.
A separate allowance for strangers moves that to a driver's uploads, an analyst's jobs or a lying fellow's calls. Each would stop a committee with t+1 such members for the month, against P48. Only the handoff before the rest is safe.

**Tests,** in `network/volunteering.rs`: `a_node_that_is_short_of_traffic_hands_over_and_then_uses_no_more`, and the expected failure for the node that nobody can replace. The return at a month's end was run by hand, with a shifted clock.

**Cost.** A stranger who could make such a node stand aside can now also close its gateway for the month. A node that has rested for over a day comes back as a newcomer (K46).

**Second reader.** Read it for a stale state at the start, for draws that are under way, and for the month's end.
