# A storm on home links

The aim: of 200 nodes under load an eighth vanish, and one committee loses its quorum. That is redrawn in 10 s, receipts go on, every job ends, and each partition is whole within twice the time that its bytes need on the link, plus 30 s.

    ledgerline-lab bench storm --home-links --lose-quorum --rows 300000 --calm 40 --patience 240 --seed 1

It was run once, as a release build on 32 cores: 13 committees of 13, with 50,000 uploads an hour and one job after another. All 1,784 uploads were saved, every answer was right, no errand failed, and no node passed 295 MB.

| Seconds after the storm | Drawn | Whole | Aim |
| --- | --- | --- | --- |
| the committee that lost five | **13.0** | 32.3 | 10; 49 |
| the ten that lost one to four | 46.8 | **74 to 85** | 48 to 50 |

| Waits, s | Calm | Storm |
| --- | --- | --- |
| a receipt: median; p99 | 1.4; 2.4 | 1.9; 8.2 |
| the same without a quorum | | 2.4; 18.9 |
| the slowest median | 15 | 28 |

## Where the time went

- **47 s to the second draw.** The first muster was cut short for the one committee. The next opened 5 s after that draw, and gave a whole new grace period to nodes that had been silent through the first.
- **7 to 15 s to each partition's first entry, and 27 to 38 to whole,** where the bytes need 10. Repairs have half the weight of the jobs beside them, and nine of the ten were seated within 20 s. The rest is the tail: small convoys
  for what the old committee saved meanwhile, and single batches that a newcomer had missed.
- **The machine.** The nodes used 20 cores in the calm and 22 in the storm, the links took several more, and the load was 209. Volunteers would have 200 cores.

## What was changed

A node that missed a short muster, and has not been heard from since, has its grace period counted from that muster's opening. It still has a whole one to answer in. By the times above, that brings the second draw from 47 s to about 32.
**The storm has not been run again,** and that alone would not meet the aim.

| Not chosen | Why |
| --- | --- |
| draw for all partitions at the short muster | whoever silences t+1 members of one committee for 5 s could then unseat any slow node anywhere |
| no pause between the two musters | the first one's grace period outlasts it anyway |

The redraw's 13 s were not profiled. In the simulator it takes 7.6, but its council never waits for a leader that has gone, and the muster's two ends and the beacon each take f+1 = 11 leaders.

The nodes' logs also had 22 lines saying that a task had panicked, among 174 that their folder was gone. The benchmark deletes the folders before the nodes end, which is the likely cause. The lines' times were not kept.
