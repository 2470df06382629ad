# C13. A decree could not be drafted a second time with another member

**Status:** fixed

**Found by.** The review of the council at db05a7c.

**How it showed.** One new member dropped out, and the groups drafted again. Those who stayed exited with "the folder belongs to another council".

**Cause.** Both drafts had the same term, and so the same folder for their shares.

**Fix.** A draft's share waits in a folder that is named by the draft's hash. It becomes the term's folder when that draft's decree is in force, in place of
anything that dropped blocks left under that number. No draft erases another's share, and those that were not used go with their term.

**Test.** `council::a_decree_can_be_drafted_again_with_another_member`.

**Cost.** None.

**Second reading.** Founding the same draft again, after its decree was in force, would have replaced the live share. A draft's share is now taken only if it has the decree's key.
