# Full size, a second time

**Nothing was lost in the storm: a closing scan counted all 39,501,669 trips that had a receipt. All 53 checked answers were right, and no honest node was named.**
But that count came only after we had cancelled the storm's scans and freed the links. On home links one slow rescue held up every scan, top-ups stalled again, and 42 nodes passed 1 GB.
Every target for speed was missed, and no wait was clearly shorter than in the first run.

## The question

**On this release's code, does the network get through the storm with nothing lost, and what are the waits under uploads and churn?**

[The first run on home links](full-size-on-home-links.md) ended 14 minutes into its storm, with jobs stalled, 26 of 32 partitions moving and no closing count. Its builds were from before the mends that it prompted.
One machine of 32 cores holds one committee of this size. It has neither the disk for 32 (1.7 TB, and twice that while they move) nor the cores to keep 800 links busy.

The smallest cluster that answers it has all 800 nodes and all 40 million trips, since a storm's length goes by a partition's size and a job's wait by the slowest of 32.

- **Cores.** The first run's 500 were 41 to 56% busy over a job and two thirds busy while loading. With many fewer, the processor would be the limit.
- **Machines.** Each has 22 GB of disk. A seat takes 2.5 GB, a storm gives most nodes a second one, and derived data needs 5.5 GB free. So a machine holds three nodes, or four at a pinch.
  That makes 200 machines of 2 cores with three nodes, and 50 of 3 cores with four: 550 cores, and one machine for the clients.

## The set-up

One run, of `c236dca5`. 800 nodes sat in 32 committees of 22, with a council of 31. They were loaded with 38,842,205 trips in 512 cities: ten partitions were up to 18% short when the time for loading ran out.

- **The summary and the running figures were made by a stand-in build** of `08c48623`, which [opens the made-up trips](full-size-on-home-links.patch) to count them, on links with no caps. All nodes were then restarted on the real build, and every figure below is of that.
- **Links.** Each node had its own, of 50 Mbit/s each way with a queue of 100 ms, and packets of up to 9,000 bytes. TCP saw round trips of about 66 ms.
- **Cores.** Over a job the machines were 44 to 55% busy, tunnels included. The hosts stole 3 to 6% of the median machine's time, and 32 to 76% of the worst's. **The typical committee had a member that lost 23 to 41% of its time.**
  That is worse than in the first run, so the two do not show what the mends between them gain or cost.
- **Load.** 50,000 new drivers an hour. 28 nodes were killed, wiped and replaced at once, and then 5% an hour at random, which came to 20 in the 16 minutes before the storm. So 7 to 13 partitions were moving. Editions lasted a second.
- **Liars.** Four. The three that changed values were named within two minutes, and the fourth stalled to the end.
- **The restart emptied every stock of masks,** and under this load none was half full again by the storm.

## The targets

Of so few samples the p95 is the worst. All are given, in seconds. The first column is the four minutes after the restart, beside its scrub. In the second, jobs took turns with pauses of 15 s on average, and in the third of 2 or 3.

| Under uploads and churn | After the restart | Spaced | Dense | First run | Target | |
| --- | --- | --- | --- | --- | --- | --- |
| median by city | 16.9, 45.3 | 17.1, 18.3, 19.5 | 14.1, 17.0, 17.6, 36.9 | 10.6, 11.5 | 10 | **missed** |
| the median driver | | | 110 | 115 | 25 | **missed** |
| windowed median | | | 271 | 191, 300 | 48 | **missed** |
| regression | 7.9, **116** | 6.4, 18.9, 22.6 | 6.8, 10.8, 16.1, 19.2 | 5.5 to 17.1 | 4 | **missed** |
| a receipt: median; p99 | 1.5; 7.9 | 1.9; 7.9, over both | | 1.7; 5.4 | p99 2.5 | **missed** |
| a node's peak memory, MB: median; worst | | 602; 922, over all three | | 479; 821 | 1,000 | met |

The receipts are 3,215 and 10,711. Each median but the one of 45 s started from the last answer, and took one round.

### The storm

With 13 handoffs under way, 15 each of those four jobs were asked at once. Half a minute later 100 nodes were killed, wiped and replaced. Uploads and churn went on. Minutes count from the kill.

