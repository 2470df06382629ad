# Receipts beside members that pause

## The problem

At full size a receipt's p99 was 7.9 s, for a target of 2.5, and the median was 1.9. So the tail is what misses, and a tail comes from waiting for one machine. We listed each step of an upload at which one member can hold it up.

| Step | Waits for | At most |
| --- | --- | --- |
| following the log | either of two upstreams | nothing |
| **recalling earlier uploads** | **one member, drawn at random** | **2 s for each that is silent** |
| offering the parcels | nobody: the receipt ends that wait | nothing |
| the batch's roll call and attempt | its coordinator and crew | the workers' timeouts |
| signatures | those who took part | 0.5 s, and 0.5 s for each silent poster |
| the block | the council's leader of the moment | 2 s |
| the block on disk | any 2t+1 | nothing |

## The recall

| Option | Why, or why not |
| --- | --- |
| A shorter patience | a handshake on a far line takes most of a second, so such a client would fail with all 22 in turn |
| Ask a second member after 300 ms | an answer can be half a megabyte, and on a narrow line each further copy makes the first one later |
| Ask all for the count | half as many calls again for each driver of a bulk load |
| **Ask three for the count, and fetch from the quickest** | chosen. Most drivers are new, or have kept their uploads, so the count is all that they need |

A driver who has uploads to fetch pays one more round trip. A quick liar is now among those asked three times as often. It can hide the latest uploads, which costs one retry, as before.

`world --scenario receipts-beside-pauses --committee 10 --seeds 4`, before and after that change alone, in seconds. Uploads come at a full partition's pace, on home links.

| | Receipts | Median | p90 | p99 | Bytes, MB |
| --- | --- | --- | --- | --- | --- |
| three members are silent | 100 | 0.68, 0.66 | **2.68, 0.80** | **4.68, 1.19** | 73, 72 |
| two pause for a third of the time | 416 | 0.87, 0.91 | 1.96, 1.86 | 3.57, 3.91 | 593, 590 |

The simulator's phones last for the whole run, and remember who failed. A real driver's does not, so with three of ten silent it met one three times in ten.
Beside pauses the change shows no gain. We had guessed that it would, but there the tail is the batch's attempt.

## The council's leader

This was read, and not measured: the simulator has no consensus. A leader that has just paused holds the log for its heartbeat and a second more, and is passed over only after 3.1 s of silence.
Voters could give up sooner while entries wait. But a liar could then hand an entry to only some of them, and have those give up every honest leader's round. A shorter heartbeat after a block with entries would be safe from that, and would save one of the two seconds. It was not built.
