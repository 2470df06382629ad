# R4. A late call can cost a member its place in an attempt

**Status:** open

`Worker::answer_call` takes a conductor's call that a later one has overtaken, and replaces its ticket. The member then misses the plan, which costs an attempt.
It was seen on other code, and has not been run on this. No fix has been tried, and no test shows it.
