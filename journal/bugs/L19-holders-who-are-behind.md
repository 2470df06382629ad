# L19. A client says that nobody holds a partition, when its holders are only behind the log

**Status:** fixed

**Found by.** A bulk load in the simulator. Who ran it is not on record.

**How it showed.** In a simulated bulk load with all work 100 times slower, a driver was told that 0 members both answer and hold the shares. The check for that was then left out of saturated runs.

**Cause.** The log had four holders of four, and all four answered. Their last blocks were 3 s old, and the client counted only those with a fresh one. No share was at risk, and no job is refused on that count.

**Fix.** The client counts the two apart, and says that enough hold the shares but too few keep up with the log.

**Test.** `world::a_bulk_load_and_its_handoff_end_though_all_work_takes_a_hundred_times_as_long` has the check back, and fails with the old count.

**Cost.** None.

**Second reader.** Saw that unsaturated runs would no longer catch a false word that all are behind. They do again.
