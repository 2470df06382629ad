# Bugs that the checker found

The checker is in `checks/`, and its runs are in [reliability.md](earlier-checks.md). None of these lost data or gave a
wrong answer.

| Fault | What happened | Cause | State |
| --- | --- | --- | --- |
| t+1 members down, or the council's quorum | `load` gave up with "Is the network up?", while `query` said which partition was short. | Only jobs asked the client for the holdup. | Fixed: `load` and `contribute` ask too. |
| a flipped bit or a missing file in a council member's folder | The whole node stopped, at every start, though a wiped folder recovered. Its committee was a member short for good. | Commonware returns an error or panics on a damaged archive, and the node ended when its council seat did. | Fixed: the node stays up, and takes its seat again. For the panic, see the next table. |
| a full disk at a council member | The whole node stopped with a panic. It worked again once it had room and was restarted. | Commonware's voter panics when it cannot write its journal. | Fixed: [the engine is stopped first](council.md#a-full-disk-and-a-taken-port). |
| t+1 full disks in a committee | Uploads were refused, with the reason. But in two cases of three a job waited until there was room, and said only that it was being worked on. | Not found. In both cases a council member with a full disk had stopped. The client asks members only whether they answer. | Not seen again in two strikes on 3a249b1, where both jobs finished. |
| council members restarted while other programs wrote heavily to the same disk | The log stood still for 162 s, with nothing in the nodes' logs, and then went on. | Commonware's runtime calls `syncfs` on the whole filesystem before it listens. | Changed: the runtime [no longer flushes the whole disk](council-rotation.md). Not seen since. |
| the same, at a load of 500 | A partition stayed at 12 of 13 holders for over 180 s. A restarted council member took 195 s to rejoin, and began to top up only 3 s after that. | Probably the same `syncfs`, though that was not seen this time. The node seems to do no other work until its council seat runs. | Not seen since that change, at loads of up to about 200. |
| two of a home's four members restarted | A job of 12 rounds sat 94 s in one round, with every node up and idle. A round otherwise took 0.2 to 0.8 s. | A restarted member works through the job from its start, and waited for its turn to conduct in every task. | Changed: a member that is behind conducts at once. This was slow and no violation, so no check holds it. |

## Found with liars

| Fault | What happened | Cause | State |
| --- | --- | --- | --- |
| a member is named and comes back honest, and then another lies | Nothing was saved again, with three of four members honest. | A named node was left out for good. | Fixed: [it follows](verdicts.md). |
| a named liar, with only 2t honest members up | After that fix, attempts failed and began again as fast as the CPU allowed (in the simulator). | A spoilt attempt was retried at once. | Fixed: pauses grow once each liar has had its chance. |
| t stallers, or members that withhold from some | Jobs took minutes. | See [stallers](stallers.md). | Fixed for the lab's liars. |
| a staller, and a stream of uploads given only to it and t+1 honest members | Four honest uploads took about 130 s, and 13 s after the fix, on a less busy machine. By our reading it could have gone on for ever; the test did not show that. | The oldest straggler went first, and each new one came with no doubts against it. | Fixed where liars earn strikes. Against those who do not, holders are drawn by lot, and many drivers can lengthen the odds. Passing parcels on to those who lack them would close it. |

The check of naming first excused a liar that lost its seat, and one run with epochs passed with nobody named. It excuses none now.

## Found by the repeat on 3a249b1

Each is a panic in a task of the BFT library. The node catches it, stays up as an ordinary member and tries its seat again, so
no client noticed. They break "nothing panics" all the same, and the check was left as it is.

