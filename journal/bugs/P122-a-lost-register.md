# P122. With the desk's register lost, the 24 words restored nothing

- **Status.** Fixed for every driver who has saved an upload.
- **Found by.** A test of the clients and pages.
- **How it showed.** The desk came back with no `desk/register`, or an older one. "Restore my key" said that the key had never joined. The driver joined anew and sent the same 40 trips, and the pool had 80.
- **Cause.** The desk knew of enrolments only from that one file, and took a missing one for an empty one.
- **Fix.** For a key that the register lacks, the desk asks the key's committee, at a position after a mark of its own. Members take no upload without an enrolment, so t+1 who say that it has one prove it.
  While they do not answer, the desk says to try again, and never that the key has not joined.
- **What was not done.** The page could spend a fresh invitation on restored words. But one wrong word in 256 passes the checksum, and would then make a new driver, whose trips count twice.
  So a key that has saved nothing must join anew. An old register still revives spent invitations: nothing else knows which those are. The manual says to start without one.
- **Test.** `web/test/desk.test.ts`, with an old register and with none.
- **Cost.** The desk follows the log. Words that it does not know take a mark and a call to each member.
