# The journal

One file for each decision: the problem, the options that were tried, their numbers, and what went wrong. Each tells of its own time, and
[docs/](../docs) of today's. [Bugs](bugs/README.md) have an index of their own.

- [A budget for planning](planning-budget.md)
- [A home's address changes](moving-addresses.md)
- [A hostile review of jobs](review-of-jobs.md)
- [A hostile review of kings, batons, splitting and convoys](review-of-kings.md)
- [A hostile review of packs and `saved_at`](review-of-packs.md)
- [A reading of the late rules](review-of-overload-and-slots.md): a stall of common editions, a weakened test, and two leads on slots
- [A hostile review of stripes, pieces, volumes, cities and pouches](review-of-stripes.md)
- [A hostile review of the archive](review-of-the-archive.md)
- [Checking the archive: an independent record, and two ways to lose it](checking-the-archive.md)
- [A hostile review of the protocol core](review-of-the-core.md)
- [A lost record costs one batch at most](lost-records.md)
- [A node's heap](memory.md)
- [A prying analyst](prying-analyst.md)
- [A read that fails says nothing about its file](failed-reads.md)
- [A receipt's round trips](receipt-round-trips.md)
- [A regression's speed](regression-speed.md)
- [A review of questions, pages and exhibits](review-of-questions.md)
- [A saturated committee](saturation.md)
- [A storm on home links](storms.md)
- [Overload slows work, and does not undo it](overload.md)
- [A timeout does not cancel](timeouts-and-cancellations.md)
- [A trip counts once](counting-once.md)
- [A trip that resembles a saved one](resembling-trips.md)
- [AM or PM, and statuses that no list has](twelve-hours-and-statuses.md)
- [Adding cities](adding-cities.md)
- [All of a driver's file is accounted for](accounting-for-a-file.md)
- [An idle council](idle-council.md)
- [Answers at once](answers-at-once.md)
- [Answers in spreadsheets](answers-in-spreadsheets.md)
- [Asking only what could change a figure](fewer-questions.md)
- [Asking where a file speaks against its own reading](signs-of-a-misreading.md)
- [Attacking crews that open masks alone](attacking-crews.md)
- [Attacking studies and small cities](attacking-studies.md)
- [Blocks that fit a home line](blocks-on-home-lines.md)
- [Bugs that the checker found](bugs-found-by-faults.md)
- [CI side by side](ci-time.md)
- [CI that failed by chance](chance-failures.md)
- [Carrying a job through handoffs](batons.md)
- [Changes before the first release](changes-before-the-first-release.md)
- [Changing programs with nobody at the keyboard](live-switch.md)
- [Checking summaries, interim answers and the floor](checking-summaries.md)
- [Checking the promises after kings](checking-after-kings.md)
- [Commands that are given again](giving-commands-again.md)
- [Convoys](convoys.md)
- [Derived batches, and which columns pay](derived-batches.md)
- [Each attack test goes red without its defence](attacks.md)
- [Earlier runs](earlier-runs.md)
- [Earlier figures](earlier-figures.md)
- [Where a job's time goes on one committee](where-the-time-goes.md)
- [Estimating a wait on home links](estimates.md)
- [Every column is used, or asked about](unused-columns.md)
- [Exact sums](exact-sums.md)
- [Excel workbooks](workbooks.md)
- [Excluding uploads, and ending jobs](exclusions.md)
- [Fewer steps, and cheaper ones](cheaper-steps.md)
- [Files of trips, and synthetic ones](trip-files.md)
- [Filling the links in a repair](repair-speed.md)
- [Finding quantiles](quantile-descent.md)
- [Finding the honest survivors](rescue.md)
- [Finishing a job on the pages](finishing-on-the-pages.md)
- [Fixed effects whose levels stay secret](fixed-effects.md)
- [Floods on a whole network](floods.md)
- [Following the log](following-the-log.md)
- [Forecasting risk](forecasting.md), and [checking that forecast](checking-the-forecast.md)
- [Founding on separate machines, and changing who takes part](founding-and-membership.md)
- [Fuzzing the committee](fuzzing.md)
- [Guarding the inside of a cell](disclosure.md)
- [Handoffs](handoffs.md)
- [Held jobs, and the sums test](held-jobs.md)
- [How an attempt runs, and whom its conductor blames](attempts.md)
- [How much a partition may hold](safe-size.md)
- [Repairing at the second vacancy](lazy-repair.md)
- [Ideas for what was said to have no fix](ideas-for-the-impossible.md)
- [Invitations](invitations.md)
- [Keeping the rows in play between rounds](keeping-rows-in-play.md)
- [Kings who deal again](kings-who-deal.md)
- [Links](links.md)
- [Local networks](local-networks.md)
- [Long drivers](long-drivers.md)
- [Long runs of the simulator](simulation.md)
- [Masks of one-hot digits, shared by rows](one-hot-masks.md)
- [Masks on disk](masks-on-disk.md)
- [Measuring on home links](home-links.md)
- [Moving less in a repair](moving-less.md)
- [One checker, and disks whose calls fail](one-checker.md)
- [One failure detector, and waits in true time](one-detector.md)
- [One importer, as WebAssembly](one-importer.md)
- [One number for the rules](upgrades.md)
- [One overflow check took the kernels' vectors away](kernels-and-overflow-checks.md)
- [One scheduler, and one budget for memory](scheduler.md)
- [One sender for all links](one-sender.md)
- [Repairs that give way](repairs-that-give-way.md)
- [Windows that heed only a standing queue](standing-queues.md)
- [Overlapping cells, and the audit](overlapping-cells.md)
- [Packs, and retiring the shares that they replace](packs.md)
- [Products through kings](kings.md)
- [Quantiles above $100 an hour](high-quantiles.md)
- [Quotients, logarithms and their quantiles](ratios.md)
- [Randomness made ahead of time](stock.md)
- [Reading apps' exports](exports.md)
- [Reading columns late, and what a scan has left to gain](late-reads.md)
- [Real exports](real-exports.md)
- [Redrawing a committee that has lost its quorum](lost-quorums.md)
- [Retiring archived rows](retirement.md)
- [What the archive could lose, leak or wait for](archive-losses.md)
- [Robust standard errors](robust-errors.md)
- [Rotating the council](council-rotation.md)
- [Rules 4, and upgrades under load](rules-4.md)
- [Reading the archive](reading-the-archive.md)
- [Running a job without agreeing on its progress](running-jobs.md)
- [Samples: studying the past](samples.md)
- [Revising a study](revisions.md)
- [Saving: batches, and what goes in them](saving.md)
- [Scheduling jobs, and the path of a round](scheduling.md)
- [Seven crates for a node, and the circles that are left](crates-of-a-node.md)
- [Spending a pool by mistake](spending-a-pool-by-mistake.md)
- [Splitting partitions](splitting.md)
- [Stallers](stallers.md)
- [Standing studies](standing-studies.md)
- [Studies](studies.md)
- [Summaries: a median that does not read old rows](summaries.md)
- [Never without a summary](standing-summaries.md)
- [Running figures for the median driver](running-figures.md)
- [The median driver over all history](drivers-totals.md)
- [Pay by driver and week](sparse-rollups.md)
- [Testing privacy](testing-privacy.md)
- [The archive's cipher](archive-cipher.md)
- [The key table, and how rows become ciphertext](key-table.md)
- [The archive's fragments](archive-fragments.md)
- [Fragments on nodes](fragments-on-nodes.md)
- [Fragments that keep up with their owners](fragments-that-keep-up.md)
- [The archive's pace, and its cost over a life](archives-pace.md)
- [Returning drivers](returning-drivers.md)
- [The council](council.md)
- [The field's words, in place of our own](words.md)
- [The first runs on separate machines](separate-machines.md)
- [The general path](general-path.md)
- [The home's steps](the-homes-steps.md)
- [The hops of a round, and the size of a chunk](a-rounds-hops.md)
- [Starting from the last answer](starting-from-the-last-answer.md)
- [The last attacks on the second release](last-attacks.md)
- [The layout of a trip](layout.md)
- [The log's files under faults that strike every node](log-files.md)
- [The long checks of the first release](earlier-checks.md)
- [The long checks of the second release](long-checks.md)
- [The long checks of the third release](third-checks.md)
- [The memory of errands](memory-of-errands.md)
- [The planner's passes, and standard questions](planner-passes.md)
- [The reference, measured](reference-runs.md)
- [The shape of a dealer's proof](proofs.md)
- [The speed of the core's arithmetic](arithmetic-speed.md)
- [The store](store.md)
- [The third run at full size](full-size.md)
- [Full size, on home links](full-size-on-home-links.md)
- [Timing comparisons and ratios](timing-comparisons.md)
- [Topping up](topping-up.md)
- [Two counts in an element](paired-counts.md)
- [Two leaders in one handoff](two-leaders-in-one-handoff.md)
- [Two ways in which handoffs failed on a busy machine](handoffs-on-a-busy-machine.md)
- [Uploads that come to nothing](wasted-uploads.md)
- [Values that only the crew holds](crew-only.md)
- [Verdicts carry their own evidence](verdicts.md)
- [What a browser believes](what-a-browser-believes.md)
- [What a browser keeps for a driver](a-browsers-store.md)
- [What a referee asks for](what-a-referee-asks-for.md)
- [What a returning driver checks](returning-drivers.md)
- [What a valid row is](valid-rows.md)
- [What surviving bad disks cost](cost-of-surviving-bad-disks.md)
- [What the driver's page gives back](something-in-return.md)
- [What the first release's fixes cost](what-the-first-fixes-cost.md)
- [What the log's state holds](ledger-state.md)
- [Where a job's time goes](job-time.md)
- [Who gets a seat](who-gets-a-seat.md)
- [Who keeps old questions](volumes.md)
- [Whole nodes in the simulator](whole-nodes.md)
- [Why a job left half of its link idle](filling-links-in-jobs.md)
- [Windows of time](windows.md)
- [`saved_at`](saved-at.md)
