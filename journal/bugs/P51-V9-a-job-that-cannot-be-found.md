# P51, V9. A question that timed out named a job that did not exist, or none

- **Status.** Fixed, for the folder that asked.
- **Found by.** The checker's ordeal (P51), and a reading of the design (V9).
- **How it showed.** A question was sent as the council stopped. The command advised `result JOB`, which called the name bad input. Python gave up after 60 s, whatever `timeout` said, and named no job, so asking again could run two.
- **Cause.** The request ended with the process. Python had its own copy of the steps of asking.
- **Fix.** Both ask through `Client::ask_from`, which keeps the signed request in the folder until the log has taken or refused it. `result` sends one that the log lacks again, so it runs once, or is refused as expired with exit 3.
  Python waits for as long as `timeout`, and its error names the job.
- **Later.** `cancel` still called such a name bad input, and the request could then be taken and run. It now settles the request as `result` does. A job that ended long ago is refused with exit 3, as a recent one is.
- **What was not done.** Another folder cannot take such a question up, since no node has it, and `result` there now says so. A check digit in names would tell it from a mistyped one, and still give no answer.
  Python still gives a request 60 s at least, since `timeout=0` is a way to start a job.
  `--detach` still waits for admission, and so for review: programs read the version from its last line. Only a comment advised it for jobs under review, and no longer does.
- **Test.** `network/rejoining.rs`, and the last of `python/tests/test_client.py`.
- **Cost.** A request that timed out leaves a small file, until `result` finds its job.

**The ordeal (FT3).** `ordeal-decrees` failed, since it took every such name to a reader's folder, and `result` there exits with 2. No product can pass that: the request is on no other machine.
The checker now does as the message says, with the folder that asked, unless the job was seen held or admitted. Then it asks the reader too, and exit code 2 still fails the run at either.
