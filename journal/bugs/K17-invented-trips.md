# K17. A driver can invent trips

**Status:** open

The committee checks only that each column is in its range, so $1,300 for one second is saved. A driver can also lie about its tags, and send one trip many times.
No fix is known. Every value in range must be taken, and nobody but the driver knows which trips happened, so no test can tell an invented trip from a true one.
