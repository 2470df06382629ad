# L15, K7. Old questions were lost with one committee, and `jobs` then listed nothing

**Status:** fixed

**Found by.** The review of keeping at db05a7c (L15). The project had already admitted K7.

**How it showed.** With one committee killed and the log running, `jobs --limit 5000` printed nothing, and said that the log could not be reached.

**Cause.** Each old volume had one keeper, and the command printed only once it had read everything.

**Fix.** Three partitions keep each volume, or all if there are fewer. A former keeper lets go once most of them have proved it, and looks for
several volumes at once. `jobs` prints what it has read by its timeout, and names the volume at which it stopped. A network of one partition
still has one keeper, and loses its old questions only with all its trips.

**Test.** `volumes::old_questions_outlive_the_loss_of_one_committee`.

**Cost.** Three times the room and traffic for old volumes: about 60 MB a year for a seat, at 300 jobs a day.

**Second reader.** Read it, and found nothing.
