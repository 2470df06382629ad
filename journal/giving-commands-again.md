# Commands that are given again

Each of the first five has a test that fails with bc11aa1's program. The second and third had only been suspected, and were real.

| What was seen | Cause | Fix, and what was passed over |
| --- | --- | --- |
| `local recover` said that too few had pledged, and so did each immediate retry. | It restarts the new councillors. One that is behind then takes no snapshot for 30 s, and five summonses took 25 s. | Nine summonses, which outlast it by about ten seconds. Dropping the 30 s would bring back [K5](bugs/K5-records-never-repaired.md). A recovery that cannot succeed takes up to 20 s longer to say so. |
| After its draw, `accept-turnout` called its own file "a petition for something else". | The petition names the last draw. | It now succeeds and changes nothing, or asks for a new file if nodes are short again. |
| `leave` still waited after three minutes for a node with an unused draft's folder. | The folder counted as a term, and is erased only when the terms pass its number. | It no longer counts. Erasing it was passed over: a node cannot know that the draft will never be signed, and its share may be needed for a quorum. So a leaver's disk can keep a share of a key that was never decreed. |
| After a decree, `group exclude` dropped earlier signatures in silence. | They cover the era. | It names their groups. |
| `jobs` listed a fit as `done` that it had not worked out. | A list gives all fits two seconds. | It is `published`. Solving them all would let anybody hold the list up. |
| By reading: a page said "on version V" of a running job on the word of t+1, which a decree can undo. | Only held and refused jobs took 2t+1. | The page names no version until the answer. Asking 2t+1 would double each poll, and they must agree on a count of passes that keeps moving. |
