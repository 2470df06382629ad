# Who keeps old questions

**The problem.** Every node kept every question and answer, and each newcomer fetched them all. That grows with time, whatever
the data: at 300 medians by city a day it is a gigabyte a year, [as much as a seat's shares](../docs/reference/sizing.md#what-grows). Yet
no question may be dropped, since the public record is what holds a dishonest analyst to account. So somebody must keep it.

| Keepers | Each keeps | Against |
| --- | --- | --- |
| every node, as before | all | unbounded everywhere |
| the council | all | seats change by the half hour, and any volunteer may get one, so every node needs the room |
| archives that member groups run | nothing, on ordinary nodes | the record would last only as long as people remember to run them |
| every node, the questions only | 300 bytes a job | old answers could no longer be exported, or compared with each other |
| **committees, a volume each in turn** | one part in as many as there are partitions | a share that still grows, as the trips do |

**A volume is a history of its own.** With one Merkle forest, a node that had a few old records could not prove them without
the hashes of all the others. With a root for each volume in the state, books, proofs and repair work as they did, at 44 bytes of
state for 512 records.

**No handoff waits for a volume.** Making Release wait was the obvious way to keep it safe. But a volume that was lost would then
stop its partition's handoffs, and so lose trips too. Instead each node deletes its copy only when 2t+1 keepers have proved the last
record to it, and a leaving node is not told to switch off before. One honest copy restores a volume, where shares need t+1.

**Versions.** The state had one for each job. Jobs with no batch between them now share an entry, so any position between two such
versions can be named too; it has the same trips.

**A seat's index was left alone.** We had listed it as unbounded. It has an entry for each batch, upload and run that the seat holds
shares of, and its re-sharings end with the tenure, so it grows only with the data.

**What we got wrong.** A keeper proved the last record as soon as it had written it, and synced afterwards. So a power cut at the new
keepers could follow the old ones' deleting. And the last record said nothing of rot in the middle. Now a keeper reads the whole volume
back and syncs it before it proves that record, and scrubs its old volumes in turn, at least one a minute.
