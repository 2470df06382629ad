# FL22. With a fast clock, `contribute` and `withdraw` blamed the network

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** At two hours fast `withdraw` gave up, and at five `contribute` did, with every node sound.

**Cause.** Every block looked too old to go on from, and a withdrawal was dated in the log's future.

**Fix.** A block with the client's own mark is current, whatever its date. A withdrawal is dated by the log. An analyst's question still times out, but names the clock if a mark comes back in an old-looking block. Learning the clock's error from marks was not done, since nodes share that code.

The page was overlooked, until a test of the clients set a phone's clock an hour out. It now dates a withdrawal by the bulletin that follows its mark.

**Tests.** `checks/tests/test_fast_client.py`, and `web/test/interrupted.test.ts`.

**Cost.** A client that is fast by over an epoch puts one more mark in the log.
