# The journal

One file for each decision: the problem, the options that were tried, their numbers, and what went wrong. Each tells of its own time, and
[docs/](../docs) of today's. [Bugs](bugs/README.md) have an index of their own.

## The protocols

- [How an attempt runs, and whom its conductor blames](attempts.md): a coordinator strikes only those who owe it something, so that honest members are never benched for good
- [The shape of a dealer's proof](proofs.md): a product's proof is folded together, and each dealer then ends its own in one note
- [Products through kings](kings.md): products go through kings; since replaced
- [Kings who deal again](kings-who-deal.md): each sender packs its pieces, so that kings need no stock
- [Values that only the crew holds](crew-only.md): 2t+1 members sum a chunk alone, and deal only its result
- [Finding the honest survivors](rescue.md): a seal finds t+1 honest senders, by a search in growing batches
- [Verdicts carry their own evidence](verdicts.md): evidence that anybody can check, or else a jury's signatures
- [Stallers](stallers.md): members who only waste time are tallied, and come last
- [Randomness made ahead of time](stock.md): the home makes its masks while no job runs
- [Masks of one-hot digits, shared by rows](one-hot-masks.md): masks are digits in radix 4, and many numbers share one
- [Masks on disk](masks-on-disk.md): masks for the median driver are made ahead, and kept on disk
- [Fewer steps, and cheaper ones](cheaper-steps.md): what a step costs in signatures and key exchanges
- [The speed of the core's arithmetic](arithmetic-speed.md): the field's kernels, in a portable build
- [One overflow check took the kernels' vectors away](kernels-and-overflow-checks.md): giving the kernels their vector instructions back

## Saving trips

- [The layout of a trip](layout.md): a trip is stored as one-hot digits, in tiers
- [What a valid row is](valid-rows.md): the driver adds advice, and the committee checks equations
- [Saving: batches, and what goes in them](saving.md): what goes in a batch
- [A trip counts once](counting-once.md): encrypted tags let any device recognise a saved trip
- [Returning drivers](returning-drivers.md): a device keeps its tags, and checks only the last upload
- [A receipt's round trips](receipt-round-trips.md): what a receipt waits for
- [Uploads that come to nothing](wasted-uploads.md): quotas count what is sent, and not only what is saved
- [Excluding uploads, and ending jobs](exclusions.md): withdrawing, revoking and giving up uploads
- [Adding cities](adding-cities.md): headers have spare places, which a resolution names
- [`saved_at`](saved-at.md): a public date, by which a job can skip old rows
- [A withdrawal and a file happen in one order, however long a device stops](withdrawals-in-order.md): an empty upload gives notice of a withdrawal, and no outcome rests on a timer
- [Testing large uploads beside the batches](testing-large-uploads.md): a large upload is tested in stretches, so that small ones go on
- [Receipts beside members that pause](receipts-beside-pauses.md): a driver asks three members for its count, so that no silent one holds it up

## Drivers' files

- [Files of trips, and synthetic ones](trip-files.md): CSV and Parquet are read alike
- [Reading apps' exports](exports.md): page and command must make the very same trips of a file
- [Real exports](real-exports.md): what real exports showed that their column names had not
- [Excel workbooks](workbooks.md): a sheet is read as any other table
- [Every column is used, or asked about](unused-columns.md): no column that could change a trip is passed over in silence
- [All of a driver's file is accounted for](accounting-for-a-file.md): only cells and arithmetic excuse anything
- [AM or PM, and statuses that no list has](twelve-hours-and-statuses.md): the driver is asked, where a list would guess
- [Asking where a file speaks against its own reading](signs-of-a-misreading.md): the file's own contents can speak against a reading
- [A trip that resembles a saved one](resembling-trips.md): a trip is new, the same work, or asked about
- [Asking only what could change a figure](fewer-questions.md): a column is passed over if its heading and every cell are harmless
- [One importer, as WebAssembly](one-importer.md): the page runs the Rust importer
- [Which files a driver's answers hold for](remembered-answers.md): answers hold for a file that continues theirs, and are suggestions for any other
- [Nothing in a driver's file is saved on a guess](nothing-on-a-guess.md): every reading starts from the file, and one gate asks

## Questions

- [The planner's passes, and standard questions](planner-passes.md): binding, checking and lowering are separate
- [A budget for planning](planning-budget.md): planning is bounded by a counter
- [Exact sums](exact-sums.md): each sum's form follows from the public number of rows
- [Finding quantiles](quantile-descent.md): a digit in each round
- [Quantiles above $100 an hour](high-quantiles.md): further tiers of digits, in place of plain bits
- [Two counts in an element](paired-counts.md): two counts share one field element
- [Keeping the rows in play between rounds](keeping-rows-in-play.md): a filter is worked out once for all rounds
- [Windows of time](windows.md): a bound on the date takes fewer gates
- [The general path](general-path.md): comparing, dividing and ranking what has no index
- [Quotients, logarithms and their quantiles](ratios.md): cheaper division, for the median driver
- [Timing comparisons and ratios](timing-comparisons.md): rows without stored columns are worked out in slices
- [Long drivers](long-drivers.md): a driver with many rows is summed in pieces
- [Pay by driver and week](sparse-rollups.md): a row for each trip, in place of one for each driver and week
- [Fixed effects whose levels stay secret](fixed-effects.md): rounded means are subtracted on shares
- [Robust standard errors](robust-errors.md): a second pass, on rounded residuals
- [What a referee asks for](what-a-referee-asks-for.md): covariances, and errors clustered by city
- [Estimating a wait on home links](estimates.md): `--explain` counts bytes and hops

## What answers give away

- [Guarding the inside of a cell](disclosure.md): the first rules against differencing; since replaced
- [Held jobs, and the sums test](held-jobs.md): only standard questions run without review
- [A prying analyst](prying-analyst.md): attacks that try to read one trip
- [Overlapping cells, and the audit](overlapping-cells.md): an approved question's cells are audited
- [Answers at once](answers-at-once.md): a question that must wait is first answered on the last edition
- [Studies](studies.md): many tables under one review, with a holdout
- [Standing studies](standing-studies.md): one signature for a year of weeks
- [Samples: studying the past](samples.md): a quarter of the drivers are counted only by samples
- [Revising a study](revisions.md): further questions on a study's own trips
- [Spending a pool by mistake](spending-a-pool-by-mistake.md): a doomed study is stopped before review
- [Figures over drivers](figures-over-drivers.md): every value that a job opens, and the test of drivers who are in two cells

## Running jobs

- [Running a job without agreeing on its progress](running-jobs.md): each member insists on a result of its own
- [Scheduling jobs, and the path of a round](scheduling.md): lanes, by a weight that the home checks
- [One scheduler, and one budget for memory](scheduler.md): jobs share one window of memory equally
- [A node's heap](memory.md): the allocator's settings
- [Carrying a job through handoffs](batons.md): partial sums pass to the next committee
- [A saturated committee](saturation.md): slow members are excused from chunks
- [One failure detector, and waits in true time](one-detector.md): one module decides that a peer is silent
- [A timeout does not cancel](timeouts-and-cancellations.md): a job outlives its command's timeout
- [Taking a shortcut only where it fits](shortcuts-that-fit.md): a shortcut names every clause of the questions that it takes
- [What ends a derived batch](what-ends-a-derived-batch.md): one match over kinds and events

## The main job's speed

- [Measuring on home links](home-links.md): benchmarks run behind capped links
- [Where a job's time goes](job-time.md): one streamed attempt a round
- [Where a job's time goes on one committee](where-the-time-goes.md): phases of a round, from the nodes' logs
- [Keeping crews through pauses and fallbacks](keeping-crews.md): why a fallback repeated a scan's earlier rounds, the median driver's reads, and slow restocking
- [Why a job left half of its link idle](filling-links-in-jobs.md): why more or larger chunks gained nothing
- [The hops of a round, and the size of a chunk](a-rounds-hops.md): counting a round's hops, and cutting them
- [The home's steps](the-homes-steps.md): what the home does while all links are idle
- [Starting from the last answer](starting-from-the-last-answer.md): a quantile's first round looks around the last answer
- [A regression's speed](regression-speed.md): reading only the columns that a fit needs
- [Reading columns late, and what a scan has left to gain](late-reads.md): the limit of a scan
- [Derived batches, and which columns pay](derived-batches.md): committees store what jobs compute again and again
- [Summaries: a median that does not read old rows](summaries.md): counts by city and cent, kept as shares
- [Never without a summary](standing-summaries.md): a summary outlasts handoffs and erasures
- [A summary that is late, or missing](summaries-on-time.md): room on the disk, jobs without a pause, the first making, and free pages
- [Running figures for the median driver](running-figures.md): each driver's rate before and after each upload
- [Slow members](slow-members.md): a member tells of its own pauses, and is left out of crews until they end
- [What a standard question waits for](the-homes-wait.md): the critical path, the home's masks, and a thin partition
- [Falling back for one chunk, on evidence](falling-back.md): a chunk falls back only on a dispute; what unnamed liars cost

## Links

- [Links](links.md): one connection each way, with quotas by standing
- [One sender for all links](one-sender.md): one queue for a node's uplink, paced by acknowledgements
- [Repairs that give way](repairs-that-give-way.md): a window for each class of work on each link
- [Windows that heed only a standing queue](standing-queues.md): jitter does not shrink those windows
- [A home's address changes](moving-addresses.md): nodes learn their own new addresses
- [Floods on a whole network](floods.md): what a node's peers and strangers can cost it
- [Lines that never idle](lines-that-never-idle.md): classes share a line by weight alone, and small top-ups have their own

## Repair

- [Topping up](topping-up.md): a resharing needs every old holder's signature, or its silence
- [Top-ups keep their own time](urgent-top-ups.md): a small one has the lane and the waits of a rescue
- [Handoffs](handoffs.md): Draw, Seat and Release
- [Seat waits for a committee that is only behind](patient-seats.md): an empty committee replaces none that can catch up
- [Convoys](convoys.md): one leader runs many repair sessions, under one entry
- [Filling the links in a repair](repair-speed.md): senders and kings go round the committee
- [Moving less in a repair](moving-less.md): no far cheaper repair keeps the promise
- [The memory of errands](memory-of-errands.md): loads are read and kept a part at a time
- [Two leaders in one handoff](two-leaders-in-one-handoff.md): a leader keeps the floor through a short silence
- [Two ways in which handoffs failed on a busy machine](handoffs-on-a-busy-machine.md): two old stalls that load brought out
- [Redrawing a committee that has lost its quorum](lost-quorums.md): t+1 alarms cut a registration short
- [Repairing at the second vacancy](lazy-repair.md): less traffic, for a higher risk of loss
- [A storm on home links](storms.md): an eighth of the nodes vanish
- [Overload slows work, and does not undo it](overload.md): signatures and blocks must outlast a busy network
- [Splitting partitions](splitting.md): fork, divide each store, and hand both halves over
- [Who gets a seat](who-gets-a-seat.md): caps on groups, and a turnout for each draw
- [Forecasting risk](forecasting.md): the model behind `ledgerline plan`
- [Checking the forecast](checking-the-forecast.md): that model against simulations
- [How much a partition may hold](safe-size.md): uploads are refused before the risk of loss passes 0.1%
- [Calm repairs](calm-repairs.md): only evidence brings the dearer protocol, and a load has one leader
- [Keeping what a handoff has moved](keeping-what-has-moved.md): carrying on after a storm makes no partition whole sooner; halfway goes by bytes
- [Answers during a rescue](answers-in-a-rescue.md): why standard questions stopped, and scans that give up their places
- [Mending a storm](mending-a-storm.md): how repairs fill the lines beside pauses, and why no queue replaced the leaders' consent

## The archive

- [Packs, and retiring the shares that they replace](packs.md): four elements a trip
- [The archive's cipher](archive-cipher.md): a keyed sponge over Poseidon
- [The key table, and how rows become ciphertext](key-table.md): keys are shares, in two generations for each object
- [The archive's fragments](archive-fragments.md): 1,024 fragments, any 256, repaired lazily
- [Fragments on nodes](fragments-on-nodes.md): the log deals slots to nodes
- [Fragments that keep up with their owners](fragments-that-keep-up.md): repair and handover follow the owners' departures
- [Retiring archived rows](retirement.md): the conditions for destroying shares
- [What the archive could lose, leak or wait for](archive-losses.md): what happens when two things go wrong
- [Reading the archive](reading-the-archive.md): restored rows are results of attempts
- [The median driver over all history](drivers-totals.md): the summary keeps each driver's totals
- [The archive's pace, and its cost over a life](archives-pace.md): it has not been shown to keep up
- [Why the archive is off by default](archive-off-by-default.md): its last known losses, and what was done about each
- [Reading fragments wherever they are](fragments-wherever-they-are.md): readers ask beyond the owners, and nothing is given up that a node has
- [Finding a driver's objects](finding-a-drivers-objects.md): a returning driver's recall reads only the objects that have its uploads

## The log

- [The council](council.md): what had to be decided around the BFT engine
- [Rotating the council](council-rotation.md): the council replaces its own members
- [An idle council](idle-council.md): fewer blocks and terms while nothing happens
- [Blocks that fit a home line](blocks-on-home-lines.md): blocks name their entries, and timeouts grow
- [Following the log](following-the-log.md): two upstreams at once
- [What the log's state holds](ledger-state.md): what grows is kept in histories
- [Who keeps old questions](volumes.md): committees take turns
- [A lost record costs one batch at most](lost-records.md): a committee amends its history
- [Founding on separate machines, and changing who takes part](founding-and-membership.md): each founder completes the charter
- [One number for the rules](upgrades.md): the log changes its rules at one position
- [Changing programs with nobody at the keyboard](live-switch.md): nodes change programs by themselves
- [Rules 4, and upgrades under load](rules-4.md): each change is a named feature

## Disks

- [The store](store.md): batches are durable before the log takes them
- [A read that fails says nothing about its file](failed-reads.md): absent, damaged and unavailable are three things
- [The log's files under faults that strike every node](log-files.md): a node never deletes what it could not read
- [Two folders that a node has signed in](second-folder.md): a node runs beside an empty data folder, and merges what a mount brings back

## Pages and commands

- [What a browser believes](what-a-browser-believes.md): a bulletin, and testimony
- [What a browser keeps for a driver](a-browsers-store.md): a key is on disk before it is used
- [Invitations](invitations.md): where the enrolment key is kept
- [What the driver's page gives back](something-in-return.md): a driver's pay beside their city's, without naming the city
- [Finishing a job on the pages](finishing-on-the-pages.md): where each kind of user got stuck
- [Answers in spreadsheets](answers-in-spreadsheets.md): decimals in CSV, and exact fractions in JSON
- [Commands that are given again](giving-commands-again.md): what a second try should do
- [Local networks](local-networks.md): many networks on one machine, with no supervisor

## The code and its tests

- [The field's words, in place of our own](words.md): twelve words were renamed. **Older entries keep the old ones**
- [Seven crates for a node, and the circles that are left](crates-of-a-node.md): the compiler keeps their order
- [Whole nodes in the simulator](whole-nodes.md): the C library's clock and randomness are replaced
- [One checker, and disks whose calls fail](one-checker.md): two checkers became one
- [Each attack test goes red without its defence](attacks.md): a test counts once its attack has been seen to succeed
- [Fuzzing the committee](fuzzing.md): no message may cause a panic, or an unbounded queue
- [Testing privacy](testing-privacy.md): t members' views are compared for two inputs
- [CI side by side](ci-time.md): one build, and the suites at once
- [CI that failed by chance](chance-failures.md): their causes, since nothing is retried

## Reviews and checks

- [A hostile review of the protocol core](review-of-the-core.md)
- [A hostile review of jobs](review-of-jobs.md)
- [A hostile review of kings, batons, splitting and convoys](review-of-kings.md)
- [A hostile review of stripes, pieces, volumes, cities and pouches](review-of-stripes.md)
- [A review of questions, pages and exhibits](review-of-questions.md)
- [A hostile review of packs and `saved_at`](review-of-packs.md)
- [A hostile review of the archive](review-of-the-archive.md)
- [A reading of the late rules](review-of-overload-and-slots.md)
- [Attacking crews that open masks alone](attacking-crews.md)
- [Attacking studies and small cities](attacking-studies.md)
- [The last attacks on the second release](last-attacks.md)
- [Checking the promises after kings](checking-after-kings.md)
- [Checking summaries, interim answers and the floor](checking-summaries.md)
- [Checking the archive](checking-the-archive.md)
- [Bugs that the checker found](bugs-found-by-faults.md)
- [Long runs of the simulator](simulation.md)
- [The long checks of the first release](earlier-checks.md)
- [The long checks of the second release](long-checks.md)
- [The long checks of the third release](third-checks.md)
- [The checks of the fourth release](fourth-checks.md): what failed and why, a second reading of changed tests, and the promises that got weaker
- [Ideas for what was said to have no fix](ideas-for-the-impossible.md)
- [Changes before the first release](changes-before-the-first-release.md)
- [Promises that had become weaker, and pages that disagreed](weaker-promises.md): each promise that had become weaker, and whether it is restored, a cost or an open bug
- [Giving the checks back their strength](stricter-checks.md): which loosened tests were restored, and what they then showed

## Measurements

- [The reference, measured](reference-runs.md)
- [Full size, a second time](full-size-second-run.md)
- [Full size, on home links](full-size-on-home-links.md)
- [The third run at full size](full-size.md)
- [The first runs on separate machines](separate-machines.md)
- [Earlier figures](earlier-figures.md)
- [Earlier runs](earlier-runs.md)
- [What the first release's fixes cost](what-the-first-fixes-cost.md)
- [What surviving bad disks cost](cost-of-surviving-bad-disks.md)
- [One machine, made hard](hard-bench.md): one committee of 22 beside slow members and in storms, with each wait beside its limit
- [Full size, a third time](full-size-third-run.md): nothing lost, every target missed, and why the storm did not end
- [What the fixes cost in plain use](timing-the-fixes.md): plain use against the fourth release, after the fixes of losses and files
