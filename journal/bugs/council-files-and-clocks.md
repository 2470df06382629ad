# The council's files and clock

Three faults, each shown on bc11aa1 by a library that fails a node's calls or shifts its clock, beside a control run.

## A failure was blamed on the files

**How it showed.** One councillor ran out of descriptors for a while. After two failures it erased its share and its votes, which were sound. And with one flipped bit
in an old block at two councillors of four, the log stopped: each refused its whole archive, and would erase it only once the log grew without it.

**Options.**

| | Why not |
| --- | --- |
| Keep erasing, but only for damage | Two damaged members of four still stop the log, and each loses its share for one bit of a block |
| Set the whole archive aside, and fetch it | With one bad bit at every member, every copy of every block is gone |
| Hide bad blocks behind the archive's wrapper | The archive returns the first value of an index, so a block that is fetched again stays hidden |
| Start the marshal from a floor | It prunes all below the floor, which laggards and a node's own records may need |
| **Set the files aside, and copy back what reads** | Chosen. It costs one copy of the archive, and only after damage |

The marshal fetches nothing below the height that it has noted. So that note is lowered when a block is missing between the node's tip and it. This relies on one key of
Commonware's metadata; `council/tests/council/damage.rs` fails if that changes. Older holes stay, as if pruned: fetching them could wait for ever on a block that nobody needs.

The rule that erased a folder is deleted. A failed call never returns to the engine, so the check sees only damage, with no list of error codes.

**Votes.** The journal has a file for each view. Damaged ones go oldest first, and the member bars itself from their views before they do. If the last goes, it has forgotten,
as with an old disk. Commonware also cuts a rotten file short without a word, which looks just like a torn write. So a member that resumes from its journal
never votes before the journal's last view. A cut in that view is an old disk, which its peers' copies of its last vote show (K47 is the limit).

**A test was replaced.** One held that a member with a rotten block stops. It now holds that the member goes on, and no longer has the bad bytes to hand out.

## A clock that stepped back stopped the log

Commonware's deadlines and rate limits are `SystemTime`s, so after a step back of an hour every link was over its quota for an hour. The engine now gets a clock that
is the date at the process's start plus monotonic time. Members' steady clocks may then differ by any amount, so the handshake alone is given the real date.
Widening the handshake's window instead would have been shorter, but gives up its guard against replay.

## The voter's panic

One caught panic of the voter had been seen near an injected disk error. It was not reproduced. Single failed reads, writes, syncs and opens of the council's files stopped a seat 146 times on bc11aa1 and 171 times
after these changes, most of them on networks with epochs of 20 s, and no log had a panic.

## Smaller mismatches, found by reading

- `MemoryHigh` is now a limit like `MemoryMax`.
- The node clears `PR_SET_DUMPABLE`, since `LimitCORE=0` does not bind a piped dump.
- `TCP_USER_TIMEOUT` was 20 s, and ended a link whose reader paused before the 30 s that a writer allows. They are now one constant.
- A worker's turn on the blocking threads now lasts as long as its work, not its caller.
- The service waits for the clock to be set and for a mount at `data`, and the package no longer restarts it. A `chown` as root at each start was written and taken out:
  root should not walk a folder that the service's user can change. The node refuses a file that it cannot read, and the guide says what to do. None of this has been run under systemd.