**After 20 minutes we cancelled the 30 jobs that were left. After 23 we stopped uploads and churn, and took away the caps and the delay,** since the closing count would otherwise have waited some 25 minutes more for one rescue. So nothing later is a time on home links.

| | Seen | Target | |
| --- | --- | --- | --- |
| standard answers resume | answers came 13 and 136 s after the kill, and steadily from 257 s. A regression asked just after the kill waited 676 s, behind the burst. **The next question was not answered in the 11 minutes left on home links** | 2 minutes | **missed** |
| all 60 jobs done | the 30 medians and regressions, after 10.2 minutes. None of the 30 scans after 20 | 20 minutes | **missed** |
| every partition whole | 30 of 32 were moving after one minute, and 31 after 20. No handoff ended until the jobs were cancelled | 40 minutes | not seen; **all but surely missed** |
| a receipt, of 19,051 | median 4.1 s, p99 26.6, worst 68. None failed | p99 10 s | **missed** |
| a node's peak memory | median 704 MB. **42 nodes passed 1 GB, and the worst held 1,413 MB** | 1 GB | **missed** |
| wrong answers; honest nodes named | none | none | met |
| trips lost | none. After 30 minutes, with no caps, a scan of the stored shares and a total from the summary each had all 39,501,669 trips and all their base pay. 16 partitions were then still moving | none | met |

- **One committee lost its quorum, and every scan waited for it.** Six members were dead and two had been named. Its heirs were seated after 35 s, as the design has it, with about 165 large batches still to come.
  **The rescue moved four of those a minute,** where a handoff beside jobs had moved up to 20. It was no faster once the jobs were cancelled, and moved about 20 a minute with no caps or delay. One member led all of it. We did not find why.
  The summary's jobs ran beside it at first. But those asked from the 12th minute on waited until it was over, and we do not know what had changed. One such median had summed its first round, but was still open when the run ended.
- **Top-ups still stall.** In a partition with 16 or 17 members left, twice no session was logged for minutes: 256 and 325 s. Each gap ended when the same leader's session came to nothing. Full holders fell to three, and its handoff got no batch in 22 minutes.
  After its seventh member had gone, some batch had fewer than 15 holders, and `status` raised its alarm. Two minutes later, with no caps, that had cleared.
- **Memory grew where members lacked batches.** All but two of the nodes over 1 GB sat in that partition, the rescued one, or the one with the staller. Each had one seat. We did not trace what they held.
- **The storm undid 10 of the 13 handoffs under way.** Their incoming committees had lost members and were drawn again, some after a quarter of an hour's work. None of those from the first departures had ended in 37 minutes.
- **The log had the dead absent after 37 s, and the draws made after 50.** Up to 21 newcomers at a time were absent too, though alive. None of them had a seat.

## Where the time goes

