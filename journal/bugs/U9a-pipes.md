# U9a. `load` hung on a named pipe

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Given a named pipe, `load` never ended, whatever its `--timeout`. Given `/dev/stdin`, it said that a column was missing.

**Cause.** A file is read twice, so that a malformed one saves nothing. The second time, a pipe is empty, or waits for a writer that has gone.

**Fix.** What is not a plain file is refused before it is opened, with the reason and exit 2. So it is by `contribute`, for Ledgerline's own columns.

**Test.** `a_pipe_is_refused_as_one_since_it_cannot_be_read_twice`.

**Cost.** None, since no pipe was ever loaded. `contribute` reads what it is given once to see what it is, and so still waits for a pipe's writer.
