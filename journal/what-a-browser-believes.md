# What a browser believes

**The problem.** The Rust client believes only what it has replayed: it takes a certified snapshot, applies final blocks, proves
records against the histories, and finishes an answer with the planner. A page has none of that code, since the toolchain has
no wasm target. Yet it must not take a gateway's word for the committee, or its shares go to the gateway's own keys.

None of the options below but the last was built, so their costs are from reading the code.

| Option | Why not |
| --- | --- |
| replay the log in TypeScript | The whole ledger written twice, and every change to it made twice. |
| decode the snapshot, and prove records against it | It ties the page to the layout of all the state. A receipt waits for the next checkpoint, up to 4 s of the 5 s allowed. An answer is still a list of sums that only the planner can label. |
| look for the batch in a final block | Wrong. A block can carry a batch that does not count, such as the second successor of another. |
| checkpoints every second | Every node pays a pairing and a write for each, for the sake of pages. |
| **a bulletin, and testimony** | |

**What we did.** Each checkpoint also covers a *bulletin*, a summary in plain numbers and keys, which comes to 0.9 kB for each
committee of 13. One pairing check gives the page the committees. For all that is more recent or more intricate, it asks a
committee, and believes what t+1 members sign alike. That rests on nothing new: with more than t liars the shares are lost anyway,
and the log itself takes an answer on t+1 signatures.

Testimony is JSON that the page reads after checking it. So the page knows no record, batch, outcome or plan. On the day that it
was written, partitions began to split, jobs gained a queue and resharings changed their form, and the page had to learn one
field of a job request.

**What it costs.** A downloaded receipt holds members' signatures and no Merkle proof. For answers, a page trusts whichever
committee it picks, where the Rust client trusts the job's home. And any stranger can make a node finish an answer, so that is
held to one core.

**The speed.** We expected BigInt arithmetic to need a worker, or limbs by hand. It needs neither: see [the figures](earlier-runs.md#a-drivers-page).
The parcels are 1.2 MB of the 1.3, so they travel as bytes; in base64 a week would have been within a sixth of its 2 MB.

**What we got wrong.**
- A question's cost first came unsigned from the gateway. Then job requests gained a weight, by which analysts are charged, and a
  gateway could have had the page sign any. It is now testimony too.
- Uploads first had 256 trips. A member keeps a parcel for 70 s, and 5 MB do not cross a poor link in that time, so the first
  parcels would have lapsed before the last arrived, for ever. They now have 64.
- A page does not check decrees. The charter's file carries the council's present key, since those who sign a decree are the
  ones who host the page. Until they write it again, the page names honest gateways as liars, and says that it may be out of date.
