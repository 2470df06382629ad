# JB2. One caller shut the desk of invitations

- **Status.** Fixed.
- **Found by.** A test of jobs, petitions and the desk.
- **How it showed.** With two million invitations, 400 wrong codes from one address had a good one wait 90 s for a 503.
- **Cause.** Each request read, decoded and encoded all 64 MB under one lock, in a queue without a bound.
- **Fix.** The register stays in memory, and is read again only when its file has changed. One thread takes all the applications that wait, with at most one write.
- **Test.** `web/test/desk.test.ts` counts the bytes that the desk reads for 100 wrong codes.
- **Cost.** The desk holds the register in memory. A good invitation still has the whole file written.
