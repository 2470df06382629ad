# Finding a driver's objects

A recall read a stripe of every object from its driver's first on, since nothing said which of them have that driver. That is [AR20](bugs/AV5-AR20-recalls-read-everything.md).
We had [left a list out](returning-drivers.md), as a saving for rare uploaders. But it is the difference between a cost that goes with a driver's uploads and one that goes with everybody's.

| Where the list could be | Why, or why not |
| --- | --- |
| In each account | the log, the command and the page all decode accounts, and each would need two formats for ever |
| One range of a key for each object | no new format, but 24 bytes an upload, and a withdrawal is widened by those ranges |
| In each listing, the position of the one before | objects' format is for ever, and a recall would go backwards, one read after another |
| With each member, learnt as it reads | members are replaced every epoch |
| Beside the directory, unchecked | the running hash would still guard the device, but a lying fellow could send honest members to the wrong objects |
| **In annexes to the directory's pages, as more leaves of the same tree** | chosen. They have another hash, so no annex passes for a page, and whoever checks a page's proof need not know of them |

These were weighed on paper. A driver's list is a bit for each object from its first to its last, which is 90 bytes a year at full intake. Ranges would take 6 kB for a daily uploader.

**Objects of rules 4** have no list, and making one would mean reading the whole archive. The annexes say how many those are, and a recall reads them from the driver's first upload to its last.
A directory that has only such objects has no annexes, and so has the very bytes that it had. It must: a table that was keyed before the switch is named after it, and heirs rebuild a directory to its root.