These are single jobs from before the storm, by `bench phases`. The limits are [the first run's](full-size-on-home-links.md#where-the-time-goes). The shares of time are of the first 90% of the partitions' members in each phase, and after a semicolon of the home's.

| | Wait, s | Limit, s | Computing, % | Disk, % | Sending, % | Waiting for: fellows | the tree | the log | the home |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median by city, the best | 14.1 | 3 | 6; 13 | 1; 1 | 5; 13 | 19; 23 | 2; 42 | 2; 8 | 65 |
| the worst | 36.9 | 3 | 3; 5 | 0; 0 | 3; 4 | 7; 15 | 2; 73 | 1; 3 | 84 |
| regression, the best | 6.4 | 2.3 | 3; 7 | 0; 0 | 2; 5 | 16; 25 | 1; 38 | 8; 24 | 69 |
| the worst | 22.6 | 2.3 | 1; 2 | 0; 0 | 0; 1 | 3; 9 | 0; 84 | 1; 4 | 95 |
| the median driver | 110 | 9 | 12; 18 | 8; 12 | 4; 10 | 18; 5 | 3; 53 | 0; 2 | 54 |
| windowed median | 271 | 27 | 10; 10 | 6; 6 | 17; 19 | 10; 4 | 2; 59 | 1; 2 | 53 |

The next table has the seconds at which half, 90% and the last of about 665 nodes had summed, and at which half of the home had ended its phases.

| | Round | Partitions have summed | The home has the totals | It has concluded |
| --- | --- | --- | --- | --- |
| median by city, the best | 1 | 3.9, 5.6, 7.7 | 7.3 | 12.2 |
| the worst | 1 | 4.6, 6.3, **22.7** | 27.6 | 34.7 |
| regression, the best | 1 | 1.6, 2.1, 2.8 | 3.1 | 5.1 |
| the worst | 1 | 1.0, 1.4, **18.9** | 18.9 | 21.5 |
| the median driver | 1 | 18, 24, **44** | 45 | 49 |
| | 2 | 63, 68, 75 | 74 | 76 |
| | 3 | 90, 96, 104 | 106 | 108 |
| windowed median | 1 | 52, 69, **98** | 92 | 113 |
| | 2 | 137, 153, **185** | 182 | 187 |
| | 3 | 218, 230, **262** | 262 | 269 |

- **One partition was the last in 10 of the 14 spaced and dense medians and regressions.** It was being handed over, and had 17 or 18 members left. Its sums took up to 18 s, where the typical partition's took 1 for a regression and 3 to 4 for a median.
- **Even without that tail the targets are missed.** The home takes 2 s from the totals to a regression, and 5 to 7 to a median, mostly waiting for its own members.
- **Nearly every partition fell back in a scan's first round:** 30 of 32 for the median driver and 31 for the windowed median, where the first run's last build had 15 to 17. The typical one took 17, 13 and 13 s for the first, and 51, 24 and 31 s for the second.
  This build had a fault, mended in `245929ef`: a roll call's wait for a missing crew member could pass from one coordinator to the next, for up to about 30 s a chunk. It may have lengthened rounds or added fall-backs.
  The slowest sent 160 to 260 MB a member in a round, and the typical 80 to 130.
- **The regression of 116 s waited for top-ups,** in a partition that lacked no member and was not moving. Its full holders stood at 11 to 13 for nearly two minutes. One member led every session meanwhile, and each mended one to four batches.
  That member had lacked a batch for minutes before, even while the network was idle. We guess that it kept the floor and mended only what it lacked itself.

## What went wrong

- **We began without `nft` on the machines,** and lost three minutes. The scripts had been rehearsed only for the first run.
- **Loading took 30 minutes and was cut short.** The slowest partitions took trips at three fifths of the pace of the fastest, and their loaders had cores to spare.
- **We first took the empty committee for a failure of the new rule for Seat.** We had counted the dead, and forgotten the two named liars.
- Three or four nodes to a machine was enough: no disk had less than 6 GB free.

## Not measured

Any commit after `c236dca5`. The real build's first summary. Retired rows and archived trips. An epoch's handoff. A job of 10^9 products. Jobs as sparse as 300 a day, or with full stocks of masks. Machines whose cores are their own.
The end of the storm on home links. Any figure a second time.

## The commands

They are [the first run's](full-size-on-home-links.md#the-commands), with 250 hosts that have iproute2 and nftables, and `--at-once 600` for loading. The jobs were:

    ledgerline-lab bench apart ask $H --phase spaced --jobs 6 --pause 15 --only median,regression
    ledgerline-lab bench apart ask $H --phase churn --jobs 6 --pause 2 --only driver-median,median,regression,windowed-median,median,regression
    ledgerline-lab bench apart ask $H --phase churn --jobs 5 --pause 3 --only median,regression,median,regression,totals
    ledgerline-lab bench apart ask $H --phase storm --jobs 60 --burst --only median,regression,driver-median,windowed-median --timeout 45m
    ledgerline-lab bench apart ask $H --phase probe --jobs 200 --pause 10 --only regression,median --timeout 20m
    ledgerline --network $H jobs --open; ledgerline --network $H cancel $JOB                # after 20 minutes
    ledgerline-lab bench apart ask $H --phase end --jobs 1 --only totals
    ledgerline --network $H query 'SELECT month(started_at), count(*), sum(base_pay_cents) FROM trips GROUP BY month(started_at)'
    ledgerline-lab bench apart report trial RECORDS...
