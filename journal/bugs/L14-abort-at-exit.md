# L14. Any command may abort as it exits

**Status:** fixed

**Found by.** The review of keeping at db05a7c.

**How it showed.** On a busy machine `synth` wrote its file and died of SIGABRT, twice in 4,500 runs.

**Cause.** A command returned from `main` while its threads were still dialling. AWS-LC's exit handler marks its generator as shut. A thread that then
draws its first random bytes write-locks its own state and read-locks it, which glibc refuses, and the library aborts.

**Fix.** Both programs end through `ledgerline_cli::exit`, which flushes the output and calls `_exit`. No handler runs.

**Test.** `network/local.rs`, `no_exit_handler_runs_beside_the_threads_that_a_command_leaves`. It asks the loader whether handlers ran, since the race itself is too rare to test.

**Cost.** One line of `unsafe`. The Python package is not covered: it joins its threads when a session is dropped, so it is at risk only if one is never dropped.

**Second reader.** Looked for anything that relied on exit handlers or on buffered output, and found nothing.
