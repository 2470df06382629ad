# Answers during a rescue

## The problem

A standard question reads only each partition's summary and a few batches, so it need not wait for a rescue. [At full size](full-size-second-run.md#the-storm) such questions ran at first, and stopped from the 12th minute on.

`world --scenario answers-amid-rescue --committee 4 --trips 24000 --kbit 1000` has two partitions with summaries. One loses its quorum, and is whole after four to ten minutes. A median by city and some totals are asked at the loss, and two minutes later.
Every answer is checked. Each seed adds one thing that the large run had, or could have had.

| Seed | | Those asked two minutes after the loss waited, s | Once mended |
| --- | --- | --- | --- |
| 0 | nothing | 7 | |
| 1 | six scans are asked first | **131,** and the median that was asked at the loss 251 | 3, and 51 |
| 2 | an earlier handoff has moved the newest batches | **347** | by the repairs' order |
| 3 | the new members miss new batches by turns | **260** | by top-ups beside the rescue |
| 4 | drivers of the oldest batches withdraw | **170** | by the repairs' order |

Those are single runs, and the longer wait of the two. The bold ones ended only with the rescue, or nearly. With nothing amiss the first answers came 39 and 78 s after the loss.

Seed 1 explains the 12th minute by itself. An analyst's cheaper jobs go first, so the burst's 15 medians had their lane's places until they were done, after 10.2 minutes. Windowed medians then took all four, and could not go on. The next median was asked at 11.5.
Seed 3 would explain why it still waited once the scans were cancelled. We do not have that run's logs, so both are inferred.

## Who gives up a place

The log cannot plan a question, so it cannot tell which jobs a rescue holds up.

| Option | Why, or why not |
| --- | --- |
| more places while a partition is rescued | scans fill any number, and each holds memory in every partition |
| a job may pass dearer ones | weight says nothing of it: a sum by month is light and scans, and quartiles by city are not and do not |
| the request declares that a summary serves it | a request is in the histories, and can never change. Nor is it known beforehand: a high quantile scans in its second round |
| the log puts back any job that has been slow | it would put back those that wait for the summary too |
| **t+1 members who lack a job's batches say so** | chosen. They know at once, from how they have cut the round. t liars can defer nothing |

The job goes back in the queue, as a postponed one does, until its committee has been given all from the oldest batch that any of them named. We first took the newest, so that liars could only shorten the wait.
But a liar would then name the next batch to arrive, and have every scan begin in vain a few times a minute. With the oldest, it can only keep a dated scan waiting until the rescue ends.

A sums test is deferred in the same way. There is one place for those, so one that scans would have held up every regression, and then been refused after its ten minutes.

A deferred job first kept its deadline. A review saw that every queued scan begins and is deferred, so that a rescue of four hours would have had all refused. With no deadline, it then saw, a partition that is never rescued
would have put off every erasure that such a job's version touches. So it has none, and no erasure waits for it once it was first deferred four hours ago.

**Costs.** An entry from each member for each such job. The other partitions drop what they had summed of it, and do its first round after the rescue, and not beside it. Seed 1's scans took 253 to 261 s, for 251 to 260.
Small partitions have no summary, and nothing is deferred there.

## Three minutes' patience

A job that has run for three minutes scans, since its summary's holders may be liars. That held in every partition, whichever one the job was waiting for. So a slow rescue had all the others drop their sums and scan, beside their own handoffs.
Now none does while any partition lacks its quorum or its old batches. The cost is that liars among one summary's holders can hold a standard question up until another partition's rescue has ended.

In the simulator this saves bytes and no time that shows, since its scans take 18 s. At full size they take 110 to 270.

Running figures had the same three minutes, for a job that takes 110 s in calm at full size. Past them it divided for everybody. Now each round that ends earns three more.
With every opening held for 100 s (`--scenario figuring --committee 4 --trips 2000 --seed 1`), a median driver sends 4.3 MB for 17.3. Liars can then cost it three minutes a round, and not only once.

## What still stands in the way

- **The median driver waits for the rescue.** Running figures are read with their logbooks' headers, which are in every batch.
- **So does a question whose edition has many new drivers,** for their rows: the tests for ten drivers read them.
- **A job that is being opened keeps its place,** since liars may have seen its round. That is only one that the storm finds so.
- **The summary shares the links with the bulk.** Among 7 on lines of 1 Mbit/s, its pages took 100 to 150 s of a rescue of 400. In the class of top-ups, first answers came after 81 s for 129 in one run, 66 for 99 in another, and 74 for 59 in a third.
- **A withdrawal that takes effect while its batch is on its way** waits for that load.
- **A second death amid a handoff on such lines raised its alarm only after 130 s,** in seed 2. We take that to be timeouts that stretch with the lag, and did not trace it.