| Fault | Where it panics | State |
| --- | --- | --- |
| `rot-council` | opening a damaged cache (`marshal/core/cache.rs:360`), or a damaged journal of votes (`voter/actor.rs:1081`) | Fixed in abb72e2, which opens those files before the engine does. The three runs that had failed then passed, with the same seeds. dbcaa11 also reads the votes to their end first. A seed does not fix which files exist to be damaged, and damage that only shows later could still panic. |
| a full disk at a council member | appending a vote (`voter/actor.rs:328`), and once opening a cache at the retry | [Fixed](council.md#a-full-disk-and-a-taken-port). The check passed with seed 1. |
| the liar `twin`, on a council member | binding the council's port (`listener.rs:219`). The log is that of the liar's node, and the two copies presumably wanted one port. An honest node whose port is taken at that moment would panic likewise. | Fixed likewise, and held by a unit test. |

## Found by the test of twenty epochs, and two loose ends

| Fault | What happened | Cause | State |
| --- | --- | --- | --- |
| epochs of 3 s on a busy machine | `local leave` waited for 180 s. Once the harness kept logs, it came again in 2 runs of 12: all shares had been handed over, the council went through some 50 terms, and the epoch stood still. | A term ended between a muster's close and its beacon round. The fallback was every 16th round after that one, but a term's rounds count from 1 again, and these terms had 10. For 6 or 7 named rounds in 16, the fallback never came, so no draw was ever made again. | Fixed: the log names a fresh round, two ahead, when the old one is long past. Terms of minutes only delayed a draw; a ledger test now holds the rule. |
| a batch that Seat overtakes | "The log refused a batch", for its signatures, twice in three soaks. | The signatures were checked against the new committee before the batch's tenure was looked at. Nothing was lost: drivers deal again. Found by reading; the ledger test gives that very rejection under the old rule. | Fixed: it is late, like any batch that has lost its place. |
| a clock 3 s fast | The node never counted as caught up, so it answered no muster and signed nothing. | A block was fresh if it was under 3 s old by the node's own clock. | Fixed, up to a minute: a lateness that stays the same for 10 s, while the node asks everybody for more, is put down to the clock (`client/src/clock.rs`). The price is that liars who hold all of a node's links can keep it up to a minute behind, where it was 3 s. |

## Found with the newer liars

| Fault | What happened | Cause | State |
| --- | --- | --- | --- |
| `usurper`, on a busy machine | A job was refused for want of holders, with every node up. | Each batch lacked a different member, and the client counted only those who held all. | Fixed: it counts batch by batch. |
| `shirker` | A job waited over 180 s, with two members of four holding everything. | Only a member that lacks batches led errands, and both who lacked were shirkers, so neither ever sent a plan. That is one liar too many: the checker had placed them by the sitting committees, and an incoming one with both took its seat 4 s later. | Fixed all the same: holders now [lead for those who do not](topping-up.md#leaders-who-get-nowhere). `the_holders_top_up_members_who_shirk_their_own_errands` waited 180 s before. |
| found by reading the above | One liar could hold the floor, and have the honest wait 180 s before each convoy. | Any call from a leader counted as progress, and nobody remembered it. | Fixed, with a unit test. |
| `staller` | One job in five to one in two took 10 to 38 s, where the rest took 1 to 6. | An honest member abstained in silence, was struck for it, and so ranked below the stallers. | Fixed: see [stallers](stallers.md#the-slow-job-that-came-late). |
| a storm at full size | 60 refusals, most of which said that no member of partition 0 was left. It had 10. | Each of 60 clients on one machine dialled all 800 nodes at once, gave them 2 s, and named the first partition that seemed short. Another really was. A busy client could so have cancelled a sound job at its `--timeout`. This is our reading of the logs; the test has slow members. | Fixed: it probes the partition that the log finds short, or four at a time, for 5 s. |

## Found by running every part again

| Fault | What happened | State |
| --- | --- | --- |
| `rot-council`, n = 13 | The BFT library panicked a second after the start, on a block of its archive with a flipped bit. The node lived. | Fixed: every archived value is read before the engine starts. |
| any that gets a job cancelled | `jobs` listed it without its version. Nothing had looked at that list before. | Fixed. |
| none: a wide question | A regression with a squared distance and clustered errors was admitted, and then refused as too large. | Fixed: such columns work, and longer ones are refused before admission. |
| `history` | Two medians in 768 cells took over 180 s, queue included. Its rounds took 3 to 17 s, and three handoffs cost some 20 s each. | **Open.** The check was left as it is. |

## Tests that were changed after a failure

When a fault test fails, the system is fixed and the test stays. A test that is itself wrong gets a replacement as strict.
Somebody who wrote neither the tests nor the code reviewed these changes, by reading them.

| The change | Was the test wrong? | Is it as strict? |
| --- | --- | --- |
| **Reasons** were wanted in the JSON lines, and then on stderr, where they must name the cause. | For contributions, yes: a late one may still be saved, so an `error` line would mislead. For jobs, no. | It was not: jobs no longer had to give a reason in JSON. **Restored**; they now need both. |
| The wait for a reason went from 2 s to 4 s. | No. The 2 s form wanted *some* reason, and got it. Only the new demand that it name the *cause* needs longer, as a client calls a log stopped after 3 s. | It was not: a client that gave up after 2 s without a word would have passed. **Restored**: commands of 2 s and of 4 s now run side by side. The same change stopped wanting reasons while epochs turn, rightly, since others may be seated and the job merely be running. |
| **Rot** became two faults, and `rot-council`, which failed, was kept out of `make test`. | No. The system was. | The split is stricter, since the council's files were hit only by chance. Leaving one out was not. **Restored** to every soak. |
| **Quantiles** were capped at 8 a query, after the 94 s wait. | No. It had found a real slowness. | No, and the cap also reached the calm questions. **Restored**: the cap and its option are gone, and the soak's analysts draw as they first did. |
| The vandals' **memory limit** (`hostile/live.rs`), first 4 MB a member, then 3 MB plus their largest burst, and now also read each millisecond. | Yes: it charged the members for what the simulated network held. | The last step only adds an assertion, and the slices change no event's order. Each copy in flight is its own allocation, so none is allowed for twice. Against the first form it is stricter but for one gap: a spike within a millisecond, in a run whose burst is over 1 MB a member. Kept. |
| `the_data_is_rescued_from_t_plus_one_disks` wants a rescue in *some* member's log. | Unknown: the form that failed was never committed. Demanding it of a given member would be wrong, since only an errand's leader logs it, and one errand can serve both wiped members. | It cannot be compared, but it is sound. The log line may be of a failed errand; the proof is the exact answer after a third member is killed, which needs both repaired disks. `--grace 1h` was added so that replacement cannot stand in for repair. Kept. |
| The forecast's test of **lurking colluders** was renamed (`seats.rs`). | No: the ledger's rule changed under it. | Yes. Its scenario, dice and bounds are the same, on the old rule, and a new test holds the new rule. |
| With council rotation, tests of handoffs and rescue pass `--shares-only` and `--no-council`. | No: `leave` and `add` changed their meaning. | Yes. The flags give the old meaning, and no limit moved. The test that replaces everybody is stricter, as it now wipes the council too. |
| Snapshots are now signed with the council's key, and the tests of **endorsements** changed with them. | No: the design changed. | Yes. A missing, foreign or altered endorsement is still refused. The ledger's test uses a stand-in signature; `log.rs` uses the real one. |
| A test of **stragglers** expects 1 in place of 3 (`intake/choice.rs`). | Yes: its helper returns an upload's index, and 3 was that upload's driver. | Yes. It is the same upload. |
| The **naming** of liars, which their own author added (d981367) and then changed (0141954). | Yes: it excused a liar that had lost its seat. | The change is stricter. The addition had loosened "nobody is ever named" further than it had to: a verdict from *before* a node lied would pass, and so would a strike that found nobody to corrupt. **Both now fail.** |
| The set-up of the two tests in `network/verdicts.rs` (362fc92, 29bd876). | No: the code that makes evidence and keys changed. | Yes. No assertion went, and several came. The evidence must now be an honest member's find. Keeping a member away only puts the liar in the simulated crew, before the network under test is involved. |
| The **equivocator** on the council had to propose two blocks three times in one council, and now does so once in each of three (682a007). | Yes. Members who have seen both faces shut it out, so the test demanded that an attack go on working. | Yes. There are as many rival proposals, and the survivors must agree three times, not once. The checker's `corrupt-equivocator` keeps one lying for longer. |
| The unit test of **marks** (4025846); the simulator's audit and forger, for **kings**. | No: a unit changed, and steps were added. | Yes. Every mark is a quarter of what it was, and no assertion moved. Old seeds draw what they drew, and never reach the new case. |
| The checker's **quantiles**, changed by the query planner's author: 0.000001 became 0.010001, and one too near its end is withheld. | No: the promise narrowed, for privacy. | Yes. The draws are the same, and the reference demands the new rule exactly, from both sides. |
| The checker's **`grow`** wanted a split of 203 nodes, and failed. It now leaves named nodes out of the count. | Yes. Four were named, so a draw had 199 candidates, which carry no more partitions. | Yes, and it waits no longer. Somebody who did not write the change confirmed both. |
| A **restarted member's** job (`jobs.rs`) was split into two tests before its first commit, and then the council was kept out of one (d389f36). | The first form cannot be seen. The second was wrong: it paused one of a council of four while another restarted, which is two faults where one is allowed. | Yes. Each still needs the restarted member for its quorum, and wants the exact answer. The one about batons restarts until a member is handed everything, so it shows that this can happen, not that it always does. |
| The ledger's test of **a round that is never revealed** wants round 22 in place of 19 (02cd14f). | No: the rule changed, to fix a real hang. | Yes, and a new test covers 39 places at which a term can end. |
| The **forecast** may now be up to 2, 4 and 3 times its simulation, for quorums, losses and the council, where it was 1.1, 1.6 and 1.3. The bound on lurking colluders went. | In part: the old simulation shared the model's assumptions, and the new one does not. | **No, on one side.** A forecast may overstate a risk by more. It may understate one by no more than before. It is no fault test, and was kept. |
| The bar for **clustered errors** in `against_duckdb` went from 10^-6 to 10^-5, after one was off by 1.07 × 10^-6. | It asked for more than the five digits that the documents had promised before the failure. | **No**, by a factor of ten, though it now matches the promise. The checker holds robust errors to the same 10^-5. |
| The **pages' soak** now kills a member of the driver's own committee; the test of **uniformity** looks for the bits' squares where kings state them. | The soak was: its kills could land after the upload. The other's protocol changed. | Yes. The soak only gained demands. The squares are still held to be uniform, and so are the kings' other sums. |

The checker's own later changes were read by somebody else again:

| The change | Is it as strict? |
| --- | --- |
| The restored **wait for a reason** | Yes. After 2 s a job must give a reason in JSON, as at first. A contribution need only say something then, which is all that the first form asked of it; its cause is demanded after 4 s. |
| The restored check of **naming** | For verdicts, yes. But an honest node's *catch* of another passed even if it came before the lie, and all checks of catches would have passed unseen had that line of the log been reworded. **Both now fail.** |
| While epochs turn, the t **liars are placed** in one committee, where they were scattered over all. | Yes. There are as many, they are all where the bound is tight, and the next draw scatters them anyway. |
| The check of **exhibits** | It replaced nothing, but held less than it said. It ran with the nodes up and the client's keys at hand, never compared the question, and changed one bit of a file that is mostly signatures. **All three are mended.** |

These were each read by somebody who had not made the change:

| The change | Was the test wrong? | Is it as strict? |
| --- | --- | --- |
| **Placing liars** counts incoming committees, and without epochs first waits up to 30 s for the draw that replaces the named. | Yes, twice: it put t+1 liars in one committee, by a draw just before the strike and by one just after. The shirkers' failure was fixed in the system first, and passed unchanged. | Yes. The liars, demands and limits are the same, and crashes are placed as harshly as before. |
| A **`bad-parcel`** liar may also be named for a wrong transfer or product. | Yes. It deals made-up values before it spoils a parcel. When its victim was a liar too, the others went on and found the values wrong. | Yes: that passes only if an honest node caught its parcel as well. |
| That catch must come **after the strike began**. | Yes: one from an earlier strike would do. | Stricter. |
| An **`equivocator`** may be named as two-faced. | Yes. That was meant already, but counted only after a catch that could not come, so a true verdict broke **innocence**. | Yes. It may be named for nothing else, and not before it lies. |
| The part **`queue`** had its crowd slowed after it failed. | No. | It was not, so the first form is back. |
| The pages' soak has [other times for four trips](bugs/Q5-pages-soak-cannot-end.md). | Yes. | Yes. No assertion or limit changed. |
| **`pull-the-plug`** goes on when holders are short beforehand. | In part. The planted early receipt kept them short, so the run failed before it could show why. | Yes. The violation stays, and more demands follow. |
| The reference allows for **makeweights**. | No: the promise narrowed, for privacy. | It excuses a little more than the rule can withhold, but only in cells with too few drivers clear of the question's constants. |
| The tests of liars, laggards and lots share their set-up; those of the log name its volumes; the rehearsal cuts chunks as nodes do; the planted short version has moved with its code. | No: the code moved. | Yes. No assertion, limit or seed changed. |
| The test that a **long driver** gets a job refused now wants the exact answer. | No: that refusal is gone. | Yes, and new tests cut drivers into pieces across restarts and handoffs. |

The test of 50 elements a handoff failed at 50.3. Its limit stayed, and the system changed: stock is no longer made during a
handoff. No other loosening was found in the history of the tests since topping up was added. Changes made before a test's
first commit cannot be seen there.

## Why it is built this way

- **A record, judged afterwards,** and no assertions during the run. A contribution whose client died may or may not be in a
  version, and only sending it again tells which. The same record can be doctored, to show that the judge can fail.
- **`holders` is not believed.** Just after a wipe, `status` may still list the node. So the soak then kills t others, and
  demands a job that cannot finish without the repaired shares.
- **A decoy city.** Every node holds the charter's list of cities, so finding a city's name proves nothing. Finding it more
  often than that of a city without trips does.
